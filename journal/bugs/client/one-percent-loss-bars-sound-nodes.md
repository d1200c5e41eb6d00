# With 1% loss, a client left the sound majority for a stuck near node

**Found by** an independent test of the core over real packets, by a model.

**How it showed.** Clients sat beside a follower whose links to its peers turned 900 ms slower. They moved to the leader, and then went back again and again, for 4 to 16 s. Writes waited up to 7.3 s.

**Cause.** A client barred all distant nodes once its connections to them had lost 5% of their packets, a rule from the work on [full links](../links/full-link.md). It counted one lost packet for each tick of its repair,
so two chance losses passed for an overflow. A better count would not do: [real loss](../links/one-download-stops-a-regions-writes.md) need not be the client's doing.

**Fix.** The bar is gone, with the counting of losses and its three tests. A client judges nodes by their answers alone.

**Test.** No Go test shows it, since the trigger was the system's count of lost packets, which nothing reads now. The finder's script ran on real nodes and packets:

| | writes over 2 s | worst, s |
|---|---|---|
| before | 178 of 15,430 | 3.4 |
| after | 0 of 15,634 | 1.02 |

**Cost.** Clients of a region that lags behind a full pipe may cross that pipe again. `narrow` fails with the bar and without it, and our runs are too few and too noisy to give the difference.
They had seven shared cores, at a load average of 40 to 150. Each cell is how many writes broke the bound, and the worst wait in seconds, for each stretch. A and B are the commands of [full links](../links/full-link.md#every-run).

| build | | late | no write saved for 2 s |
|---|---|---|---|
| with the bar | A | 1,527, 4.3; 15,808, 13.7 (the impossible round) | |
| | B | 64, 2.8; 5,393, 6.5 | |
| without | A | 2,464, 7.5; 14,350, 12.6 (the impossible round) | |
| | B | 182, 3.6; 140, 2.8 (it ended two rounds sooner) | once, for 3.2 s, while the pipe was far too narrow |
| a bar only while the distant nodes answer late | A | 10,214, 10.9; 14,165, 12.0 (the impossible round) | |

**Options.** The last row was our attempt to keep the bar. It gained nothing, and a pause of the leader beside a chance loss would still have set it.
