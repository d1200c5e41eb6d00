# An image and a chart

**The problem.** Banks deploy by Helm, and the release had only archives and systemd units. No container could run where this was built.

**The image** is one layer with the static program, made by go-containerregistry from the same builds as the archives. It has its own module, so the product gains no dependency.
Its certificate authorities come from `x/crypto`'s copy of Mozilla's list. Those of the build machine would have made two members' builds differ.

**The hard part was set-up.** A node's keys must be made on its volume, its card must come out, and the genesis and a gateway's profile must go in. The image has no shell.

| option | why not |
|---|---|
| An init container that creates the node if its folder is empty | A late or lost volume would silently give a new node under the old name. |
| Keys in a Secret | Secrets get backed up and copied, and a copy of a node's key can sign beside the original. |
| A Job for each task, and new commands to print the card and to edit settings | It needs three new commands, and still cannot move `data/`. |
| The profile's files mounted from a Secret, over a volume | The chart must know their names, and a new seed would not reach a running gateway. |
| **A mode in which the pod has the same volumes and a shell** | Chosen. The manual's steps for a stopped node then hold as they are, and the product needs no change. |

That mode was the default at first. But `helm upgrade --set image=…` resets all other values, and would have stopped the node. So the default is to run.

**Restarts.** A disruption budget counts only its own cluster's pods, and the other voters are in other banks. So it allows no eviction until the operator says so. The node's Service publishes it while it is not ready, or it could never become ready.

**The test** (`scripts/check-chart`, 14 s) has a real API server and the real controllers of StatefulSets and budgets, with the restricted policy on pods. It founds a ledger from three releases' pods, writes through the gateway over TLS, has an eviction refused, and upgrades.
It reads each pod's arguments, mounts and probes from the API server, and runs them as processes. It cannot show ownership of volumes, limits of memory, or UDP through a load balancer.
