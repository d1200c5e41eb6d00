# Buckets, stand-in exports and changed fault tests

A model that did not write the code tested commit 9f26169f, alone and beside 0.4.0 (ca586779). It found seven bugs. None lost a saved write or gave a wrong entry.

## Method

Unchanged programs ran as separate processes. The buckets were small S3 mocks on loopback. Each find was repeated, and passes without its trigger. A separate checker rebuilt the Merkle root and compared receipts with an export. It did not judge the 2 s bound, and no link between nodes was cut.

## What held

- Five voters took writes for 130 s, twice, once with two nodes of 0.4.0. Buckets failed, and lost or damaged packs. Nodes were killed, paused, filled, and given new keys and damaged copies. All 59,579 saved writes were kept, and 1,036 old receipts and 15 exports were right.
- Three nodes with one key were upgraded under load. Two took the history back, and it outlived all buckets. The upgrade notes do not mention that this needs disk space.
- An unreadable spare pack was used once it became readable. A read-only disk was named as such.
- A refill was killed at 30 points and the node started. No half-filled node was called a voter.
- An upload at 100 KB/s finished, and a hung one was retried after 80 s.
- A feed of 540,000 events was the same from a bucket as from a disk.

## Finds

1. `sto6-export-fills-the-disk`. A node with a linked export moves to another bucket as the manual says. It copies the whole history to its disk, stops for lack of space, and stops again when restarted. `FillFrom` asks neither `Wants` nor `NearlyFull`. It showed in four of four runs at 10 Mbit/s to the bucket, and one of three on an unlimited line.
2. `sto6-fill-trusts-one-byte`. If buckets trickle or have a damaged pack, `node fill` takes nothing and reports success.
3. `sto6-export-fails-on-narrow-line`. With sound lines of 1 Mbit/s to the buckets, four times the documented least, six of six exports gave up.
4. `sto6-restart-forgets-shared-key`. A node that restarts while the other holder of its key is down drops its packs, and does not take them back.
5. `sto6-own-servers-called-one`. Separate servers at each member's `localhost`, with the same short key name, count as one account. No node drops a pack.
6. `sto6-comment-joins-secret`. Two forms of comment in a file of credentials worked in 0.4.0, and now spoil the secret.
7. `sto6-denied-pack-stops-start`. An unreadable pack still stops a start if the node has no other copy. That is deliberate, but the manual and the log say otherwise.

## Verdicts on changed tests, by reading

| test | verdict |
|---|---|
| `TestRealBuckets` | Its excuse is wider than the known issue. One node's "cannot read" and any overlap with the fault excuse a repeat or conflict, however long it waits after the buckets return. It should demand an answer within 2 s of that. The excuse was widened to conflicts after a failure, as the journal says. In the default round, the only bucket that is merely slow also loses its packs. |
| `rot.go` | Stricter. But a missing `state/feeds` is excused at any age of the ledger. |
| `shared.go` | Stricter. Every repeated round is still judged, and four misses fail. The journal's waits of 2.0 to 2.2 s remain untraced. |
| `sales` | New, and it weakens nothing. All gateway requests count as contested, so a false refusal can pass. There is no audit. Its 8 s cannot reach the power loss, and no test plays `mixed-sales`. |
| Bucket tests of `join` | As strict, with better waits. Moving the case of `node fill` lost the check that the filled node starts and serves the history. |
| Bucket test of `compatibility` | Its assertions stand. But `shared_for_tests` hides what an upgrade with one key does, and `node fill` is judged only by its message. |
| `hungreads_test.go` | Stricter, with one try in place of three. |
| `effort.Lack` | Stricter. Skips are allowed by file, so a new skip in a listed file passes. |
| `sim/join.go`, `sim/world.go` | As strict. The new way out of a standstill mirrors the real node's, and applies only to worlds with gaps. |
| `disaster/dropped_test.go` | Stricter, since the rig counts recoveries itself. |
| `internal/node/peer` alone in CI | Acceptable. Its assertions stand, with and without the race detector. It does ease their conditions, so they no longer meet a busy machine. |

## Leads with no time

- A joiner or a replaced disk with a bucket and a linked export probably fills its disk too.
- On a disk of about 130 MiB, emptied buckets made both a linked export and `node fill` use up all room, once each. With buckets that were only down, the guard left 13 MiB, and a merge of the state then stopped the node.
- By reading, a stand-in copy with one damaged bundle serves none of its pack while the bucket is down.
- Nodes that rotate a shared key may briefly see different keys, and drop packs.
- While a node reads a slow new bucket back, it wrongly warns that no peer has given the history, and advises an export.
