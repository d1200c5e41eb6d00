# The drain on a large ledger

## The question for separate machines

After a power cut at twelve voters, [the soak](../checks/soak-of-0.6.0.md) drained in up to 4.9 s on 13 to 43 million entries, with the leader's cores half idle. What does the leader wait for?
One machine cannot say, since twelve voters would share one disk and one page cache, and have too few cores. The smallest cluster that answers it has twelve voters of 8 cores and a generator in each of three regions.
