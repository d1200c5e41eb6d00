# A plan took no entry from a receipt

**Found by** [a check](../../checks/history-of-0.6.0.md) by a model that did not write the code.

**How it showed.** The only pooled export had one damaged write, whose receipt was pooled too. The base ended before that write, and the signers had to give up ten saved writes.

**Cause.** The pool used a receipt only for its certificate and its path, though it holds the whole entry.

**Fix.** Each verified receipt is a log of one entry, which is read only where no other log gives that position. The replay checks it like any other, so a receipt from a fork fails at the next root entry, and the base ends where it did.
These logs are kept apart from the rest. Among those, each receipt past the base would count as a source that must be given up by name.

A receipt holds one entry. So it does not make up for a request of several entries, or for a lost bundle with its root entries.

**Tests.** `TestAWriteThatOnlyItsReceiptHolds` and `TestAReceiptFromAForkFillsNoHole`.
