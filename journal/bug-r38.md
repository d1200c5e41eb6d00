# Floods from outside, and what only the machine guards (open)

**Found by** the project's own [review](review.md), and the work on [connections](connections.md), by models. None of these was tried anew.

| what | why it stays, and what it would take |
|---|---|
| Outsiders can hold all 256 connections for unknown keys. A member's new key then waits until the node has committed it. | Until then the node cannot tell that key from theirs. Closing the oldest would help against idle outsiders, but keys cost nothing, so busy ones would close the member's. It would take a proof of the key that a lagging node can check. |
| Bare TCP connections, or packets, can fill a port or a link. | They arrive before any key is shown, and a full link is full before the node sees it. It takes a firewall. |
| A member can fill every disk. | Its writes are valid, and a limit must be the same at every node. It takes quotas in the rules, which members vote on. |
| The metrics port asks for no credentials. | It shows no ledger data. It takes a token, which existing scrapers would not send. |
| Profiles hold keys unencrypted. | A program that starts unattended must be able to read them. It takes a key store or hardware. |
| Whoever reads a platform key can sign any report. | That key is a file that stands in for secure hardware. It takes the hardware. |

**Test.** `TestOutsidersKeepNoNewKeyFromConnecting`, in `internal/node/server`, is expected to fail. It shows the first row. The others have no test.
