# Under staff sign-in, a filer could approve in two ways

**Found by** [an independent test](../../checks/staff-sign-in-tested.md), by a model. The author knew of the second. Neither was released.

**A renewal with a pasted id.** A person renewed an instruction with white space around its id, and then approved it. The gateway marked the id as it was typed, while the SDK
renewed, and the approval looked for, its one spelling. The mark now uses that spelling.

**Another salt secret.** The keys of the marks' records came from the secret. A gateway with another one found no mark, took the filing for a system's, and let the filer approve.

| option | verdict |
|---|---|
| Compare the profiles' secrets at the start. | It sees nothing of a gateway on another machine. |
| Keep the marks, or a hash of the secret, under a record key that anyone can work out. | A rival could take that key first, and so stop the staff. |
| Refuse every instruction that has no mark. | Staff could not approve what a system files. |
| Find a mark by its write's reference, made from the instruction's id. | Chosen. Only the member can use its references, and each once. |

Every gateway now finds every mark, and refuses the approval if it cannot compare one. The cases of a squatted or overwritten record are gone, since a mark is read from its entry.
That costs a receipt for each mark. If the ledger has lost that entry, the read should fail, and only a named token can approve; that was not tried.

**Tests.** In `web/console/test/signin.test.ts`: "a renewal counts as a filing, however its id is spelt" and "a gateway with another salt secret takes no approval from the filer". In both the filer's approval was saved before the fix.
