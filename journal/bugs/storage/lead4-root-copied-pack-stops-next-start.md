# A spare pack that root had copied in stopped the node's next start

**Found by** a review of the manual, and shown on real nodes by an independent test. Both were by a model.

**How it showed.** Root copied an old pack into two of three archives, with a mask of 077. The nodes did not need it, and stayed ready. After a power cut both failed with "permission denied".

**Cause.** The catalog listed the file, so every pass over it failed. A running node logged that, and a start gave up.

**Fix.** A new or changed pack that may not be opened stays out of the catalog, with one warning, and is tried again at each listing. A start fails on it only if it would leave a hole that the node did not have before.

**Rejected.** A start could pass over every such pack. A node whose own archive had got the wrong owner would then fetch it all again, and `status` could call a range lost that one `chown` brings back.

**Test.** `TestAPackThatMayNotBeOpenedStopsNoStartThatCanDoWithoutIt` failed before the fix. It has a spare pack, and one that was meant for a hole. `TestAFileThatMayNotBeOpenedIsNoDamage` still has the start that must fail.

**Cost.** Each pack is opened once more at a start.
