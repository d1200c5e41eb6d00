# The scripts of earlier finds, on 0.6.0

A model that had not written the code played all 209 scripts of earlier finds. Each shows a bug of an earlier release, and ran in a network namespace of its own.
One found a regression, a panic in the SDK, which is fixed. None showed a lost write or a wrong answer.

**On dab14bad all 209 hold, in one run** of 799 s on twelve cores. Each timed or heavy script had two to twelve of them for itself.

| how | scripts |
|---|---|
| hold as they stand, but for a clear ledger | 191 |
| hold since the regression was fixed | 1 |
| hold after they were replaced | 17 |

Before that, 155 plain scripts ran side by side at 057d8cc4, on four cores that other tests shared for a part of the time, and again at 56d776e3 on seven.
Of the 54 that are timed or heavy, 53 had two to eight cores each, at 057d8cc4 or f651ba9a. Some of those on two cores still had a plain script beside them, and the disk was shared with other tests throughout.

Ledgers are now founded sealed, so the scripts' libraries, the driver of records and `ops-install-skips-founding` give `--clear`. No script covers a sealed ledger.

## The regression

`ops4-replaced-order-hides-void-writes` showed a panic in both of two runs at 057d8cc4. After an order that replaces another, a feed with a cursor from the replaced one asked an empty base for its certified size (`newestKept`).
The reader was not told what to undo. The unchanged script holds at f651ba9a and 56d776e3.

## Scripts that were replaced

Each replacement holds, and none changes its script's verdict. They were not run on the releases that had their bugs.

| script | what it did at first, and why | what changed in it |
|---|---|---|
| `disk4-dead-bucket-hides-returned-history`, `disk4-dropped-packs-lead-to-and-fro` | Not set up. All voters must drop a pack, and half of them now keep it. | Each bucket has `shared_for_tests`. |
| `disk4-quiet-members-feed-never-leaves-bucket`, `field4-proxy-404-reuploads-packs` | They need the same. No unchanged run got that far. | The same. |
| `lead4-slow-bucket-feed-grows-memory` | It needs the same, and was not run unchanged. | The same. Its feed also runs in the background, as in the repository's copy, since one that outlasts the load would leave the heap unmeasured. |
| `disk4-migrated-files-never-leave-disk` | Not set up. Nodes of 0.3.0 no longer link with this release. | The members accept this release, and not 0.4.0. After each restart only the nodes of the majority's release must be ready, as in the repository's copy. |
| `ops-old-release-starts-after-upgrade` | Not set up, for that reason. | n2 is upgraded with n1, and the writes use the new command. |
| `core4-lapsed-offer-taken`, `leads-two-minorities-move-time` | Not set up. `/readyz` of a node with a wrong clock adds the warning `clock-jump` to its `ok`. | They read only its first line. |
| `ops4-bad-export-tail-gives-no-plan` | Not set up. Signers must name a damaged source. | They give `--give-up` for the export. |
| `sdk-bulk-rerun-replaces-live-receipt` | Not set up. `--blank` no longer reaches a document with an unknown field. | That document's line says `"blank": true`. |
| `sdk-bulk-later-takes-number` | It held, but that rule refused the later document in two of three cases, so they tested nothing. | The later line says `"blank": true`, and is now refused for its number. |
| `sdk4-hung-profile-hangs-gateway-writes` | Not set up. While the profile's disk hangs, a read is now "not now", as the [manual](../../docs/sdk.md) says. | The read before the writes may get `session-unstored`, and `/readyz` 503. Both writes must still be saved. |
| `gate-proposal-list-bloats-gateway` | Not set up. Its proposals named releases that support version 4, and new ledgers run 6. | They name the version that this release supports. |
| `disk4-replacement-gives-up-its-bucket` | It showed its bug by mistake. The only line that it matched was "trouble is over" for the join, which a node logs 3 s late. | It waits for that line before the vote. |
| `audit4-since-stuck-on-change-in-lost-pack` | It held, but is known to go on too early when a short pack comes first. | It waits for the second full pack, as the repository's copy does. |
| `disk-power-cut-after-lost-history` | Not set up. It needs a state on disk that is older than a pack, and [the state is now saved with each pack](../bugs/storage/ops5-unnoticed-loss-ends-ledger.md). | It no longer demands that, or a kill within 9.5 s. **That is less strict,** so `TestAKillAfterAnAcceptedLossCostsNoRow` and `TestTheStateIsSavedAsSoonAsItsEntriesAreInAPack` stand in for it. |

## A second reading of the replacements

A model that wrote neither the product nor the scripts read all 17, and planted the bugs of two in 3ef574b5. The other verdicts rest on reading. None needs restoring.

| scripts | verdict |
|---|---|
| The five with `shared_for_tests` | As strict. Each still demands that the packs are dropped before its fault. The feed in the background only starts the measuring sooner. No script now plays these cases beside a voter that keeps its packs. |
| `disk4-migrated-files-never-leave-disk` | As strict for its bug: n1 still gets its bucket and the new release in one restart. Its first two steps demand less readiness, which its verdict never used. |
| `ops-old-release-starts-after-upgrade` | As strict. 0.3.0 must still exit on both folders, and n1 must then commit with one other voter. |
| `core4-lapsed-offer-taken`, `leads-two-minorities-move-time` | As strict. Only the wait for the start changed, and it now lets any warning pass. |
| `ops4-bad-export-tail-gives-no-plan` | As strict. Its bug shows at the plan, before the changed step. |
| `sdk-bulk-rerun-replaces-live-receipt`, `gate-proposal-list-bloats-gateway` | As strict. The rerun still meets the void bill, and the proposals have the same size and count. |
| `sdk-bulk-later-takes-number`, `audit4-since-stuck-on-change-in-lost-pack` | Stricter. Each now sets up a case that it could miss. |
| `sdk4-hung-profile-hangs-gateway-writes` | As strict for writes. With an `os.Stat` planted on their path it shows its bug: neither is answered in 25 s. It no longer demands a read, as the manual has changed. |
| `disk4-replacement-gives-up-its-bucket` | As strict. It skips only lines from before the vote. |
| `disk-power-cut-after-lost-history` | It still shows its bug, and so does `TestAKillAfter…`, but only once three safeguards are all out. |

Three things now save the state before that kill. They are [the first fix](../bugs/storage/power-cut-after-lost-history.md) with its timer of 10 s, the save with each pack, and the snapshot that a node stores past a loss (`join/shelve.go`). Each cell is one run.

| taken out | `TestAKillAfter…` | `TestTheStateIsSaved…` | the script |
|---|---|---|---|
| the first fix | passes | passes | holds |
| that, and the save with each pack | passes | fails | holds |
| that first fix, and the snapshot | passes | not run | holds |
| all three | fails, and the node mends for ever | not run | shows its bug, with all states at 0 |

So **neither test notices if only the first fix is undone,** since the bug then stays away. The save beyond a hole still matters in a rush, when packs cause no save, and these tests do not play that.
Two more tries showed nothing. Taking out the leader's snapshot points changed no result, and without pins no node became ready after the vote.

## Scripts that lacked cores

| script | runs |
|---|---|
| `disk4-quiet-members-feed-never-leaves-bucket` | Beside six other scripts its nodes did not start in 30 s. On four cores it saved 84 of the 100 records that it needs. On six it saved 217, and held. |
| `load4-returning-follower-swamps-leader` | On four cores it found the machine too busy. On eight it held, with a worst wait of 0.07 s. |
| `rec4-route-cut-strands-own-node`, a known issue | On two cores, and a ledger that was still sealed, a client gave up on its profile's disk. On four it made too few cuts. In a second run there, which was stopped, the start took 46 s, against 4 s on eight. That was not traced. On eight it held twice, over four cuts each, with a worst wait of 1.84 s. |
| `load4-lost-moment-strands-writes` | It needs twelve cores, so it ran only on dab14bad. It held narrowly, with a worst wait of 1.93 s and the cores 14% idle. |

The first round was broken off for want of cores, and the scripts that were running then were played again.
