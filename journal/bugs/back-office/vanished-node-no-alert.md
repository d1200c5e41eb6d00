# A node that left its owner's Prometheus targets raised no alert

**Found by.** A model that ran the shipped alerts in a real Prometheus.

**How it showed.** A node stopped and its target disappeared, as an evicted pod's does. Nothing fired.

**Cause.** Every rule needed a series of that node.

**Fix.** Two rules fire when no node, or no gateway, is among the targets. We did not alert on any target that goes, since each rollout of pods would fire that.
So a member with two nodes is not told that one has vanished.

**Test.** `deploy/alerts_test.yml`, and the find's script.

**Cost.** None.
