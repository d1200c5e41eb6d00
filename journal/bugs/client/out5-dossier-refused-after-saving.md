# A dossier was called refused after its certification had been saved

**Found by** an independent test of the fixes to writes' outcomes, by a model. For a bill with over 1,000 changes, `bill dossier --ref` said "refused", yet the reader's nonce was used.

**Cause.** `Client.Dossier` certified first, and of the errors that could follow it marked only "not now" as coming after a saved write. A lost history and a dossier that did not verify had the same mistake.

**Fix.** It reads the history first, and saves nothing if that fails. It reads again only if the certification names another version. Errors from then on name the saved position and have `MayBeSaved`.
A call whose reference is used already goes on past the first failure, since its dossier ends at the first certification.

**What remains.** A reference whose certification is older than the document is still a wrong call, as that call has saved nothing. If a bill passes the limit while a certification waits for approval, the repeat is refused without naming that instruction.

**Test.** This find's script among the fixed ones, which failed before the fix.

**Cost.** The history is read twice if the bill changes during the call, or has changed since the reference was first used.
