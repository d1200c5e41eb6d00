# Sealed ledgers, cursors with roots and the chart, used as a new bank would

A model that had not written the code used the commands and the gateway of c190805a, on three or four node processes and two cores. It found one wrong answer, and several steps of the manual that fail.
No saved write was lost, and no rival read a planted text. This page does not cover the fixes.

## What broke

| case | what was seen |
|---|---|
| A sealed `credit present` fails while it looks up the credit's number, since the credit has not arrived or no node answers. | The command that it prints to "repeat it safely" has no reference, drawing or versions of bills. Two runs of it saved two drawings of 40%. On a clear ledger both runs gave one receipt. `honour`, `note`, `grant` and `certify` print no reference either. |
| A recovery voids an issue, and the carrier issues that number again, to another bank. | The document key follows from the seed and the id, so the dossiers of both bills hold the same key. The void bill's holder did not read the new one with its own client, but has the key to it. |
| A member follows `kubernetes.md`, which makes the gateway's profile with no `member seal` before it. | The profile has no seeds. `/readyz` answers 200, and a new credit, a search or a bill by its number gets 424 `old-seeds`. `member seeds --add /dev/stdin` mended the running gateway. |
| A member follows the steps for a new governance key in `operations.md`. | Its next issue exits 3. Only `sealing.md` and the error say to run `member seal` again. The runbook of a recovery lacks that step too. |
| `bill certify` of a number that was never issued, as `trade.md` allows | It exits 3, even for the issuer. |
| `verify` of a certification's lone receipt, which by `dossiers.md` gets a dossier's verdicts | It says `unreadable`, even with the holder's profile. |
| A bulk `--dry-run` has a customer of 40 bytes. | It passes, and the issue then refuses that line. |
| `node.port` changes, under Helm 4 with `--server-side=false`, which patches as Helm 3 does. | Helm reports success. The Service and the pod are left with one such port, which is named `tcp` and has the protocol UDP. The patch merges ports by their number. |
| `node.data.size` grows. | The API server refuses the upgrade, since a StatefulSet's claims cannot change. The manual does not say how to grow a volume. |

From reading alone: the image lacks `tidewater-pkcs11`, so a gateway in it cannot use an HSM. Not every cloud's load balancer takes TCP and UDP in one Service.

## What held

**Sealing.** Six organisations and an auditor founded a ledger by the manual. They saved every event of a bill, and every one of a credit but `close`, with and without customers, and used bulk issue, search, lists, dual control, drafts, dossiers and parcels.
A member joined, a successor and an auditor took seeds, a carrier got new keys, and the members recovered the ledger. The gateway served one issue, one transfer and some reads.
A search for the planted numbers, customers, drawings and references found none in a rival's feed, export or profile, in the recovery's base, or on any node's disk. It did find a clear record.

**The scenario tests,** with their default network made sealed, gave 86 passes and 50 failures. Those with `Seal` in their name were left out. Each failure's first error was read, and one was the missing reference above.
The others had a stranger name a number, built clear writes, expected a first `member seal`, counted its event in a feed, or differed as `sealing.md` says. A test stops at its first error, so what follows that went unchecked.

**Cursors.** Readers used a cursor file, a pipe with `feed done`, and the gateway's pages and stream. Each undid what an error told it to, and its events were then compared with a fresh feed.

| case | result |
|---|---|
| 1,818 issues while nodes were killed, paused and wiped, twice each; readers moved between two profiles and their gateways | No gap, repeat or refusal. |
| a recovery that lost nothing, also under a running stream and `--follow` | No reader was refused. |
| a recovery to an older copy, four times | Each reader past the base was told, and ended with the right events. |
| a fork, with only one side pooled, which was longer, shorter or as long | The same, also on a profile that had never seen the other side. |
| cursors of 0.5.0, on a ledger of 0.5.0 | The same, except for the known limit `rootless-cursor-on-unpooled-fork`. A feed of this release that finds nothing new adds no root, so the limit lasts until the ledger has grown. |

Readers undid more than was void, as the manual allows. A reader that had taken 356 events in one run undid all of them, where 202 were void. Readers at a gateway undid 241 to 308.

**The chart** kept both ports through the modes `setup` and `run`, with either kind of patch. A pod that had never been ready was still replaced. A gateway answered `/healthz` with all nodes down.

## Not tried

No container ran, and the image was only read. The console was not used, and there was no heavy load. Each fork was made from stopped copies of a network, whose sides ran one after the other.
