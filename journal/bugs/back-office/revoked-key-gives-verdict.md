# Under a revoked key, commands exited 1 as if they had a verdict

**Found by** an independent test of the clients, by a model.

**How it showed.** `bill show --file` exited 1 for a live document, and `record get` as for no record. After a member's succession, the repeat of its saved vote was "refused".

**Cause.** The SDK calls a forbidden read refused, and softens that only for reads that are marked as preparing a write. The commands' own reads had no mark.

**Fix.** Every command turns that refusal into "not now", in the one place where it uses its client. Marking each read would have missed the next one.

**Test.** The commands' story in `internal/member/founding` reads under a revoked key.

**Cost.** A forbidden read exits 3, not 1. The SDK and the gateway answer as before.

**A bug in the fix.** [An auditor's write became "not now" too](../client/auditor-write-not-now.md).

**Without the fix.** A review by another model took it out, and the story failed. Without the later correction, `TestWholeTradeLeavesNoContentOnNodes` failed.
