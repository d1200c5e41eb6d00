# Eight smaller bugs stay open in 0.5.0

**Found by** the checks of 0.4.0, which left no script for them. The cases below were rebuilt from their one-line reports and the code.

**Fix.** None has been tried, since worse bugs came first. Each has a test that is expected to fail, and each test was seen to show its symptom.

| test | how it shows | cause |
|---|---|---|
| `hung-profile-hides-new-nodes` | While its profile's disk hangs, a client learns of no further nodes, and `Close` does not return. | `network.learn` writes `network.json` under the lock that each later directory needs, on goroutines that `Close` waits for. |
| `space-after-pin-costs-a-try` | The token calls the right PIN wrong if a space follows it in the file. | `readPIN` trims only the line's end. A PIN may really end in a space, so trimming more is not plainly right. |
| `bulk-issue-holds-every-bill` | An issue of 400,000 bills took 2.7 GB. | `Source.Read` returns one list of all items, and `Issue` hangs each outcome on its item. |
| `stranded-client-not-told-of-seeds` | The client says only that no leader is in reach. | It cannot tell retired nodes from ones that are down, and its error names no remedy. |
| `leavers-preview-says-not-now` | A leaver's write is refused as a conflict, and its preview says "not now". | The preview fetches the entry that has used the version, which a leaver may not read. That refusal is softened as a revoked key's is. A preview of a record meets the same. |

**What the tests leave out.**

- No disk hangs in the first test. It holds the lock that a hung write would hold, and shows nothing if it leaves that lock free.
- The leaver's test compares the SDK's errors, which the gateway turns into 503 and 409.
- The bulk test issues 1,000 bills, and finds 1.7 to 1.8 kB of live heap for each. One run of 12,000, weighed while it went on, gave the same.
  That makes 0.7 GB for 400,000, and about twice that with the collector's room. The rest of the 2.7 GB is not explained, and the large run was not repeated.
  A first try weighed 1,000 bills at the run's end and found nothing, since the list is freed once its last 2,000 items are in flight.
