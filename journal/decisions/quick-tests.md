# Quick tests

## The problem

`go test ./...` took 21 minutes on 2 cores at 0.3.0, and the tests have since grown to about 2,400 s of processor time. The goals are 8 minutes, and 2 with `-short`.
Two cores have room for one network at a time, so the tests on real nodes also wait for each other.

## The choice

A test that starts nodes is long unless it says otherwise, so a new one cannot slow the README's command unnoticed. The demo, the manual's pages, the gateway, founding and three fault scenarios say otherwise.
A plain run plays a tenth of the seeds. Other tests are marked by their measured time. CI and any run that names its tests leave nothing out; `internal/lab/effort` has the rule.

A fiftieth of the seeds under `-short` was tried first. Three tests then failed, since they check that their seeds reach every rule.

| on 2 cores, beside other work | plain, with an empty build cache | `-short`, after that |
|---|---|---|
| the first marks | 8 min 25 s | 3 min 14 s |
| more marks, and no build of a node for a test that is then skipped | 9 min 8 s | 1 min 48 s |

Each is one run. The machine's other cores were busier in the second. The goal of 8 minutes is not shown. About a minute goes to compiling the node a second time, without cgo.
