# No link opened once enough nodes had come and gone

**Found by** an independent test, by a model that followed leads in the code.

**How it showed.** With a proof of the directory past 4 MiB, restarted voters got no link and nothing committed.

**Cause.** Every greeting held the whole lineage and directory. So did the reply to Directory, which ends at 8 MiB.

**Fix.** A proof past 256 KiB follows the greetings in pages, and only to a node that lacks it. Clients ask for the same pages.
The roster lists every node that there has been and is read in one reply of 4 MiB, so the leader admits no node past 3 MiB.

**Tests.** `TestLinksOpenHoweverLongTheProof`, `FuzzPages`, `TestALongLineageComesInPagesAndIsKeptWhole`, `TestNoNodeIsAdmittedToARosterThatCouldNoLongerBeRead`.

**A first try** let only the receiver limit itself to one proof at a time, and the sender encoded it again for each dial. A test with 25,000 retirees
timed out under `-race` on two loaded cores. Now both limit themselves. The test was also made lighter, so it does not show that this was the cause.

**Cost.** Greetings and the Directory call each have a new field, which older releases ignore. A node of 0.2.0 learns no proof past 256 KiB from a
newer one's greeting. A ledger admits about 14,000 nodes in its life: that is a bound, and no cure.

**Left.** A receipt holds the whole lineage, and its format ends at 16 MiB. `TestAReceiptCanBeReadHoweverLongItsLineage` is expected to fail. This many changes fit, with paths of 16 hashes and a bare majority of signers:

| voters | 4 | 7 | 13 | 64 |
|---|---|---|---|---|
| as written | 6,853 | 5,408 | 3,657 | 969 |
| with no indentation | 10,388 | 8,435 | 5,874 | 1,631 |

No fix exists within this format. A verifier that has only the genesis must see each set's keys and a majority's signatures on the next, so a receipt grows with every change, and the verifiers in use refuse one past 16 MiB. That leaves three ways:

- Smaller links only put the limit off, as the table shows, and not as far as the 14,000 nodes that a ledger admits.
- A higher limit would have to be about 500 MB to hold a joining and a retiring for each of those nodes, in sets of 64. No released verifier would read such a file, and each receipt would be that large.
- The leader could decline further changes of voters. Then dead nodes could not be replaced, and the ledger would stop for good, which is worse than a receipt that says why it cannot be read.

The cure is a receipt whose lineage begins at an anchor that the verifier has pinned, which is a new format.

Release 0.4.0 has [that format](../../decisions/long-lineages.md).
