# The upgrade from 0.1.0 pauses writes (now by design)

**Found by** the project's own [measurements](../../measurements/a-disk-each.md), by a model.

**How it shows.** While the node that makes the new majority restarts, neither release has one. That took 3.1 to 6.3 s on 5 million entries.

**Cause.** Release 0.2.0 changed the messages between nodes, and links to no node of 0.1.0.

**What the fix would be.** Release 0.1.0 cannot be changed, so this one would have to speak its whole protocol too. That is a second consensus, kept for one step that each network takes once. It was not tried.

**Test.** `TestWritesGoOnHalfwayThroughAnUpgradeFrom010` is expected to fail.

**Since 0.4.0** this is no longer counted as a bug. Releases before 0.3.0 are [below the floor](../../decisions/a-floor-for-old-releases.md), and upgrade with a pause. The test is gone.
