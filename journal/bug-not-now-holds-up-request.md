# Writes that are "not now" hold up the rest of their request (open)

**Found by** an independent test of the order of writes, by a model.

**How it shows.** A request has pairs of a write that is "not now" and a valid one on the same bill. 25 pairs take 2.7 s over 100 ms, and 99 time out. The SDK of 0.2.0 takes 2.8 s for 30 on loopback.

**Cause.** The leader's rule of order, which is new, judges nothing after the first such pair. So each pair takes a round trip. We kept the rule, since the bug before it was a wrong answer.

**What to try.** Judge every later write on which no unjudged one bears.

**Test.** The script `not-now-holds-up-request` is expected to fail.
