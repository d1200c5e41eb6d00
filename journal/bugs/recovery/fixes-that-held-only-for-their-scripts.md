# Three fixes to recovery each held only for the steps of its script

**Found by** a model that read those fixes before their release. Each case was then shown by a test, and none on running nodes.

| how it showed | cause | fix |
|---|---|---|
| A planner whose profile had an order pooled a found disk, and forgot `--replaces`. The plan dropped the order all the same, and left the disk's writes out. | Nothing demanded that the base reach the order under which the pool had been read. | Such a plan is refused, and the message names `--replaces`. |
| A repeated install without `--base` called a half-filled node a new voter. | Without the base it could not finish the disk, so it took that for finished. | A voter that has never been started needs the base at each install. |
| A signer's checkpoint was passed over if it lay before the state at which the base starts, or was from before a replaced order. | "Cannot tell" counted as yes, and only the newest era's checkpoint was read. | The signer is told that it could not be compared, and the checkpoint of the era that the plan goes on from is compared too. |

**A first try failed.** It refused every base that ends before the installed order. The script `rcv5-replaced-orders-pack-spoils-bucket` showed that to be wrong,
since a bucket that is all that survives may end there. The plan is now refused only if that order has made a pooled disk or receipt void.

**Rejected.** The planner could have read the pool again without the order by itself. After a second disaster, that would bring void history back unasked.

**Tests.** The four in `internal/member/recovery/unshown_test.go` each failed before the change.

**Cost.** Two calls that used to pass are refused, as above.

A node that was *started* on a half-filled disk [was fixed later](started-on-half-filled-disk.md).
