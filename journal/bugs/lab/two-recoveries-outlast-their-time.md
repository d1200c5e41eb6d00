# The drill of two recoveries ran out of time in its last audit

**Found by** CI, under the race detector.

**Cause.** The drill took about 30 s, and its judge the other 90. The writers are unpaced, so a quicker network leaves more to judge: 35,000 receipts, where runs of 90 s had 24,000.

**Fix.** The judge looks for a receipt in the surviving copies only if the ledger lacks it, which is the only time that it uses the answer. The four buckets are audited side by side. With 31,000 receipts the test took 68 s. Its limit and load are the same, and a second reader, a model, found it as strict.
