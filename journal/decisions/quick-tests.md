# Quick tests

## The problem

`go test ./...` took 21 minutes on 2 cores at 0.3.0, and the tests have since grown to about 2,400 s of processor time. The goals are 8 minutes, and 2 with `-short`.
Two cores have room for one network at a time, so the tests on real nodes also wait for each other.

## The choice

A test that starts nodes is long unless it says otherwise, so a new one cannot slow the README's command unnoticed. The demo, the manual's first four pages, the gateway, founding and one fault scenario say otherwise.
A plain run plays a tenth of the seeds. Other tests are marked by their measured time. CI and any run that names its tests leave nothing out; `internal/lab/effort` has the rule.

A fiftieth of the seeds under `-short` was tried first. Three tests then failed, since they check that their seeds reach every rule.

| on 2 cores, beside other work | plain, with an empty build cache | `-short`, after that |
|---|---|---|
| the first marks | 8 min 25 s | 3 min 14 s |
| more marks, and no build of a node for a test that is then skipped | 9 min 8 s | 1 min 48 s |
| the same tests later, at a load of 9 to 42 | 8 min 38 s | 1 min 57 s |
| one compile, and 7 of the manual's 16 pages, at a load of 7 to 32 | 9 min 27 s | 1 min 54 s |
| 4 pages, 1 fault scenario in place of 3, and 7 more long tests, at a load of 35 to 93 | 8 min 1 s | 2 min 7 s |

Each is one run, on two cores that other work could use too. **So the goal of 8 minutes is not shown.** The crowd matters more than the changes: in the fourth run the simulator's tests took 122 s of processor time, where the same tests took 82 s in the third.
After the last run, `-short` lost the slowest of its remaining tests. That was not measured.

Half of the processor time goes to compiling, linking and vetting: 386 of 810 s in the third run. About 70 s more went to compiling the node a second time without cgo, which only a full run now does.
`CGO_ENABLED=0` for the whole command would also spare the C code that Pebble brings. It was not tried, since it would skip the tests of HSMs, and share little of the cache with the README's `go run`.

## CI

`.ci/run` took 23 of its 25 minutes. For 7.5 of them it played the fault scenarios under the race detector, one after another, with the machine to themselves.
Each scenario was then run by itself on 16 crowded cores. All passed, and each kept 2 to 6 cores busy on average. So on 32 cores they now play in two lanes, each with 16 cores of its own. The lanes share the disk.

The two halves of `join` took 149 and 273 s under the detector. They are now divided by their times without it, about 80 s each.
