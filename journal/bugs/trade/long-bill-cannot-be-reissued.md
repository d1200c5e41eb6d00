# A bill with very many notes could not be issued again

**Found by** an independent test of the clients, by a model.

**How it showed.** After 300,000 notes and a surrender for amendment, `bill issue` timed out at every try. With a longer timeout it took 37 s, and 71 s on a crowded machine.

**Cause.** To tell a new document from a void one, the SDK fetched a receipt for every event of the bill, only to find its issues.

**Fix.** It fetches only the events that used up a version, as an amendment of a credit already did. The tester's issue takes 0.5 s. A lost note no longer makes an issue ask for its version.

**Test.** `TestANewIssueFetchesNoneOfItsBillsNotes` counts the bytes read: 935 for each note before.

**Cost.** None.

**A second fix.** The row names the latest issue, and that entry shows whether it was the first. If it was, the SDK fetches nothing else, so a bill's second issue costs one receipt however often the bill has moved.
Otherwise it fetches only the moves before the latest issue. A lost move after that no longer makes an issue ask for its version.
We also weighed a list of earlier issues in the bill's row, under version 4. Clients of 0.3.0 refuse a row with a new flag, and old bills would lack the list anyway.

**What stays open.** A third issue still fetches every move before the second, and a bill's holders can make as many of those (`new-issue-reads-every-move`, in the same test). The row shows only the latest issue, and no issue points to the one before.
Since each new issue follows a surrender and its acceptance, every third move would do, but that only moves the limit. It was not built.
