# Reads that share a call

**The problem.** With [checked reads](checked-reads.md), `bench --reads` fell from 386,000 to 175,000 a second. The client was the limit: a read cost it 41 to 52 µs, where it had cost 12 at the top rate.
A profile was flat. Each read starts three goroutines, passes through five channels, and makes two calls.

| option | |
|---|---|
| Run the check on the caller's goroutine | It would save about a third of the client's time by the profile, and none of the nodes'. It needs a second path through the retries. Not built. |
| **Let concurrent Gets share one call** | A call holds up to 1,000 keys already, and the check compares whole answers. So the retries and the check stay as they are, and are paid once. |

A shared call begins after every caller in it has, and takes the session as it is then. So it is linearizable for each of them. If it fails, or its first caller gives up, each makes its own call, and gets its own error.

Seven voters and the generator shared 14 cores. Each figure is one run of 2 to 6 s. CPU is in µs a read.

| | 0.3.0's SDK, which asks one node | checked | checked and shared |
|---|---|---|---|
| most reads a second, with the generator falling behind | 310,000 | 90,000 | 329,000 |
| the client's CPU there, and the nodes' | 12, 17 | 41, 44 | 11, 18 |
| at 80,000 a second: p50 and p99, ms | 5.2, 14; 4.5, 12 | 19, 66 | 9.8, 24; 9.0, 21 |
| the client's CPU there | 35, 34 | 52 | 35, 38 |

Sharing from three calls on, in place of eight, gave 7.3 and 49 ms at 80,000 a second, and the same CPU. It held 300,000 a second for 3 s with a p99 of 65 ms. We kept eight, so that a few readers never wait.
At a middling rate a checked read still takes about twice as long as an unchecked one.

## The gateway

It was timed at the same time, with four voters at 25,000 requests a second, in one run each. It used 162 µs a request in 0.3.0, and 161 now. Its p99 was 55 and 26 ms, against the SDK's 14 and 17, on cores that were nearly full.
The SDK is about a tenth of its profile, and `net/http` and the scheduler over half, so we left it as it is.
