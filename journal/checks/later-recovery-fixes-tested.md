# The later fixes to recovery, tested on real processes

A model tested commit 9f26169f, beside 0.4.0 (ca586779).

## Method

It read the changes, and ran the unchanged programs as processes on loopback. An earlier tester's load and checker compared clients' records with an export. Each find has repeated, and passes without its trigger.

## What held

- Nine recoveries ran under load, with kills, pauses and damaged survivors. In 104,557 calls and 52,171 receipts, the checker found no unexpected loss, stale read, wrong verdict or wrong feed.
- The runbook worked, with only its ports changed. Six recoveries under load, with 4 or 12 members, needed no overruling flag and lost none of 12,869 writes. One pooled an observer and a retired node.
- A zeroed log, an old disk and a lost counter each drew an objection.
- Orders and `--exec` cursors passed both ways between the releases. A plan of 0.4.0 was refused for signing, and accepted by `--replaces`.
- Staged bundles, late marks, readers of a fork's shorter side, void anchors, lost proposals and wholly unlabelled disks behaved as documented.

## Finds

| name | what happens |
|---|---|
| `rcv6-plan-drops-installed-order-silently` | A plan from an old export replaces the installed order with no flag or objection. It voided 500 writes which that order proves saved. The signing profiles must have been idle. |
| `rcv6-plan-joins-no-pages-of-two-tables` | Past a lost bundle, two states with one wrong bit each may not be joined, though every row exists. The base lacked about 2,950 of 3,000 writes. Signers are told. |
| `rcv6-cursor-on-equal-fork-passes` | If a fork's sides are equally long, a feed keeps void writes and misses kept ones, with exit 0. |
| `rcv6-old-pipes-mark-skips-new-events` | A piped cursor of 0.4.0 is not told of void events, and a late mark skips new ones. |
| `rcv6-export-settles-no-deep-receipt` | Deep in a tail, a false and a true receipt both get no verdict, even with a new anchor and export. |
| `rcv6-only-void-packs-refuse-plan` | A folder of only void packs stops a plan, and is said to hold no pack. |
| `rcv6-void-bundles-stay-in-export` | A killed run's void bundles make a later, sound export need `--give-up`. |
| `rcv6-vouch-takes-unlabelled-log-folder` | Vouching takes another node's unlabelled log if the folder above has this node's label. |

## Verdicts on changed tests

These come from reading.

| test | verdict |
|---|---|
| recovery: `copies_test` | As strict. Only a fixture changed. |
| recovery: `damaged_test` | Stricter. Three expected failures became assertions, two in new files. They damage only one table, which hid a find. |
| recovery: `order_test` | Weaker in its goal. The expected failure demanded a valid receipt, and the test now accepts no verdict. docs/promises.md still promises the former. The anchor's case takes any error but "void" for a cure. |
| recovery: `recovery_test` | As strict. Only a message changed. |
| recovery: `unread_test` | As strict. Two cases gain the counter that the new rule needs, and keep their assertions. |
| recovery: `passed_over_test` | It keeps its refusal and adds one. But it now demands that a plan may drop an order unasked, and checks for no objection. |
| receipt: `order_test`, `vectors_test` | As strict, since cases were only added. One accepts no verdict for a false receipt that used to be void. |
| client: `cursor_advice_test` | Stricter on late marks. The fork's test was split, and no longer checks the session's warning on the longer side. "Past the base" covers the like. |
| client: `cursor_era_test` | Stricter. It demands the warning. |
| datadir: `lender_test` | Stricter, by one case. |
| disaster: `hint_test`, `leftovers_test` | Both stricter. |
| disaster: `twice_test` | Stricter. Every void pack now stays for the plan to meet. |
| join: `bucket_process_test` | Stricter on bytes written, and on where the snapshot is. The new waits only set the case up. |
| join: `loss_clients_test` | As strict. Its set-up checks all nodes once, and no longer at each retry. |

## Leads with no time

- In one run of six, `rcv5-replaced-orders-pack-spoils-bucket` could not set up: the bucket did not list the new node's pack within 40 s. The cores were crowded, and the cause is unknown. One run went to its end, and held.
- By reading, a counter that is older than its log still vouches for that log's end.
- Not run: void snapshots with `--replaces`, a void pack alone between true ones, an edited list of signers, and the web verifier.
