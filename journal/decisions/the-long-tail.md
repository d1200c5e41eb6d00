# The long tail near the top rate

**The problem.** Near the top rate the p99 was 200 to 400 ms against a median of 30, and at times seconds. No rate could count as held, and an earlier study had not found why.

**The cause** was one line, `slices.Grow` on the memtable's log. It held up a garbage collection, and the collection held up the whole node.

## How we found it

A leader and one follower had 8 threads each on a quiet virtual machine (Zen 3), and two generators the other 16. Writes came in batches of 64.

First every process noted, for each tenth of a second, the longest wait at each stage: the client, the desk, admission, a burst of the ordered goroutine, the syncs and the store. With the folders in memory, at 500,000 a second, the p99 was still 774 ms,
so the disk was not to blame. At the start of the worst stretches one burst of the ordered goroutine and one write to the store each took about 250 ms, at the same moment. A bare timer in that process was on time. So the process ran, and two goroutines that share no lock for long did not.

Then we took execution traces of 10 s (`/debug/pprof/trace`, with the CPU profile on), and listed each state that a goroutine kept for over 40 ms, using `golang.org/x/exp/trace`. All six traces showed the same:

| ms | what |
|---|---|
| 160 to 336 | the store's goroutine runs `memclrNoHeapPointers`, under `slices.Grow` in `memtable.with` |
| as long | the collector's mark phase, where 20 is usual; one of its workers spins in `suspendG` |
| as long | up to 78 mark assists, parked in `gcParkAssist` |

In a rush the log grows to over 60 MB. So large an allocation is likely to start a collection. `slices.Grow` then clears the new room in one call that cannot be interrupted, and on a virtual machine new pages cost several milliseconds a megabyte.
The collector must stop that goroutine to scan its stack, so marking cannot end. Every goroutine that allocates is soon asked to help, finds no work, and parks.

**Why a stall of 300 ms gave a p99 of up to 2 s.** At 85% of the top rate it takes six times as long to work off. Admission serves the member with least in the pipeline first, so the busiest members bear all of that wait.

## Each change

| change | evidence |
|---|---|
| Grow the log with `make`, which can be interrupted, and copy in pieces of 64 KiB | Before, at 550,000 a second for 10 s, the worst waits were 2,132, 1,412 and 517 ms. After, at 520,000 for 12 s, they were 100 and 76 ms, with p99s of 61 and 44. The second of those runs also prepared 256 writes together. No trace had a state of over 42 ms. |
| Widen the memtable's index before taking the store's lock, and touch its pages first | Look-ups and the ordered goroutine had waited 20 to 34 ms for that lock, in four traces of eight. Afterwards they did not in two traces. Its effect on the p99 is within the noise. |
| Widen the table of descriptors at the start | An `openat` took 29 to 46 ms in most traces, once in the reading of a write's rows. We take that for Linux doubling the table, which waits for all processors. Not measured by itself. |

No test guards these, since only a timed one could.

## Wrong guesses

- **The busiest member's window** was the study's first suspect. It lengthens the recovery from a stall, but wider windows alone left the tail as it was.
- **The store's flushes** were the second. A flush keeps the store's goroutine for 50 to 150 ms, but nothing waits for it until 256 MB have queued.
- **A member's debt** could hold its line for 100 ms. It never passed 21 of the 25 ms at which that begins.
- **BBR on clients' connections** pauses for 200 ms. Nothing of that length was left once the log was fixed.

## What is left

The slowest tenths of a second now coincide with a collection in the load generator, or with a flush. The node's live heap is 320 to 350 MB at these rates, so it collects twice a second, for about 20 ms each.
