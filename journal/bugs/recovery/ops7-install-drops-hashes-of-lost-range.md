# A recovery from a sound disk lost the history before an accepted loss

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members had accepted the loss of the entries 992 to 1023. They later recovered from a disk that could prove all other entries. The new nodes lacked 0 to 991 too, and that disk's packs did not bring them back.

**Cause.** The proof of an entry before a lost range needs the range's hash. If the range ends a subtree, no pack's index has that hash. The base had it, in the proof of the stretch before the range, but `Ledger.Fill` checked that proof and dropped it.
A joiner then asks its peers for the hash. After a recovery no peer has it.

**Fix.** `Fill` keeps the hashes of the proof and of the stretch's edge. Each goes through the usual check that it leads to a hash which the node trusts. The ledger's base already stores the hashes around each hole.

**Where else.** A base carries only a disk's newest history, so the hash of an older loss never reached it. It now also carries the bundle before each older hole, with its proof. That needed no change of format.
`node fill` takes an export's hashes already. A bucket may have no such hash, which is [a bug of its own](bucket-lacks-hash-of-lost-range.md).

**Tests.** `TestWhatIsFilledInBesideALossCanBeProved` and `TestABaseCarriesTheHashOfAnOldLoss`. Each failed without its half of the fix.

**Cost.** A base grows by 32 entries and a proof for each old hole.
