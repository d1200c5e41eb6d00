# CI on a slow host

## The problem

The first run of [the jobs](ci-jobs.md) in CI took 4,032 s, used over 30,000 s of CPU, and failed 9 of 31 jobs. The host was two to three times slower than usual.
Only the last 12 KB of the output could be read. They named seven tests, and showed the message of one.

## How we reproduced it

- We ran `nodes`, `race-nodes`, `race-drills` and `faults-1` together on 12 cores, and then `units`, `scripts` and `console` beside what was left of them. The load average was 100 to 150. Two tests failed.
- We stopped and continued each process of a test at random, for two thirds of the time and up to 0.7 s at once. That is like stolen time, and costs no processor.
- We gave timed jobs a third or less of their cores.

[Five tests assumed speed](../bugs/lab/tests-that-assumed-speed.md). No run showed a loss or a wrong answer. The rest was one weakness of the product.

## Starved links feed their own starvation

A starved node answers pings late. From 10 ms on, its links pass for long ones, and dial strands. Those handshakes and timers starve it more, so links are doubted and replaced, and the new ones dial strands again.

| case | cores | result |
|---|---|---|
| 25 voters under the race detector, on loopback | 5 or 8 | no leader in a minute, in four runs of four; on 6 cores a node had 274 descriptors after 10 s |
| the backlogs' `detours`, 12 voters | 2 | no leader before any fault, and the proxy ran out of descriptors |
| all three backlogs | 4 | passed |
| `slow-links` | 1 or 2 | a vote took 108 s on two, and on one the network never settled |
| `slow-links` | 4 | passed, with a worst wait of 2.8 s |

The known issues `slow-links` and `detours-on-one-core` are of this kind.

**The fix.** A node measures how late its own timer wakes it. A round trip that four such waits could explain shows no length, and a link turns long only after eight clear ones in a row.
A distance that the kernel has measured counts at once, as before. We ran idle networks on one core for 40 s, once each, and counted all their nodes' descriptors at the end.

| voters | before | a margin on the least round trip | the fix |
|---|---|---|---|
| 21 | 13,559 | | 1,390 |
| 25 | 13,936 | 6,812, and rising | 1,753 |

The margin leaked, since old samples outlived it, and one calm moment at either end made a link long for good.

**What it does not cure.** One core still cannot carry so many voters: they had two to five leaders with or without it. Behind the fault suite's proxy on the same core, 17 voters elected nobody with the margin, and that was not run again.
The proxy's delay is part of the path, as far as a node can tell. The cases in the table above have not been run again either.
This known issue has no test: it needs 25 starved processes for most of a minute, and what they do depends on the host.

**Cost.** Behind a proxy, a long link of a starved node stays one connection for longer. `TestAStarvedProcessTakesNoLinkForLong` has the rule.

## What we chose

- **Four stages:** the shared builds, the fault suite under the detector, all other timed jobs, and the rest. Before, `faults-1`, the backlogs and the late writes ran beside builds and bulk tests, with all cores busy, which is when the host takes most. The backlogs and the three heavy late cases now have 12 cores, where they had 6 and 8.
- **The late cases keep their ceilings in CI.** We had meant to check only their answers there. But on 4 cores `slow-links` stays far under its ceiling, and on fewer the network collapses, which breaks other promises too. So dropping the ceilings would save hardly a run, and would excuse any wait again.
- **The detector leaves out the arithmetic inside Go's own X25519, ML-KEM and Ed25519.** It slowed them from 48, 194 and 75 µs to 511, 1,298 and 852 µs, and they now take 45, 259 and 96 µs. Our package `sig` and the curve library under it are still watched.
- **The detector watches 13 voters, and 25 run without it.** The cheaper handshakes did not save the 25.
- **Each library is compiled once for releases.** The five old releases were built side by side, and each compiled all its libraries: the package took 999 s of CPU. They now take turns, and share one set of flags with the tests' nodes, the scripts and the release archive. The package now takes 282 s, after a shared build of 178 s.
- **The simulator's package is not optimized for a planted bug's one story.** That compile now takes 4 s of CPU. Three bugs had taken 24 s each in all, and six now take 17 s each with the test's own build.
- **`go test` does not vet,** since the job `lint` does, and it runs five packages of real nodes at once, the slowest first.

## What did not help

- Building all our packages without optimization for the planted bugs. With `-N` alone, three bugs took 71 s of CPU against 72 s.
- Looking for one hot spot. In the scenarios and the raced drills no package has over 6% of the samples. The kernel has a quarter to a half, in page faults, wake-ups and syncs.
- One failure of `TestGateway`, in which paused nodes answered, came at the second in which the shell that had started it ended. Linux continues the stopped processes of an orphaned group, so that was most likely the trial's own fault.

## What it costs

The timed stages leave most cores idle, so CI is no quicker. We saved about a fifth of the raced drills' CPU and most of the old releases', which is far from half of the whole.
The fault suite under the detector is still held to 2 s. Sixteen of its runs passed on 6 cores, where CI gives them 16. But at a load average of 150, and before the cheaper handshakes, `reroute` collapsed. A host that stalls for seconds still fails any timed job.

## Whole runs

On 32 cores of Zen 5 with a partly warm cache, all 34 jobs passed on 68bddcec, in 1,611 s and 23,200 s of CPU. That misses both the 20 minutes and the 25.

On b304262f the timed jobs passed again. The untimed ones then had the simulator's seeds beside them, and two tests failed while they set their cases up.
One was [the bundle that stayed in memory](../bugs/lab/first-bundle-stayed-in-memory.md). In `TestWritesGoOnAfterALiarsLongTail` the honest voters elected a leader before the test had cut them apart, so it now cuts them first.
A second reader found that as strict as before. The other 33 jobs passed.

Those seeds were 100,000 new ones, from 8,000,000 and 8,100,000, and all passed: 35,000 plain, 26,000 with a recovery, 25,000 with wrong clocks and 14,000 with strays.
An earlier 100,000 on 8be3195d had six failures. One was [a late first write](../bugs/consensus/first-date-before-first-clocks.md). Five were deadlines, for which [the checker was narrowed](../checks/fault-tests-of-0.6.0.md).

On ec3ed5f7, with a cold cache, 32 of the 34 jobs passed, in 1,665 s. One new test counted cores outside its bubble, which has only one under the race detector. And the manual had gained links to files that the release's archive lacked. Both are mended.

Of 100,000 new seeds from 9,000,000 on 13455f84, in the same mix, one failed: `TestWithStrays` with 9013158, which fails on a2e02b23 too. Five of seven nodes die for good, and 153 ms later the leader begins a transition to a set that needs them, so writes stop.
The promise asks for a majority of both sets then, and `demandProgress` excuses just that. `demandOrder` waits a second time without that excuse. [That wait has since been replaced.](../bugs/lab/progress-demanded-without-a-majority.md)

On 63985196 all 34 jobs passed, in 1,505 s and 19,100 s of CPU, with a partly warm cache. The timed stages took 590 s and kept under a third of the cores busy. `lint` and `verifier` began last, and ended last.
