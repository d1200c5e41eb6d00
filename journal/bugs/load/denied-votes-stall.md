# Denied votes stalled one leader after another

**Found by** an independent test of the rules, by a model.

**How it showed.** One request a second, of 600 second votes on a proposal of 64 KB, made 125 of 149 other writes take over 2 s, with 11 elections in 15 s. It left no entry, and a leaver could do it too.

**Cause.** A denied write was charged by its own payload, for each key, and a saved or repeated one not at all. A vote of 100 bytes decodes its whole proposal, twice if it is refused.

**Fix.** The prices are gone. The leader measures each batch (`state.Turn`): the time that it takes, or 8 ns for each changed byte if that is more. At 40 ms the rest of the batch is cut short. The work is charged to the batch's line
(`admission.account`), less 30 µs for each unit of weight. A line in debt waits, and pays off at a quarter of the time that passes. The line is that of the connection, so nobody can run up another's debt by replaying its requests.
A member has three lines, so that a writer key cannot hold off its own revocation.

**Wrong guesses.** The first plan answered a cut write with "not now". But no rule has seen it, so it may be a duplicate, and clients of 0.2.0 would not send it again. It is "unknown", with a rule by which this SDK knows that it is in no doubt.
An entry node of 0.2.0 knows no such verdict, so it travels as a repeat of a position that no ledger has. With an SDK and entry nodes of 0.2.0 under a new leader, all 60 writes of a cut request were saved. Charging all work, and not only that beyond the weight, would have held a lone honest member to a quarter of the leader.

**Tests.** `TestEveryKindOfWriteHasItsCostliestInput`, `TestNoRequestOutlastsItsTurn`, `TestARequestThatIsCutShortIsSavedInOrder`, `TestCostlyBatchesGetOnlyAShareOfTheTime`, `TestAMemberAtThePeakIsNeverHeld`, `TestAWriteThatIsCutShortIsBusyAndInNoDoubt`.
They replace `TestDeniedWritesCannotKeepTheLeaderBusy`, which tested the prices. `TestNoFloodOfWritesHoldsUpTheOthers` ran the table's 19 floods on three nodes that shared four cores: the longest wait of another member was 110 ms, with no election and at most 424 MB.
Those floods include saved proposals and conflicts deep in a history (`positionOf`), both with a warm disk. The first case now gives 0.05 s and no election, also from a leaver.

**Cost.** A member that only rewrites large rows gets about 30 MB of changes a second, which is about 500 replacements of 64 KB records by small ones. Three alternating runs of 6 s, on 32 quiet cores with three nodes, gave these medians and ranges.
The second column has all fixes of this release up to that day. Neither release said "busy" or "unknown" to any write.

| | ed60c38 | with the fix |
|---|---|---|
| 12 members at 25,000/s: p99 | 6.9 ms (6.4 to 7.1) | 7.5 ms (7.4 to 7.9) |
| nodes' CPU seconds per million writes | 206 (196 to 220) | 210 (210 to 215) |
| one member at 25,000/s: p99 | 14.0 ms (13.3 to 14.2) | 15.4 ms (14.9 to 17.1) |
| nodes' CPU seconds per million writes | 110 (109 to 110) | 118 (118 to 121) |

**Two leads of the same kind.** One member's three lines could take all that an entry node holds, and leave the others 64 writes each. A line may now hold only as much as is still free (`TestOneMembersLinesLeaveRoomForTheOthers`).
One goroutine filled all excerpts, and one member's repeats could fill an excerpt or keep it at the disk. Repeats now get their own (`TestRepeatsCrowdNoOtherBatchOutOfItsExcerpt`). Neither was shown on real nodes.

**Two leads that were left.** A list that a million bills had left took 0.1 s to read on real nodes, since `View.Scan` walks deleted rows until the store merges them. That is off the ordered goroutine, and no vote waits for it.
The SDK's `makeRoom` takes one submission of any size, but that is memory which its own caller has filled already.

**Left.** A turn cannot end within a write. The costliest that one member can make takes some tens of milliseconds, and more on a slow disk. A leader of 0.2.0 has none of this.
