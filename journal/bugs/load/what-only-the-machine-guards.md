# Floods from outside, and what only the machine guards (open)

**Found by** the project's own [review](../../checks/review.md), and the work on [connections](../../decisions/connections.md), by models. Connections that only sit there [no longer keep anyone out](outsiders-crowd-out-new-keys.md). None of the rest was tried anew.

| what | why it stays, and what it would take |
|---|---|
| Packets, or handshakes by the thousand a second, can fill a link or a port's queue. | They arrive before any key is shown, and a full link is full before the node sees it. It takes [a firewall](outsiders-flood.md). |
| A member can fill every disk. | Its writes are valid, and a limit must be the same at every node. It takes quotas in the rules, which members vote on. |
| The metrics port asks for no credentials. | It shows no ledger data. It takes a token, which existing scrapers would not send. |
| Profiles hold keys unencrypted. | A program that starts unattended must be able to read them. It takes a key store or hardware. |
| Whoever reads a platform key can sign any report. | That key is a file that stands in for secure hardware. It takes the hardware. |
