# The local network, and failing the leader at each step of a change

## One library

`up`, the demo and the tests on real processes share `internal/lab/localnet`, which founds a ledger by the steps that separate
organisations take. `up` takes 0.7 to 0.9 s for 3 to 25 nodes. About 0.6 s of that is the nodes' wait before they trust their own disks.

- **Is a node running?** A pid file goes stale, and signalling a stale pid hits another program. The starter locks the file, and the
  node inherits the lock, so the file is locked exactly while the node lives.
- **Ports.** Asking the system for port 0 gives one that any outgoing connection may take while the node is down. Ports come from
  below that range, and a link in a shared folder claims each for as long as its network's folder exists. Those links are one user's,
  which showed when two users ran the tests at once: a killed node came back to find its port taken, half a second after the other
  user had founded a network. Nothing recorded who had the port, so that cause is inferred. A running test now also holds the UDP port
  of the same number, which every user meets.
- **Tests leave no process.** Cleanups don't run when a test times out, so on Linux the kernel kills a test's nodes with it. That
  signal follows the parent *thread*, so the goroutine that starts a node keeps its thread until the node ends.

## Hitting each step

On loopback a transition and its handover are over in a few milliseconds, so a kill at a random moment would nearly always miss them.
The test delays every link by 30 ms, waits for the leader to log the step, and strikes then or one hop later. There are nine
moments, from the deciding vote's append to the handover's commit. The moments rest on that timing; the test does not
confirm afterwards which entries each node held.

Every write must be saved, appear once at its receipt's position on every remaining voter, and have a receipt that verifies from the
genesis and is consistent with the final checkpoint.

One run at 25,000 writes/s (records, batched by two clients), on 32 cores that other work kept at a load of 60 to 80:

```sh
go test ./internal/lab/localnet -v -timeout 30m -run Retiring -args -all -rate 25000
```

| fault | cases | writes | worst wait |
|---|---|---|---|
| leader killed | 17 | 352,562 | 328 ms |
| leader paused | 17 | 499,428 | 901 ms |
| leader cut off | 17 | 628,964 | 955 ms |
| the three retired and one other split from the rest for 2 s | 25 | 1,926,707 | 873 ms after the heal |

No case failed, in this run or in an earlier one of 68 cases at 5,000 writes/s. The waits include the added delay.

## What failed

The test that moves every node to a new address failed twice, both times with a client that knew only dead addresses.

1. It opened the third owner's client after the other two nodes had moved and the third had stopped. No system can serve that client,
   so the test was wrong. It now opens the clients first, and they have to follow.
2. The local network took its seeds from the nodes' cards, which keep the address of admission. That was a bug, and it now reads their settings.

The same limit holds for a real profile that lies unused while every node is replaced. It needs a seed, and the manual says so.

## Repeating a step of the founding

- `member create` and `node create` write the card last. If either fails or is killed before that, run it again. Neither uses a folder that holds other keys.
- An install also gives a node that has lost its `genesis.json` that file again. Only the first install founds a node's disk, and a founding node does not start before it. The genesis may lie anywhere, also in the node's folder.
- In a folder that has run another ledger, the install fails and says what to remove.
