# The lead went round a site whose line was narrow

**Found by.** An independent test of the fixes for leaders and links, by a model.

**How it showed.** The leader and two more of seven voters shared a line of 600 KB/s. The leader resigned, its neighbour won and resigned, and the third
kept the lead. Half of the writes failed, though the other four voters were a well connected majority.

**Cause.** A resignation began an ordinary election. The leader's neighbours had got its entries in time, so they held the longest logs and won.
After two such resignations no more trials are made.

**Fix.** During a trial the leader's heartbeats tell the voters that are not late that they are `Beside` it. If it then resigns or is ousted, they stay out of
the election as it does. The late voters are a quorum by themselves, or there would be no trial.

**Wrong guesses and failed attempts.** None. The resignations for lost packets and for stuck entries also leave the longest logs behind the bad line.
They were not changed, and that case has not been tried.

**Test.** `TestLeadLeavesASiteWhoseLineIsNarrow`. In the find's script the worst write now takes 1.0 s, and 0.8 s with two voters of five at the site.

**Cost.** If one of the late voters fails just then, so that they are no quorum, the election waits for 2 s.
