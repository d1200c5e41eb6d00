# Twelve voters save nothing for seconds on pipes of 1 Mbit/s (open)

**Found by** the fault suite, when a model repeated [a final run of 0.4.0](../../checks/release-0.4.0.md) that had waited 2.17 s.

**How it shows.** At 19c52905, on 12 cores and at a load average of 10, no write was saved for 4.06 s in the first of three strains, and for 2.20 s in the second. There was no election. Once the pipes were wide, no write waited over 1.5 s.

**What the logs show.** The first strain began just after a change of nodes. In its stall the leader gave up three relayed feeds, since entries had not got through, and named two voters that stored nothing.
Links between regions closed, or were replaced for standing still. Why they stood still was not traced, and no fix was tried. It may be what is left of [`too-narrow-stall`](too-narrow-stall.md), whose script has five voters.

**Test.** The script `narrow-pipes-stall-twelve` is that run. CI leaves it out for its length.
