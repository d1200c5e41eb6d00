# A majority can hide a broken rule behind a false loss

**Found by** the work on [exports with gaps](../../decisions/gaps-in-an-export.md), by a model.

**How it shows.** The nodes certify a forged write, and then say that the entries around it are lost. The audit reports the gap and no fault. It exits with no verdict, unless the auditor accepts that range with `--lost`.

**Why no fix exists.** Of a gap the auditor has only hashes, and those of a sound range and of a forged one look alike. No node can prove that it lacks an entry.
Calling every gap a fault would call an honest ledger invalid after a real loss. "No verdict" is all that is known.

**What it would take.** A state from after the gap would let the audit check later rules, on the nodes' word for that state. It would still show nothing inside the gap.
Only a copy does: an export that was made in time keeps what the nodes later call lost.

**Test.** `TestAFalseLossHidesNoBrokenRule`, in `internal/member/audit`, was expected to fail.

That argument was wrong in one step, and [gaps-need-votes.md](../../decisions/gaps-need-votes.md) has the fix: the auditor has more than hashes, since a real loss is followed by the members' votes.
