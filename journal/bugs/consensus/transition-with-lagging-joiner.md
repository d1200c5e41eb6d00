# A transition began while a joiner was far behind

**Found by.** An independent test of the core on real processes, by a model.

**How it showed.** A joiner that had been out of reach came back two million entries behind. The transition began at once, and writes waited
up to 10.7 s.

**Cause.** "Keeps pace" asked only that the stream flowed.

**Fix.** The leader notes its commit point at each heartbeat. A follower keeps pace only while it holds what was committed 250 ms and a
round trip before. Heirs and spares go by the same test.

**Test.** `TestTransitionWaitsForAJoinerThatHasFallenBehind`. The find's script: the joiner lacked nothing, and the longest wait was 0.04 s.

**Cost.** None.
