# One start without credentials made another node forget a shared key

**Found by** an independent test of [the fix for forgotten sharers](sto6-restart-forgets-shared-key.md), by a model.

**How it showed.** One of two nodes with the same access key was started without it. The other dropped its packs, and both counted as copies afterwards.

**Cause.** A claim of no key was taken for a claim of another key.

**Fix.** It now changes nothing.

**Test.** `TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges` has one more step, with which it fails on the old code. The script and its control hold.

**Cost.** A node whose sharer gives its bucket up must change its own key before it drops packs again.
