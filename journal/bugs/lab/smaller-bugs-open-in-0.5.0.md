# Eight smaller bugs stay open in 0.5.0

**Found by** the checks of 0.4.0, which left no script for them. The cases below were rebuilt from their one-line reports and the code.

**Fix.** None has been tried, since worse bugs came first. Each has a test that is expected to fail, and each test was seen to show its symptom.

| test | how it shows | cause |
|---|---|---|
| `bulk-issue-holds-every-bill` | An issue of 400,000 bills took 2.7 GB. | `Source.Read` returns one list of all items, and `Issue` hangs each outcome on its item. |

**What the tests leave out.**

- The bulk test issues 1,000 bills, and finds 1.7 to 1.8 kB of live heap for each. One run of 12,000, weighed while it went on, gave the same.
  That makes 0.7 GB for 400,000, and about twice that with the collector's room. The rest of the 2.7 GB is not explained, and the large run was not repeated.
  A first try weighed 1,000 bills at the run's end and found nothing, since the list is freed once its last 2,000 items are in flight.
