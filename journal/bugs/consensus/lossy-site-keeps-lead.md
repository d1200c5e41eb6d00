# The lead went round a site whose line lost its entries

**Found by.** A model that read [the fix for a narrow site](narrow-site-keeps-lead.md), and then a story in the simulator.

**How it showed.** Three of seven voters shared a line that passed heartbeats and no entries. The lead moved three times, and no write committed for the story's 4 s.

**Cause.** The leader resigned for stuck entries or lost packets. Its neighbours held the longest logs, and won.

**Fix.** Each resignation for links tells the voters that have had the entries to stay out, if the rest are a quorum.

**Test.** `TestLeadLeavesASiteWhoseLineLosesItsEntries`. It was not run on real nodes.

**Cost.** If one of the rest fails just then, the election waits for 2 s.
