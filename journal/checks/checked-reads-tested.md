# Checked reads, tried with a lying node

The tester is a language model, not a person. It wrote none of [checked reads](../decisions/checked-reads.md), but it wrote the fixes below, and nobody else has reviewed those.

The promise is that no one member's node can make another member accept a row, list, history, feed, proposal, signing key or refusal that was never true, or block its session, and that reads
are available whenever writes are.

## Method

The SDK was read for every answer that it takes from one node. Then a network of four real voters ran with one node replaced by a patched build, which was never committed. That node told one kind of lie at a time,
as the leader and as a follower. Members with and without a node, and an auditor, used the commands and a gateway, 2 to 12 times for each read and once for each write. The ledger was otherwise idle.

## What held

| the lie | result |
|---|---|
| Another holder in every row and entry; a feed with its events left out | `bill show`, `list`, `bill history`, `feed` and the gateway's reads gave the truth. |
| A size a billion past the end | Linearizable and stale reads gave the truth, in 0.24 s on average at worst, and the session was not harmed. |
| An accepted loss as the answer to every read | `feed`, `bill history` and `export` went on. |
| A roster with a loss that nobody voted for | `export` reads the roster stale, but leaves out no range that any node says it holds. All 32 exports were whole. |
| A refusal made up by the entry node | The write was saved, by the command and by the gateway. |
| A leader that refuses every write, calls it wrongly signed, or points to an earlier entry | No caller was told "refused". Writes ended as "unknown" at their timeout, which is the stall that a leader can always cause. |

By reading only: the directory is proved by a certificate. A node's owner must sign its admission, so nobody can plant a node that a member trusts, and node names are never used again. Agreement counts owners,
so a second node or an observer of the liar adds nothing. Retired nodes are not asked, and a member cannot leave while it has a node. What the commands read to fill in a write is checked.

## What did not, worst first

Each has a test in `client` or `internal/lab/scenario`. The sixth was shown with fake nodes, and the queue of the seventh was found by reading. The rest happened on the real network.

| # | the lie | what happened | the fix |
|---|---|---|---|
| 1 | "Not now" under the rule `key-revoked`, for the revocation in `member key rotate` | The command said "key 1 is revoked" and exited with 0, while the key was live. A lying leader did this to a member with its own node too. The code matched the rule and ignored the result. | A rule counts as a fact only in a refusal, or in the client's own finding. The same goes for `conflict`. |
| 2 | Another presenter in a drawing, or no drawings | `credit show` printed the lie in 4 and 2 of 10 runs, since it read the drawings stale. | It reads them as it reads the credit. |
| 3 | A clock ten years ahead, and "not now" | The client signed a request that expired in 2037, so the liar could have had a transfer saved whenever it liked. | The other nodes' clocks and the machine's bound the entry node's, with 10 minutes of slack. |
| 4 | A repeat's true receipt, called new | "Saved" instead of "Already saved". `bill issue` then skips its check of whether the bill is void by now. | The entries must carry the expiry of this request. |
| 5 | `lost-entry` | The write ended at once, with the advice that sending it again cannot help. | It is confirmed as a refusal is. |
| 6 | An answer that arrives a byte at a time, for ever | The read never asked another node, since it took the line for narrow. | After 0.8 s of that from an untrusted node, one other node is asked too. On a line that really is narrow this can double a large read. |
| 7 | A certificate of an unknown node set, whose lineage never comes | Each receipt of a history waited 3 s, one after another, and the node was never passed over. | Those that wait share one failure, and the node is passed over. The first read still waits 3 s. |
| 8 | A false consistency proof | `anchor` failed in 5 of 5 runs under a lying leader, and `consistency` in 2 of 5. Neither was fooled. | Two nodes' proofs are compared. If none agree within 1 s, the caller gets the first, as before. |

For 3, the other nodes' clocks alone would not do. A new client may have heard only the liar, and a liar's slow clock would hold back an honest entry node's.

After the fixes the same lies were told again, and none of these happened. The reads were repeated with the liar as a follower, and the writes and proofs with it as the leader.

## Honest nodes between regions

Six voters ran in three regions 80, 160 and 180 ms apart, with real packets. They shared 4 cores with the clients, at a load average of about 48 on the 32 threads of the machine. Beside about 300 writes/s, two clients of an auditor,
two members with no node and one with its own read all the time. Each fault lasted 4 s. It was one run, after the fixes: 8,546 calls, of which none failed, and no row was stale. The table has the worst wait in ms of any client.

| fault | write | row | page of a feed | history | refusal |
|---|---|---|---|---|---|
| none | 95 | 253 | 8 | 251 | 347 |
| the leader killed | 504 | 893 | 245 | 759 | 842 |
| the leader paused | 846 | 965 | 790 | 1,495 | 1,022 |
| the leader cut off from the nodes | 809 | 1,491 | 699 | 1,227 | 1,218 |
| region 1 paused | 878 | 1,549 | 1,303 | 1,596 | 1,396 |
| region 3 cut off from the nodes | 183 | 1,195 | 1,389 | 1,514 | 1,145 |
| two voters killed | 591 | 957 | 441 | 1,094 | 868 |
| region 1 cut off from the nodes | 902 | 1,550 | 1,165 | 1,944 | 1,254 |

All are within 2 s, but a history is several calls, and has almost no slack.

## What is still one node's word

These were found by reading, and the manual now says so.

- An entry node can call a write's version or reference used up. The client then lets later writes on that document pass it, so two that name no version can be saved in the wrong order.
- After a real accepted loss, a liar can hide it from `export`, or claim to hold the range. The export then fails, and leaves nothing out.
- The guard on votes goes by `status`, so a liar can make it object. `--anyway` overrides that.
- A call that names a node takes that node's "invalid" or "lost".

## Not tried

Lies under load, lies about proposals and signing keys through the commands (the SDK's own tests have those), a liar among 12 voters or with two nodes, and a narrow line to untrusted nodes.
After an accepted loss, honest nodes may select different events from before version 3 for a member's feed, and whether two then always agree was not tried.
