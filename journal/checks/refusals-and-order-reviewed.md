# Proved conflicts, the order of writes and the sleeping goroutine, reviewed

Someone who wrote none of this code read it against the promises. Each suspicion was shown by a test before it was fixed.

## What was read

| part | result |
|---|---|
| A conflict that one entry proves | No false rival was found among repeats, bills that are issued again, successors, approvals, offers, or versions 1 to 3. That rests on reading alone. A proof did [outlive a recovery](../bugs/client/void-facts-outlive-recovery.md). |
| A refusal's own position | [One lying node could block a session](../bugs/client/refusal-position-blocks-session.md). This was also shown with real nodes behind a relay that changed their replies. |
| Fences that cover only their own writes | Reading found nothing. Whatever a node forgets of a fence, it covers with the stricter rule. |
| Old batches that become new | Reading found nothing. The leader checks what a request follows when it judges it, so a wrong place in a line costs only time. |
| Chains that are carried across an election | Reading found nothing. The new leader believes what was settled only if its log has the same root. |
| Following and recalling in the outbox | [A joined request could lose its turn](../bugs/client/joined-request-loses-its-turn.md). |
| The bound on a request's expiry | A certified time [outlived a recovery](../bugs/client/void-facts-outlive-recovery.md). |
| A feed that fetches ahead | It drops what a recovery has made void. `TestAFeedHandsOnNoVoidEventThatItHasFetchedAhead` is new, and fails without that guard. |

## The sleeping goroutine

Each run had four voters, which took 300 writes/s for 6 s, rested for 3 s, and were then measured idle for 10 s. The two builds ran side by side on a machine with a load average of 25 to 41.
Each cell has `9fb2bc5` first and `7e1595fb` second, from one run each. No run stalled or gave a wrong answer.

| `threads` | limit for all four nodes | p99, ms | worst wait, ms | an idle node, % of a core |
|---|---|---|---|---|
| 1 | none | 12, 10 | 21, 15 | 2.4, 4.0 |
| 2 | none | 9, 9 | 27, 25 | 3.5, 4.2 |
| 1 | one core | 12, 10 | 22, 17 | 1.7, 2.8 |
| 2 | one core | 17, 25 | 29, 34 | 2.3, 3.1 |
| default | a cgroup's quota of half a core | 83, 87 | 91, 94 | 3.4, 4.4 |
| 1 | the same | 78, 86 | 88, 104 | 3.0, 5.0 |

**An idle node uses more CPU than it did**, and that is not fixed. Further runs, at a load average of 20 to 23, show that [the sleeper](../decisions/wake-ups.md) itself is not the cause.

| an idle node, % of a core | `threads` of 1 | `threads` of 2, two runs |
|---|---|---|
| `9fb2bc5` | 2.9 | 3.6, 3.7 |
| `7e1595fb` | 4.0 | 4.1, 4.3 |
| without the sleeper | 3.8 | 4.2, 4.8 |
| without its extra thread too | 3.4 | 4.2, 4.8 |
| with the sleeper, and the former timer slack of 400 µs | | 3.8, 4.1 |

So the shorter timer slack explains about half of the rise with two threads, and the extra thread explains some of it with one. The rest was not traced.
At 300 writes/s the sleeper saved about 30% of the nodes' CPU.
