# A bulk rerun put a void issue's receipt over the live one

**Found by.** An independent test of bulk issue, by a model.

**How it showed.** After a bill was voided and issued again, the first voyage's command replaced `receipts/A1.json` with the void issue's
receipt.

**Cause.** `bulkIssue.keepReceipt` overwrote any file that parsed as a receipt, in place and with no sync.

**Fix.** It uses the common code of [renewal-destroys-salt](../audit/renewal-destroys-salt.md). A void issue's receipt goes aside if the name is taken by another
salt. Two carriers' bills with one number both keep their receipts.

**Test.** `TestNoCommandLosesASalt`, and the find's script.

**Cost.** Each receipt of a bulk issue is now synced, with its folder. 5,000 bills with their receipts take 5.0 s (4.8 to 5.0), against 0.74 s (0.73 to 0.90) on
ed60c38, over three alternating runs with three nodes on the same disk.

**Options and wrong turns.** "The later position keeps the name" was dropped, since a receipt of another ledger in the folder would then
keep it for ever.
