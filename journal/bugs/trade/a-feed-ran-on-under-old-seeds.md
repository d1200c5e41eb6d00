# A feed under old seeds passed over the member's own bills

[A check](../../checks/a-bank-on-a-sealed-ledger.md) found this before any release.

A profile lacked its member's newest seed. Its feed gave a new bill as unreadable, exited 0 and moved the cursor, so the bank's system never got the number. A search checked the seeds, and the feed did not.

A page now fails with `old-seeds` if it has an event of the member's own whose document cannot be opened, and the profile lacks the published reading key. The roster is read at or after the page's end, and only for such a page.
A feed that is followed ends with that error, where it would repeat any other "not now" in silence. The client first loads its file of seeds again, since it may have got the seed within the last second.

A member that has lost a seed for good runs `member seal --new-seed`, as the error says. Its profile then has the published key, and the feed reads on past what stays unreadable.

`TestAFeedStopsAtABillThatANewerSeedMayOpen` failed before.
