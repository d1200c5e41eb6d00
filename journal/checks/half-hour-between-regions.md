# Half an hour of mixed faults between regions

At 5595ad39, on 12 cores of its own. Other work kept the machine's load between 30 and 112, and shared its disk.

```sh
tidewater-faults regions DIR --voters 12 --rate 1000 --scenario mixed --duration 30m --seed 301
```

The record has 1,911,527 saved writes and 40,403 reads, over 165 terms and 28 changes of nodes. **Every promise held but the bound of 2 s, which broke 15 times.** The worst wait with the majorities up was 5.8 s.

The report lists eight of them. They are the kinds of `slow-links` and `faults-in-a-row`, but no cause was shown.

| faults in force | waits, s |
|---|---|
| loss at three or four nodes, and one or two other faults | 2.3, 2.6, 3.0, 4.2 |
| one or two deaf nodes | 2.1, 2.2 |
| resets at five nodes | 2.4 |
| five nodes wiped, and a sixth cut off | 2.5 |

In the long waits that we read, the client's entry node said "too much of this member's backlog is waiting" up to three times, each after 0.6 to 1.1 s, and the client stayed with it. Fake nodes have since [shown how that can happen](../bugs/client/client-stays-with-busy-node.md).
