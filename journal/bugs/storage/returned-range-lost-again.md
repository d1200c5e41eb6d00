# A range that came back after its loss was accepted was lost again

**Found by** two independent tests, of the operator's tools and of leads from reading the code, by models.

**How it showed.** One node was filled in from an export. All nodes said that they were ready, that node's disk was replaced, and the range was gone. In the other case a retired node
turned up with the only copy, and was called safe to switch off after 0.8 s.

**Cause.** `Wanted`, `Ledger.Whole`, `copies.Take` and the read-back left accepted ranges out for ever, whoever held them.

**Fix.** Acceptance excuses a loss only while no node in reach holds the range.

- A node wants, and fetches at once, an accepted range that another held at its last census. It is not whole meanwhile, also for a change of nodes.
- The others hear of a returned range only at their next census. So its holder is not ready while a voter lacks it and no majority has it. With an accepted loss, no node is ready before it has heard a majority.
- A retired node counts only voters that hold all that it holds. Such a range is synced and read back before it is reported.
- `copies.Take` counts the range, and names it in `returned`. The guard objects to a vote that would shut out its only holders.

**Tests.** `TestARetiredNodeIsNeededWhileItAloneHoldsAnAcceptedLoss`, `TestAnAcceptedLossIsWantedWhileAnotherNodeHoldsIt`, `TestNoNodeIsReadyWhileARangeIsOnItsWayBack`,
`TestTheGuardKeepsTheOnlyHolderOfARangeThatHasReturned`, and
`TestCountAgreesWithANaiveOne`, whose twin now counts such ranges. Both finds' scripts and their controls exit 0.

**Cost.** On a ledger with an accepted loss, `/readyz` waits for one census after each start. `status --json` has one more field. The protocol is unchanged.

**Not taken.** Keeping every holder unready while any voter lacks the range would make all nodes unready whenever one gets a new disk.
