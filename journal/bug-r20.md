# Damage to the last frames of a majority's logs stopped writes for good

**Found by** the work on [damage](damage-and-disks.md), by a model.

**How it showed.** While all were down, a bit flipped in the last frame of two voters of three. Both lost their stamps, and waited to be confirmed
by a majority that did not exist. The third held every entry. An idle node writes a frame every 2 s, so the frame may even have been empty.

**Cause.** The counter told a node that it had lost something, but not what.

**Fix.** Each advance of the counter also keeps the node's term, and the term and size of its log (`platform/reach.go`). That is all that a vote goes by.
A node whose disk is cut short compares logs as [a disk in doubt](whose-disk.md) does, and takes no log for the best that falls short of that reach. So it can help to elect the sound voter, and
counts once that has brought it up to its reach. If only the damaged frames held a write, nobody is elected. That is right, since a client may hold its receipt.

**Wrong guesses.**

- Comparing every voter's log is not enough. The damaged nodes are a majority, so they alone may have signed a write, and the best log looks the same either way.
- We then thought that the fix needed the log's root, a new format of the counter, and a transfer of entries with no leader. It needs none: the damaged node only has to vote, and the page has spare room.
- The reach alone would make even an empty disk safe to vote with. But a machine whose platform folder came from a backup would then vote by an old reach, where today it waits.
  So it is only for a disk that is damaged or at most 32 syncs behind, and the node still hears every voter first.

**Tests.** `TestAMajoritysLastFramesAreDamagedWhileAllAreDown` uses real processes, and ended in "no node leads" without the fix. The simulator has `cutshort_test.go`, and the planted bug `lost-reach-ignored`.

Two tests changed. The simulator forbade a vote before the stamp to all but disks in doubt. It now lets these nodes vote too, and holds each such vote to what the stamp stands for:
one vote in a term, and only for a log with all that the node has signed. And the open bug `majority-of-disks-lost` now restores copies that are 40 writes old, since a newer one recovers.

**Cost.** 28 bytes in a page that is written anyway. Release 0.2.0 clears them, so a node that it ran last has no reach.

**What is left.** Every voter must be up. If only a damaged voter holds what another has lost, writes stay stopped, as if [those disks were lost](bug-r19.md).
