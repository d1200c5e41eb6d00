# A write's wait with twelve voters, stage by stage

This follows [round-traced.md](round-traced.md). **The problem:** at 25,000 writes/s with 12 voters the p99 was 14.5 ms, and a write took 541 µs of the nodes' CPU. The best known
p99 is 3.7 ms, and the goal was half of each figure. **That goal is missed.**

## Method

All nodes and the generator shared a quiet virtual machine with 32 threads (Zen 3) and one disk. Every process wrote its steps to shared memory, and a program joined them by position,
following the voter whose signature completed the majority. Variants took turns every 170 to 250 ms within a run of about 20 s. That resolves about 0.2 ms in the p50, 1 ms in the p99
and 15 µs of CPU, and each comparison is one such run. Callers shared signatures unless a row says otherwise. The tracer was not kept.

## The budget

In µs: the mean of the writes around the median, and of those around the p99. "After" includes that day's work on the SDK, the server, the state and the store.

| | before: median | p99 | after: median | p99 |
|---|---|---|---|---|
| the generator is late | 220 | 2,300 | 130 | 410 |
| gather, sign, send, and the leader reads | 310 | 810 | 1,130 | 1,590 |
| admit, check, judge | 240 | 860 | 280 | 460 |
| wait for a root entry | 850 | 1,020 | 1,060 | 1,740 |
| seal | 200 | 260 | 140 | 160 |
| to the sixth follower | 620 | 1,350 | 500 | 750 |
| it checks and applies | 500 | 970 | 360 | 540 |
| the log's sync, with its queue | 1,110 | 1,830 | 800 | 1,900 |
| the counter's | 920 | 1,400 | 660 | 1,520 |
| sign, and back to the leader | 300 | 730 | 270 | 360 |
| certificate | 280 | 540 | 170 | 270 |
| proof | 380 | 630 | 210 | 470 |
| to the client, which verifies | 350 | 1,230 | 510 | 820 |
| in all | 6,270 | 14,300 | 6,210 | 11,200 |

**Replicas do their housekeeping in step.** A majority hides one slow node, but never all of them. Every node flushed its store, built its feeds' index and merged its packs at the same position,
and so at the same moment. Writes to the store covered a quarter of the time and half of the slowest hundredth. Merges of packs covered half of the time and up to 86% of it.
The earlier trace had looked at the leader only, and so found "no one cause".

**A round costs about 6 ms of CPU** over all nodes, by the slope between 450 and 800 rounds a second. At 605 rounds that was over a quarter of all the CPU.

**A sync alone takes about 0.35 ms here.** It takes twice that in a round, because the voters' syncs queue for the one virtual disk.

## Each change alone

| change | p50, ms | p99, ms | CPU, µs | kept |
|---|---|---|---|---|
| Rounds 2 ms apart once eight writes have gathered: 450 a second, not 610 | −0.05 | within the noise | −26; later −34 | Yes. The longer wait for a root entry is won back at the disk. A lone write is sealed at once, as before. |
| 0.5 ms apart | +0.25 | 0 | +59 | no |
| 2.5 and 3.3 ms apart, against 2 | +0.1, +0.4 | 0 | 0, −20 | no |
| Two more followers fed at once: nine of eleven | 0; −0.6 with a signature for each write | −1.5, both ways | +35; +17 | Yes. Commit had waited for six of seven, so any two slow followers held it up. |
| No spares at all | −0.1 to −0.5 | −1.6 to +0.4 | +35 to +51 | no: two more gain nearly as much |
| Check each signature of the next commit as it comes | 0.02 to 0.07 less in its stage | 0.1 to 0.2 less in its stage | 0 | yes |
| Show followers nothing before the root entry | +0.3 to +0.5; +0.9 with a signature for each write | +1.4 | −25 | no |
| News for spares every 20 or 30 ms, not 8 | 0 | 0 | −15 to −22 | no: feeds and stale reads at followers would lag as much |
| The leader's ordered goroutine writes the appends itself | +0.5 | +0.6 | 0 | no |
| A follower yields its thread to the sync at once | 0.03 less in its stage | 0 | 0 | no |
| A kernel time slice of 0.1 or 0.5 ms | +0.1 to +0.3 | −1.8 to +1.2 | +20 | no |
| 4 or 12 threads a node, not 6 | +0.2 | 0 | +10 | no |
| Timer slack of 2 ms, not 0.4 | +0.8 | +1.7 | −17 | no |
| 3 ms on Go's monitor thread, and none on the rest | 0 | 0 | 0 | no |

**A wrong guess.** Our first run with less timer slack changed nothing, and we concluded that slack had stopped mattering. That build had cgo, in which the slack is never set. Without cgo it still saves about 30 µs.

## Designs that we did not build

- **Both syncs at once** would save 0.7 ms. After a power cut, a counter could then be one batch ahead of its log on every node, and no log would cover the voters' marks. So a bare majority might never resume.
- **The counter's sync after the signature** would save as much. A disk that had lost its last frame would then pass for whole, though its node had signed that frame.
- **Writing a round to the log while it is checked** would now save at most 0.36 ms. A restart trusts its own log, so it would need a new kind of frame for unchecked entries.

## What is left

Of the 6.2 ms at the median, 1.9 are two gatherings in series, the SDK's and the round's, and both are there to save CPU. If clients sent in step with the rounds, about half of that would go.
The syncs are 1.5 ms, half of it the shared disk. Most of the other 2.8 ms is some fifteen wake-ups of a thread. In the tail no stage has more than a quarter of the excess, and the two syncs together have two fifths.

The next thing to try is a slower merge of packs, with a pause of 60 ms in place of 20 while only one segment waits. Our one pair of runs fell on a starved host, and says nothing.

## Between regions

The same trace ran on `tidewater-faults regions`, with 12 voters and 25,000 writes/s. The medians were 90.5, 92.1 and 172.9 ms, where a bare echo took 81, 81 and 161.

| change | p50 in the three regions, ms | CPU, µs | kept |
|---|---|---|---|
| Rounds 4 ms apart, not 2 | +0.4, −0.3, +0.3 | −29 | Yes, as a twentieth of the round trip. It halves the signatures and certificates on the far links. |
| Rounds 1 ms apart | +0.8, +1.0, +0.9 | +46 | no |
| The leader's neighbours send their signatures to all eight far voters | +0.3, −0.2, +0.5 | +55 | no |
| No relay among the leader's neighbours | +0.3, −0.2, −0.2 | +24 | no |

With a signature for each write, and before these changes, the p99 was 115, 120 and 284 ms. In the first two regions 16 ms of that came before the write had reached a node, in the one process that runs all clients and carries all packets.
In the third, most of the slowest writes were in one stall of a link early in the run. So the goal of 25 ms over the round trip is missed.
