# Nothing was saved on a far too narrow pipe (fixed where datagrams pass)

**Found by** the fault suite's `narrow`, and traced by a model.

**How it showed.** On pipes of 1.6 Mbit/s at 2,000 writes/s, no write was saved for 2.3 to 3.4 s, in both of two runs. Earlier runs also began to pass the lead.

| cause | fix | test |
|---|---|---|
| Clients that had left their region offered the pipe three times its width. | See [full-link](full-link.md). | |
| With no timely pong the reach was 0, which passed for a near majority. The leader took 7,000 writes on links of 0.3 Mbit/s. | It goes by its links while one is crowded. | `TestLeaderGoesByItsLinksWhilePingsGoUnanswered` |
| Answers that waited for lost packets passed for slow links. This is why the fix above had once been undone. | It does not pass the lead for that while a link is crowded. | `TestLeaderDoesNotTakeACrowdedPathForSlowLinks` |

No later run had such a gap, or an election on that pipe. They are listed in [full-link](full-link.md#every-run).

**Cost.** A leader whose links really turn slow stays while one of its paths overflows, unless its followers replace it.

**Still open.** What the leader took just before the pipe narrowed waits 2 to 5 s to commit, and meanwhile only a few writes a second are answered. TCP sends every dropped packet again, on about a hundred strands,
and clients' pings and the suite's echoes take half of the pipe. The script `too-narrow-stall` now also looks for that wait. Three changes made it no shorter: fewer packets in flight after a queue,
150 ms of entries in the links in place of 400, and the change of design that keeps clients and their pings off the path. A report could say which pieces of a block are missing, so that only those are sent again. That changes the format, and was not tried.

The sender can tell that by itself, and [attempts 7 to 9](full-link.md#a-second-trace) tried it, and the cancelling of TCP's debt. Neither helped. That trace also has the sum for the wait, and one more cause that is fixed.

## With datagrams

[Datagrams](../../decisions/datagrams.md) have no debt. The tests are `TestNarrowLossyAndPolicedLinesCostNoElectionAndNoLateWrite` in the simulator, and `TestFullLinks` on real packets.
On strands the debt stays, and the attempts above have failed, so the script lives on as `narrow-without-datagrams`.

With datagrams no stall has been seen. But the old script also fails if any node logs that an entry has waited 2 s, which a review saw in one run of three. So that script stays too.

## A voter that trails commits only at waypoints

A voter that trails cannot use the leader's newest certificate, and the ledger keeps one only for every 1,024 entries or 192 KiB. That is 1.6 s of a whole pipe of 1 Mbit/s.

**Fix.** The ledger remembers a certificate for every 12 KiB of its latest 6 MiB, in memory. Entries that reach no waypoint leave with the last of those.
The script's scenario logged waits of 3 and 4 s at two nodes before, in both of two runs, and none in three runs after. `TestAFollowerThatTrailsOnANarrowLinkCommitsAsItGoes` failed on the old code.

**Cost.** 512 certificates in memory, and one on the link for every 12 KiB while a node trails.

**What is left.** Seed 25 of the simulator's seeds on lines had a write of 2.1 s on a pipe of 1 Mbit/s with a queue of 200 ms, which was not traced.
An earlier form of this fix still logged the wait behind a policer in one run of two. This one did not in two, which is too few, so the expected failures stay.

Without datagrams the wait is still logged, and new writes waited 2.2 to 6.1 s after the pipe had widened, in nine runs. Three more attempts made no difference that showed:
[a new link beside a stuck lane, a quicker second copy](timers-pass-the-bound.md), and [a limit that forgets the width](slow-after-policer.md).
