# The other interfaces, timed

## The problem

Only the main job had been timed beside 0.3.0. `scripts/time-interfaces` now times the rest. Its first run, on 400,000 entries and 4 voters, showed one large gap:
`feed --all` gave 83,000 events a second, while `export` fetched and proved the same entries at 330,000. 0.3.0 had the same gap.

## The feed

A profile of the command showed three causes. It fetched a span, decoded it and printed it, one after the other. To find late drawings it decoded and described every
event, and then did all that again for the handler. And a fifth of its time went to growing the slice of events.

The reader now fetches and decodes three spans ahead of its handler, and looks for drawings only among the events of credits. On 600,000 entries and crowded cores, the whole feed
took 1.7 and 1.8 s, against 6.9 and 7.6, and half the processor time. A member's took 1.3 and 1.5 s, against 3.9 and 4.1. The output was the same, byte for byte.
The changes were not timed apart. By the processor time, less work gives a factor of two, and the overlap the other two.

**Reading ahead first gave a wrong answer.** If a recovery order was installed while the handler was busy, it went on to get events that the client knew to be void.
The reader now drops what it has fetched when the order changes. `TestAFeedHandsOnNothingThatIsKnownToBeVoid` failed before that.

## What was left alone

- A bulk issue spends 70% of its time on the receipts' files. Each is locked, synced and renamed, since it holds the salt. Its time varies threefold with the disk, in both releases.
- `status` takes 10 ms longer than in 0.3.0, for no known reason.
- A read's p99 is 3 ms longer. A read now goes to two nodes unless it goes to the member's own.

## Beside 0.3.0

These are three alternating runs of 797e7fd9 and of 0.3.0, with 12 voters and a million entries, in ms. The host was short of processors in the first two runs of 0.3.0.

| | 797e7fd9 | 0.3.0 |
|---|---|---|
| `record put` | 46, 47, 44 | 74, 49, 40 |
| `record get` | 42, 48, 44 | 43, 40, 40 |
| `status` | 63, 66, 61 | 52, 46, 53 |
| `receipt` | 60, 52, 54 | 79, 56, 43 |
| `verify` | 25, 27, 24 | 52, 29, 28 |
| a list of 1,000; checked | 54, 51, 47; 46, 52, 43 | 69, 85, 75; 59, 44, 53 |
| a member's feed | 2,058, 2,319, 2,111 | 5,905, 7,785, 7,298 |
| the same, checked | 3,802, 4,188, 3,906 | 6,032, 7,031, 7,149 |
| the whole feed | 3,003, 3,052, 2,895 | 12,841, 14,788, 14,064 |
| `export` | 3,040, 4,133, 3,140 | 1,429, 4,620, 3,315 |
| `audit` | 1,470, 1,435, 1,513 | 2,183, 2,062, 1,911 |
| an issue of 20,000 bills | 5,629, 11,525, 5,997 | 4,798, 12,824, 14,614 |
| p99 of 100,000 reads a second | 16.2, 16.6, 17.4 | 14.1, 13.3, 11.6 |
| p99 of 25,000 writes a second through a gateway | 12.0, 12.0, 12.2 | 18.1, 17.2, 15.1 |
