# New writes are late just after a policer has gone (open)

**Found by** the fault suite's `policed`. [The account of datagrams](../../decisions/datagrams.md#after-a-policer) has the cause and four earlier attempts.

**How it shows.** In four runs on six cores, the worst new write waited 1.6, 1.8, 1.9 and 2.7 s. In the last, 14,330 writes had piled up, and took 2.8 s to drain.
The worst of them spent all but its last 0.4 s in its client or being told "busy".

**A failed attempt.** The limit forgot the width of its last cut, and rose 2.5 times after each clean round trip. Three runs gave 1.6, 1.7 and 1.95 s, which is no gain that shows.
And a link then overflows a narrow pipe for good: a third of its packets were dropped in `TestALinkFillsAPathAndKeepsItsQueueShort`, which allows 5%. It was not kept.

**Beside 0.4.0.** The script's scenario ran by turns on both releases, on eight shared cores at a load average of 75 to 120. The worst waits were 1.85, 1.88, 1.95 and 2.45 s on 0.4.0, and 1.85, 1.94, 2.12 and 2.70 s on 19c52905.
So both have the bug. Such runs cannot rule out a small regression.

**Test.** The script `slow-after-policer` is expected to fail.

**It still shows in 0.6.0.** One run on six cores waited 2.17 s. On eight cores of a shared host, three waited 1.87, 2.77 and 2.15 s, and three with [two fixes for slow links](creep-passes-for-a-queue.md#two-more-causes-from-a-trace) 2.02, 4.09 and 2.01 s.
