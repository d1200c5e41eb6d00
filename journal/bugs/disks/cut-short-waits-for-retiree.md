# A majority that had lost the frames of a change of voters waited for the retiree

**Found by** an independent test of [the fix for damaged last frames](last-frames-of-a-majority-damaged.md), by a model. It deleted the logs of two voters of three on a quiet ledger.

**How it showed.** Every present voter was up, and one had the whole ledger, but no write committed. `/readyz` named the retiree as one that it had yet to hear from.

**Cause.** The comparison, and the pings that serve it, go by the roster in the node's own log. That had fallen back to before the change, and only a leader could bring it forward.

**Not chosen.** Hearing only a majority would let a counter that was copied with its disk lose a saved write: `TestADiskThatIsCutShortWaitsForEveryVoter`.
Comparing with the voters of the node's proved directory would give the core two rosters, and would need a new argument for votes that were cast for the retiree.

**Fix.** A node that has no leader, and waits for a voter that its proved directory shows to have retired, fetches a snapshot. Peers already offer one where nothing commits. It then compares with the voters of that point.

**Why it is safe.** The core is unchanged. A snapshot adds only certified entries, and keeps the term, the vote, the stamp and what the counter knows. So the node is afterwards one that was cut short at a later point:
it is still unconfirmed, must still hear every voter, and still votes only for a log that reaches as far as its own once did. A node whose state is damaged could always take this path.

**Tests.** `TestAMajorityLosesItsLogsBackPastAChangeOfVoters` has real processes, and halts without the fix. The tester's script holds.
The simulator has no directory, so its former expected failure, `TestDisksThatAreCutShortOfAChangeOfVotersResumeWithoutTheRetiree`, installs the snapshot itself and shows the rest.
`TestDisksThatAreCutShortAndTakeSnapshots` gives one to any node that compares logs with no leader. Seeds 7,000,001 to 7,010,000 pass, with 12,341 such snapshots, 5,811 votes before the stamp and 3,597 handovers.

**Cost.** Writes resume about 3 s after the start, plus the snapshot's transfer. The history in between is a hole until it is filled in. A node that would have found a leader a little later may take a snapshot that it did not need.
