# A plan dropped an installed order, and the writes that it had kept, with no objection

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A second recovery pooled only an export from before the first one's base. The signers' profiles had written nothing themselves. They signed with no flag, and 500 of 500 saved writes became void.

**Cause.** A base was compared with sources, receipts and sessions, but never with the base of an earlier order. For a short while a wider refusal had hidden that, and [the narrowing of it](plan-drops-void-packs-unasked.md) laid it open again.

**Fix.** The base of each earlier plan that the new one does not follow is now evidence like any other. The planner compares its installed orders and those of `--replaces`. Each signer compares its own installed orders and the last plan that it signed, so it need not trust the planner.
What the new base lacks is a loss, and the objection names the file that has it. A refusal would again stop members who have nothing better.

**Looked at too.** A plan that was signed and never installed had the same gap, and so had one named with `--replaces`.

**Test.** `TestAPlanThatLacksWhatAnEarlierOneKeptIsObjectedTo` failed on the old code.

**Cost.** Such a plan needs `--accept-loss`. So does one that drops only the uncertified end of an earlier base, since that order's nodes may have committed it.
