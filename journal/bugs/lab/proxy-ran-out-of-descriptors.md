# The lab's proxy ran out of descriptors during a long cut

**The problem.** With 12 voters in regions, a cut of 20 to 35 s used up the fault driver's 20,000 descriptors. Its listeners then stopped for good, so
the links stayed down after the cut had healed, and the run blamed the nodes. With given-up dials dropped, 13 voters had still reached the limit twice.
So the question was whether the nodes leak connections too.

**Method.** A scratch scenario cut one of three regions, 100 ms apart, off from the others for 35 s, at 200 writes/s. It cut both directions, or only the one
into that region. Each second it counted the driver's descriptors, each node's, and the dials that the proxy accepted. Each row is one run on a busy 32-core machine.
The cut began before the links had opened all of their strands: at 8,000 to 10,000 descriptors, against 11,000 to 12,000 once they have.

| proxy | voters | cut | driver's descriptors at the cut's end | nodes' dials during the cut | in the 10 s after it | most descriptors in one node |
|---|---|---|---|---|---|---|
| old | 12 | both ways | 15,545, and rising by 180 a second | 6,752 | 3,089 | 862 |
| old | 13 | both ways | 17,503, and rising by 200 a second | 7,463 | 3,311 | 886 |
| drops dials that wait at a cut | 13 | both ways | 13,450, level | 7,447 | 3,210 | 888 |
| the same | 13 | one way | 14,509, and rising by 100 a second | 7,677 | 3,166 | 888 |
| new | 12 | both ways | 9,412, level | 6,659 | 3,118 | 867 |
| new | 12 | one way | 8,861, level | 6,884 | 3,086 | 860 |
| new | 13 | both ways | 10,591, level | 7,412 | 3,060 | 866 |
| new | 13 | one way | 9,977, level | 7,748 | 3,203 | 883 |

**The nodes do not leak.** A node dials each peer that it lacks about three times a second, and gives a handshake up after 15 s. So its open dials level off at about
43 for each such peer. On a real network a cut ends a dial after 3 s, but the proxy answers TCP's handshake at once. After the cut the nodes open their strands again, 1,200 to 1,600
in the busiest second. A healthy network of 12 voters in regions has about 5,000 connections, and the proxy needs two descriptors for each. That is why there was so little room.

**The proxy held on to three things.**

1. A dial whose own direction is cut. It is now read while it waits, and dropped when its caller closes. Before, each was also replayed to the other node when the cut healed, which no real network does.
2. A dial that gets through, but whose answer is cut. The caller's descriptor stayed open until the cut healed. This is what still grew after the first fix.
3. The descriptor of a link that its node had dropped during the cut: about 2,900 with 13 voters.

One rule ends the last two: a descriptor is closed once its process has closed its side, and what waits at a cut for that process is dropped. The other side still hears nothing until the cut heals.

**What is not known.** The second and third would explain the two runs that still reached the limit, but those runs were not repeated: no run here passed 17,503.
150 s of `mixed` with 13 voters peaked at 12,482 with the new proxy, and at 12,424 with only the first fix, since its cuts are short.

**A proxy that fails now voids the run.** If it cannot accept, or has no descriptor or port with which to dial, the driver exits 2 and gives no verdict. The listener keeps trying, so that the run can end.
