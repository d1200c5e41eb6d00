# An independent test of the fixes to the auditor's tools

The commit is 59fdec42, and the fixes are 9fae730a and e04b61c9. All runs used the unchanged programs. An interruption of the tester cost 35 minutes, so the last runs and this report came about 20 minutes after the deadline.

## Finds

- `aud5-unsettled-loss-hides-fork`: if a gap's votes look too few, `audit --anchor` exits 3 before it compares the export's roots with the anchor, and misses a provable fork.
- `aud5-void-receipt-gets-no-verdict`: with the order installed, a void receipt exits 2 beside a void anchor or export. It exits 1 by itself.
- `aud5-lost-proposal-called-fault`: an accepted loss exits 1 if a second accepted loss took its proposal, though the export holds all its votes.

Each find's README lists its runs, also on 0.4.0.

## What held

- The scripts of all six named bugs exit 0, in one run each.
- Four nodes were killed, paused and restarted under load, while a monitor ran and 88 exports were started and sent SIGINT or SIGKILL at random. None exited 1, and the monitor saw no fork. All 10,069 receipts were in the final export, by an earlier tester's checker that has its own Merkle tree. The audit passed.
- Fourteen first exports were signalled midway, of which 11 had not finished. The nodes then lost five bundles. Every folder went on, with and without `--new-only`, and proved the first and last entry of each lost bundle that it had fetched.
- Exports with gaps of 32 and 512 entries were made, audited, continued and asked for receipts by 0.4.0 and this commit, in both directions.
- `verify DOSSIER --file` takes the issuance request, and refuses a changed document, a duplicate key and foreign fields.
- A damaged genesis, profile, key or order, a wrong fingerprint, a missing order, a file of another kind and a void `--resume` folder give 2 or 3 where they matter. Forged and malformed receipts still exit 1, and so does a folder with a forged receipt beside an anchor.

## Smaller things, seen once

- `consistency` still exits 1 for a true receipt beside a void or cut anchor, where `verify` gives 2.
- `bill issue` takes a request with a further field such as `$schema`, and its receipt verifies with that file. The dossier is then "not valid", with the words "not the one that --file names". The manual admits the refusal, but the words mislead.
- A request with another `issueTo` and visualisation passes beside a dossier. That is by design, since only the transport document is proved.

## The changed tests

These were read, and not run.

- `TestVotesThatTheNodesMadeUpExcuseNoGap` is weaker for votes that are one short, which now get no verdict. That is justified, since an honest ledger looks the same. It pins the exact true voters, and adds a fault where no vote is true. It lacks a case with an unsettled gap and a fork.
- `verdicts_test.go` wants 3 for an export that is older than the anchor. That is justified, and the message is still checked. The other change is a refactoring.
- `salvage_test.go` is stricter. It drops the exception for gaps.json, and adds two tests.
- `TestReceiptsAsWindowsSavesThemOrSwapped` wants 2 for swapped files and an oversized genesis. That is justified and as strict.
- `page.test.ts` wants "No verdict" for a genesis in the receipt's place. That is justified and as strict.

## Leads left

- Nodes were not cut off by a partition, and the verifier page was not run.
- A loss that the old members would have voted down, but that passed with members admitted in the gap, looks closed to `hasClosed` and would exit 1.
- An export that is both tampered with and older than the anchor gets 3 with no replay, and the advice to export again would mend the evidence away.
- A killed export's void tiles may stay in the folder past the new end.
- `audit --since` with an anchor from before the first pack may give no verdict.
- An interrupted export whose saved size is exactly the end of a lost range was not hit.
