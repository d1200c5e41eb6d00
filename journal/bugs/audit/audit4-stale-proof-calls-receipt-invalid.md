# A fault in the auditor's own files made a true receipt invalid

**Found by** an independent test of the auditor's tools, by a model. The other cases come from reading every path to exit 1, and every red verdict of the page.

**Symptom.** Once `monitor` had moved the anchor past a proof, `verify` said that the receipt is not valid. `consistency` called a receipt void that `verify` accepts.

**Cause.** An error of no known kind exits 1. The commands returned the faults of what evidence is judged by in the same way as those of the evidence.

**Fix.** The genesis, the anchor and the proof go through `noVerdict`, which lets only a fork exit 1. `verify` and `audit` read an anchor with one function.

| case | commands | now |
|---|---|---|
| a proof that is stale, false or cut short, which anyone can make | `verify`, `consistency` | 2 |
| an anchor that is damaged, void or of another ledger | `verify`, `audit`, `monitor` | 2 |
| a damaged genesis | all that take `--genesis` | 2 |
| an export that ends past a recovery's base, given with `--ledger` | `verify`, `consistency` | 2 |
| a receipt whose entry a recovery has kept, under a checkpoint that it has not | `consistency` | 2, and "renew it" |
| JSON of another kind or a later format, also among a folder's receipts (`receipt.ErrOtherKind`) | all, and the page | 2, or "No verdict" |
| a missing recovery order, which exited 2 with the words "is not valid" | `consistency`, `blame` | "no verdict" |
| an export that is older than the anchor, as each is beside a monitor | `audit` | 3 |
| a `--resume` folder from before a recovery, or of another ledger | `audit` | 3 |

**What still exits 1.** A receipt or dossier that is forged, void, cut short, no JSON or of another ledger: the file at hand proves nothing, whoever spoiled it. A document that does not match, and a title that is not good.
An audited export or pack that is damaged, void or breaks a rule. An export that lacks one of its own files counts as damaged, since its checkpoint claims them. A gap with no vote. A fork.

**Options.** Making 2 the default for every unknown error would turn a new check of a receipt into no verdict. The library still gives `merkle.ErrProof` for a bad proof, since the test vectors name that reason.

**Test.** `TestAFaultInWhatTheAuditorBringsAccusesNobody`, on real nodes, seen to fail on the old code. The page's test has a genesis in the receipt's place.

**Cost.** A script must take only 0 for valid, as before. An export that was cut short on purpose gets 3, since nothing tells it from an old one.
