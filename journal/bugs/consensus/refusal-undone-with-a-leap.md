# The vote that undoes a leap also undid refusals

**Found by** [a record of version 6](../../checks/record-of-version-6.md), by a model.

**How it showed.** All clocks were fast, and a take was refused as `offer-lapsed`. The members voted time back, and the same take was saved.

**Cause.** The rules called a missed deadline final because ledger time never went back. Version 6 let it go back, and kept those refusals.

**Fix.** We went through everything that asks the time.

| what | now |
|---|---|
| `take`, `paid` and `unwind` of a lapsed offer, and the issue of an expired credit, also by an approval | "Not now" under version 6, by the same rules' names. |
| A vote on a lapsed proposal, or its withdrawal | Still refused, and the reset lapses every other proposal for good. Between the reset's vote and its clock entry it is "not now". |
| Refusals that version 5 gave | No reset goes back past the ledger time at the first clock entry. Deadlines before that still refuse. |
| A request's expiry | Callers never got it as a refusal. The SDK signs again, and an expired draft is a wrong call. |
| A late presentation, `close`, `keep`, and writes on an offered bill | These were saved or "not now" already. Instructions have no deadline. |

**Not chosen.**

- Keeping lapsed what had lapsed before the vote would leave ordinary lapses final. It cannot work for credits. A refusal leaves no trace, so no credit could be issued with an expiry within the leap.
  For offers, every reader and every dossier would have to know each leap, and the vote would no longer undo the harm.
- Refusing only past a time that no vote can undo. A real outage looks like a leap, so that time could not pass one.
- An entry for each refusal lets denied writes fill the ledger.

**Cost.** With right clocks too, a late take is "not now", so a program that repeats those must look at the rule. And a leap that happened under version 5 cannot be undone, as in 0.5.0.

**Tests.** `TestAVoteThatTakesTimeBackUndoesNoRefusal`, and on real nodes `TestAnOfferLapsesInAnOutageAndAVoteUndoesThatIfThereWasNone`, which was an expected failure.
