# The load generator

## Timing

The waits that we measure are a millisecond or two, and Go's timers wake an idle process only at whole milliseconds. So the pacers call
`nanosleep` on their own threads with no timer slack. Their lateness is inside every wait, and is printed: p99 0.2 to 7 ms on a machine
with a load average of 25 to 95, where it was a large part of the whole. Distrust a run in which it is.

Sleeping at least 100 µs at a time, to wake less often, gave 44–60 CPU seconds a million writes against 56–62, in three alternating
runs. We left it out: it would add some 50 µs to every wait to save a tenth of a core.

Arrivals are Poisson *given their number*, so a run offers exactly rate × duration.

## Valid traffic in an open loop

A transfer needs the bill's version and holder, and an open loop cannot wait for them. The model takes a bill out of its pool while a write is
under way and puts it back with the answer, so a slow network gets the same mix on other bills, and every write must be saved. That makes any
denial a wrong answer. A step costs 250 ns. The model's bills hold no pointers, so a million of them cost the collector nothing.

## Cold bills

To update bills made earlier, bench must know their state. Reading it first would warm the very cache that the run is to miss. So earlier
bills are a fixed series, all at version 1, and a run claims an untouched stretch by raising a counter that lives in the ledger.

## Departures

That a vessel issues 2,000 to 10,000 bills at once can mean two things. Sent at one moment, one signature each, those bills are 7.5% of
the writes, so p99 would only tell how fast the largest burst drains. By default a departure takes over the offered rate instead, and
`--departures` sends whole vessels at one moment, batched as a carrier would, and reports them apart.

## Mistakes

- Reads first had a goroutine each, with no bound. Offered 100,000/s on a loaded machine, the generator itself fell 934 ms behind.
  Now at most 8,192 are in flight, and the rest queue with their clocks running.
- etcd first got 190 bytes a put, since we had expected entries near 200 bytes. Our entries turned out to average 143, and 71 in a batch, so etcd now gets the same.
- `compare/` first pointed at the product with a `replace` line, and stopped building the first time the product's dependencies moved. It is a workspace now.
