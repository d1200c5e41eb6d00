# Feeds left out events of a member's own bills

**Found by** an independent test of the clients, by a model, for `certify`. The project's own records (R 12) had the rest.

**How it showed.** The holder's feed lacked another member's `certify` and notes. An endorsee's lacked transfers, pledges and presentations, and the end of a bill that was surrendered without its title.

**Cause.** A feed selected by the names in an entry, and passed over those in a certificate's claim. The other events do not name the member at all, and a later row of the bill does not say who had it then.

**Fix.** A claim's parties count as named, under every version. From version 3, an event that touches a bill without naming its holder or endorsee leaves a row with their names, under its
position (`trade/bystanders.go`). The feed and its index read that row. An index of an earlier release fails its checksums, and is made anew.

**Tests.** `TestAFeedHasEveryEventOfABillThatItsMemberHoldsOrOwns`, on real processes; `TestTheIndexListsABystander`; `TestARecordOfAnEarlierReleaseIsNotTakenUp`. The test of every order of events
now runs version 3, and has lost its two excuses for feeds.

**Cost.** A row of about 20 bytes for each such event, and a lookup for each event of a bill that a feed or the index looks at. Each node builds its index once more, in the background.

Entries from before version 3 have no such rows, and have [a fix of their own](feed-before-version-3.md).
