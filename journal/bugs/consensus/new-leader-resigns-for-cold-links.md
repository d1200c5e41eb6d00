# A new leader resigned for links that were only cold

**Found by.** A fault run at 1% loss, once. The cause is inferred: a story in the simulator shows it, and that run was not repeated.

**Cause.** A new leader has a backlog and cold links, and its first trial decided by itself.

**Fix.** A first trial decides only under a leader that has once gone for a second without holding writes back.

**Test.** `TestANewLeaderDoesNotResignForColdLinks`.

**Cost.** A leader that is elected behind a bad line stays at least 3 s longer. Seed 430028 of [`mixed`](../links/slow-links.md) has one.
