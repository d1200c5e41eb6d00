// Package peer gives each pair of nodes one link, which is built from the packages under internal/transport. docs/links.md
// says what a link needs of the network, and this comment says how it works.
//
// A link has three lanes: one for control messages such as votes, heartbeats and signatures, one for entries, and one for
// forwarded writes. Within a lane, messages arrive in order and at most once, except for the pulse.
//
// # Long links
//
// A link begins as one TLS connection. If its round trip is 10 ms or more, it moves its lanes to datagrams or strands. With
// either, it works as follows.
//
//   - Priority. Control messages go first, and the other two lanes share the rest evenly. A slow receiver of one lane holds
//     up only that lane.
//   - Compression. Entries and forwarded writes are compressed with Zstandard whenever 1 KiB or more is waiting. That saves
//     a third of their bytes or more.
//   - Parity. On a path that has lately lost a packet, each few milliseconds of packets are followed by Reed-Solomon parity,
//     from which the receiver rebuilds a lost one. A path that loses nothing gets no parity, so its first lost packet costs
//     a round trip.
//   - Reports. Each end tells the other what has arrived, every 50 ms, or every 200 ms if the link is idle. What parity
//     could not rebuild is sent again.
//   - The pulse. Each report also carries a second copy of the newest heartbeat or acknowledgement. It is delivered if the
//     control lane has stood still for 75 ms, so that heavy loss does not pass for a dead node.
//
// Each end first tests that a datagram of full size arrives. A node asks for a receive buffer of 4 MB, and what a smaller
// buffer drops is sent again.
//
// If datagrams stop arriving, four spare strands take over within about 700 ms, and no message is lost. The link tries
// datagrams again at least every 5 s. If many datagrams are lost while a burst of TCP is not, as behind a firewall that
// limits the rate of UDP, the strands take over too. That costs about a second, and the link tries datagrams again after 5
// s, and then less and less often, down to every ten minutes.
//
// A link skips a stalled strand until it recovers. Each strand must show the peer's TLS key, and a secret of the link's
// first connection. Where the kernel's default congestion control is BBR, links use CUBIC or Reno instead, since BBR stalls
// a busy connection for 200 ms every ten seconds.
//
// # The rate limit
//
// A long link has to find out how fast it may send. Each direction has a rate limit, which starts at 150 Mbit/s. When
// packets are delayed or lost more than usual, the link cuts its limit, and goes on cutting for as long as that helps, down
// to 200 kbit/s. If a cut does not help, the link did not cause the trouble. It then takes that delay and loss as usual for
// the path, and raises the limit again. The same goes for a delay that keeps growing through two cuts.
//
//   - For 3 s after a cut the path counts as crowded, and the nodes wait longer before they take slowness on it for a
//     failure.
//   - Control messages count toward the limit, but never wait for it.
//   - A link to a joiner or an observer starts slowly and backs off early, so that it gives way to the voters' links.
//
// journal/decisions/datagrams.md has the thresholds.
//
// # Full links
//
// A short link has no rate limit, so the leader sends only 100 ms ahead of what arrives. While more waits for a majority,
// each member may have only 256 writes uncommitted.
//
// A node tells its clients when its path to the leader is full. They then stay with it, since moving to a distant node would
// put even more on that path. They do leave if its round trip to the leader is much longer than their own, which shows that
// the paths differ.
//
// # Connecting and dropping
//
//   - A link that is silent for about half a second is doubted, and the node dials a second beside it. The second link takes
//     over only if the first is still silent, so a node that was merely paused keeps its link. The same goes for a lane that
//     stands still.
//   - A link that sends datagrams is not doubted, since a firewall lets those through again by itself.
//   - A link is dropped after 1.2 s of silence, or once a lane has stood still for 2 s, or 8 s on a crowded path. The node
//     dials again at once, and repeats what was in flight.
//   - A dial or a nameserver that hangs holds up nothing, since the node tries others beside it.
//   - While a name fails to resolve, however it fails, nodes and clients dial the address that it had last. A program keeps
//     that address only while it runs.
//   - If both nodes dial at once, they keep the link that was dialled by the node whose name sorts first.
//   - A node that has no link to some voter asks its seeds for a newer list of nodes.
//
// A copy of a node that uses the same platform folder cannot start at all.
//
// # Measuring a link
//
// internal/lab/lines runs the code of long links over modelled paths in simulated time, and its tests print what each kind
// of path costs. internal/lab/linkprobe loads one link between two real machines, and prints how long messages waited beyond
// the path's own delay. journal/measurements/one-link-over-strands.md has two such runs.
package peer
