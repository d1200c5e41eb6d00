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

**Left.** A receipt holds the whole lineage, and its format ends at 16 MiB: about 10,000 changes of four voters, and fewer of more.
A cure needs a new format. `TestAReceiptCanBeReadHoweverLongItsLineage` is expected to fail.
Nothing else serves the verifiers that are in use: they refuse a larger file, and need every link from the genesis with its signatures.
Leaving out the indentation would only put the limit off.
