# `FuzzApply` failed once as its time ran out

**Found by** a run of the fuzzers. No record has its output, or says which of the three targets of that name it was.

**How it showed.** Run 600 times for 150 ms on a crowded machine, the one in `trade` failed 8 times, with "context deadline exceeded" and no failing input.

**Cause.** A race in Go 1.26.8, in `internal/fuzz.CoordinateFuzzing`. It wakes when the context with the deadline is done, and ignores that error only if it equals the error of
a child context. The parent's channel closes before the child is cancelled, so the child may have no error yet. With a copy of that file that also compares with the
parent's error, none of 600 runs failed. It can befall any target. That the first failure was this one is an inference from its timing.

**Fix.** `scripts/fuzz` takes a run whose only message is that one as passed. Go puts any real failure in its place. CI runs only the seed inputs, and cannot meet it.

**Test.** None in Go. The script's check was tried on such an output, on another failure and on a failed build.

**Cost.** None.
