// Package admission keeps the leader's part of the limits that docs/forwarding.md outlines, and package intake keeps the
// entry node's. All of them are set out here.
//
// # Limits on new writes
//
// The entry node sends a batch of each line in turn. This is how many writes one member may have at each stage, where each
// 512 bytes count as one more write:
//
//   - Waiting at the entry node: as many as will leave within 300 ms. Past that, the client is told "busy". The SDK avoids
//     that by asking for clearance.
//   - Held by the entry node, until answered: no more than the room that is still free, out of 196,608 for all members. Past
//     that, the client is told "busy".
//   - On the way to the leader: 2,048, and 150 more for each millisecond of the round trip; or as many as the leader has
//     lately judged in a round trip and 40 ms. Past that, they wait at the entry node, as they also do while verdicts are
//     late.
//   - Waiting at the leader: 65,536, for 1 s, or for 400 ms if the leader's links are full. Past that, they go back to the
//     entry node, which sends them again.
//   - Taken by the leader, and not yet applied: 512, or a quarter of what all others have uncommitted, up to 4,096. Past
//     that, they wait at the leader.
//   - Taken, and not yet committed: 1,536 if no other member writes. Otherwise it may have twice as many as all others
//     together, but at least 256 and at most 16,384. It may have only 256 while commits are 250 ms late. Past that, they
//     wait at the leader.
//
// The last limit is lifted as far as distance or slow disks need it, so that neither lowers the rate, but not while short
// links are full.
//
// # Old writes
//
//   - The entry node sends old batches after new ones, and the leader takes an old batch only when it can take no new one.
//   - A line of old writes that has not been served for 500 ms goes ahead of a flood of new ones, so that every backlog
//     drains.
//   - An old batch may wait half a second longer at the leader than a new one, and so does its entry node for the verdict.
//   - An old request becomes new as soon as a new request has to follow it.
//   - No write can overtake another once it is in the log. So the leader keeps only about 16,384 old writes uncommitted, or
//     up to 98,304 if its majority is far away. It takes no more of them while their commits are 250 ms late.
//
// # What a member may cost
//
// Work is the time that the leader takes to judge the batch, or 8 ns for each byte of the rows before and after the change,
// whichever is more. Denied and repeated writes count too.
//
//   - One batch may take 40 ms of work. Its remaining writes are then cut short.
//   - Each saved write, and each 512 bytes saved, pays for 30 µs of work, up to 10 ms for a batch. Any further work becomes
//     the member's debt, which falls by 1 ms in every 4 ms.
//   - At a debt of 25 ms the member's batches wait. At 75 ms the leader also turns away those that it has already taken. If
//     that lasts, the client is told "busy".
//
// This command floods real nodes with the costliest input of every kind of write, and times another member's writes:
//
//	go test ./internal/node -run NoFloodOfWrites -write-floods 5s -v
package admission
