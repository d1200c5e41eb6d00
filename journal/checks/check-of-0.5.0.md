# The last checks of 0.5.0

Models made these five independent tests of 19c52905. The check of the record was not repeated after the fixes that followed.

Of the 196 scripts of earlier finds, 186 held at 1b461d11, five at a time on eight cores. Seven could not set their case up. Three showed their bug: `lead4-old-enlistments-halt-ledger`, `rec4-route-cut-strands-own-node` and `audit4-since-stuck-on-change-in-lost-pack`. The last now exits 3 for another reason: its anchor is newer than the packs in its bucket.

## A record of the core, and three bugs of fences

A model that wrote none of the code tested commit 19c52905. No saved write left the ledger, and no history forked.

### What is promised

- Saved writes survive, once each and in one order. Receipts verify, and refusals stand.
- A client's writes on one document keep their order. An unanswered copy expires within 30 s.
- Reads are exact and fresh, sessions advance, and feeds and lists are whole.
- Nodes change only by votes, and only voters sign. An even set bears one clone or restored machine.
- Trade and dual control follow their rules. A minority's clocks do not move time.
- Writes commit within 2 s, and a writer key cannot hold off its revocation.

### The records

An earlier tester's driver and checker ran against unchanged processes, with two or three faults at once. Nodes were killed, paused, cut off, wiped, restored, damaged, cloned and replaced.
This tester added a seed, power cuts that drop unsynced data, hung and full disks, and one wrong clock at a time.

11 records, with 3 to 12 voters, hold 1,056,745 calls of the SDK, gateways and commands. They have 457,318 checks that a saved write survived, 363 elections and 59 changes of voters.
The checker caught all 40 faults that were planted in one record. Several tests shared eight cores, and the machine's load average was 29 to 112.

Every check of safety held. In the first two records the driver, written for 0.4.0, verified dossiers without a certification, and omitted `PossessionOnly`. Those checks held once the calls were corrected.

The bound of 2 s did not always hold. On busy cores, writes waited up to 2.95 s and reads 3.4 s, mostly after faults in a row. That resembles `faults-in-a-row` and `slow-links`, but was not repeated on idle cores.

### Finds

The records show none of these. Each showed at least twice, and its control held. The causes are from the code.

1. **`core8-fences-block-revocation`.** A writer key saves 30,000 records every 10 s, in fences that live for 58 s. Its revocation times out after 70 s, and the member's other key cannot transfer a bill.
   The table of fences overflows, and `forgottenOnSubject` then holds for the whole member, governance included.
2. **`core8-cancelled-writes-push-expiry`.** A client puts one record in a loop, with a deadline of 1 ms. Each stray adds 5 ms to its fences, so `Until` is 85 s ahead after about 50 s of that.
   Another client waited 19 s. The leader ignores fences past 60 s, so after it was paused, a put that had timed out overwrote the later, confirmed one on 8 of 8 records.
3. **`core8-fences-starve-second-client`.** A client puts one record 200 times a second, and gives up every tenth write. With no fault, each write of a second client of that profile on that record times out after 10 s.
   Its renewed expiry is rounded down, and never passes the fence.

### Leads with no time

- If most clocks step back over 30 s on an idle ledger, the leader should also ignore a fence.
- After a restart, `unseen` may not cover a stray that a slightly fast entry node has dated.
- Only reads of rows and histories regain a doubted session. Feeds and checkpoints may not.
- An auditor with one node waited 2.1 s for a read between regions, with cores 69% idle.
- No run had the peak load, a liar, buckets, recovery or an upgrade.

## Clients whose profiles are on failing disks

This is an independent test, by a model, of commit 19c52905. It found four bugs, and the worst deletes a member's only governance key.
**The run under load gave no verdict, and neither page was tried in a browser.** The session was interrupted several times, and ended after its deadline.

### What ran

The unchanged programs ran as separate processes on three cores. The load average was not recorded during the runs. Afterwards its 15-minute figure was 29.
A FUSE disk failed each call of a command in turn, once or from then on.

| run | count | result |
|---|---|---|
| Issues, dossiers and bulk issues, with ENOSPC and EIO | 430 | Each finished, at once or by its repeat, and its receipts verified. |
| `member key rotate` | 163 | One deleted the governance key. Many later ones met the limit on changes of keys, and showed nothing. |
| `gateway token add` | 90 | Some exit 2, and leave a token whose secret was never printed. |
| Commands that could replace a receipt, key or profile, with one EIO | 192 | Only `member key adopt` destroyed a file. |
| `verify --as` of a void receipt, with EIO | 61 | None called it valid. |
| Ten gateways with bills, offers, credits, dual control, SoftHSM, a feed and a succession, on 4 nodes under faults | 170 s | My checker crashed on a line of the feed's file that had no position, and the record was not kept. Nothing was checked. |

### Finds

Each script exits 1, and 0 with `--control`. The first also showed in two sweeps. The other three scripts ran once each way.

| name | severity | what happens | cause |
|---|---|---|---|
| `cli8-rotation-deletes-governance-key` | high, but rare | If one `stat` fails, `key rotate` or `key adopt` deletes the only governance key, and exits 0. `key adopt` can delete the writer key too. | `removeCopy` ignores that error, and takes the file for a copy of itself. |
| `cli8-attempt-forgotten-on-full-disk` | medium | On a full disk, a saved repeat with `--attempt` exits 2. Following its advice transfers a bill that has come back a second time. | `CreateOnce` writes before it looks. |
| `cli8-list-feed-refused-after-recovery` | low | After a recovery that lost nothing, `feed --json` to a file, with a cursor of 0.4.0, says to undo sound events. | Commit ac5bd5a2 dropped `r.settles = true`. |
| `cli8-read-only-session-goes-back` | low | On a read-only profile, a running gateway's stale read is older than a command's last answer. It is close to `unstored-session-goes-back`. | The doubt ends for good after one linearizable read. |

### Leads

- On a hung FUSE disk, 24 commands had not exited after 26 s. The harness is the likely cause, since a process cannot exit while a FUSE server holds its call. Their output was not kept, so the bound of commit 9c9981a2 is neither confirmed nor refuted.
- The line without a position was not seen. It may be the error that `feed --json` prints when it fails at its start.
- By the code, two first tokens that are added at once may both skip the wait for the log of writes.
- By the code, `gateway token --tokens` has no bound on a hung disk.
- Not tried: both pages, a program on the SDK, `key add` on a failing disk, and a bulk issue under dual control.

## The operator's tools of 0.5.0, tested in pairs

A model that wrote none of the code tested commit 19c52905, with ca586779 as 0.4.0. It found two minor bugs, and no lost write.

### Method

The unchanged programs ran as processes on three cores, at load averages of 46 to 97. A program on the SDK wrote records and bills, read them, fetched old receipts and followed a feed. A separate checker compared its record with an export.

### What held

**The upgrade.** A ledger of 0.4.0 had 300,000 bills, offers, waiting and cancelled instructions, three buckets and a recovery. It went to version 5 under load, and passed its audits. A program on the old SDK ran throughout. Two runs kept all 129,438 writes, and from the upgrade on none took over 0.7 s. In the first run the nodes fetched their packs back as `bucket-shared`, which failed that run. The second gave each SeaweedFS bucket an owner by an ACL, and passed.

**Pairs of interrupted tasks.** Three runs did 38 pairs of upgrade, backup, restore, audit, new buckets, accepted losses, recovery, replaced nodes and lost states. All 73312 writes were kept, and plans from the manual's backups reached the full size. Not every pair was drawn. Three earlier runs stopped unchecked, and are not counted: the script awaited readiness while it kept a bucket failing.

**Audits.** In 98 pairs of sources under `--resume`, and 50 audits beside an export, no true ledger was called invalid. A bucket that failed half way with 403, 404 or 503 gave no verdict.

### Finds

Each has repeated, and its control passes.

- `op8-audit-claims-lost-range`: past an accepted loss, `audit BUCKET --since` says that its source holds the lost entries, which it lacks.
- `op8-feed-past-loss-never-agrees`: after an accepted loss and one new disk, nodes answer a member's feed differently. With one of three voters down, a checked feed stalls. It shows on new ledgers too.

### Earlier leads

| lead | result |
|---|---|
| B12 | It shows with a patched liar, as documented. Five of five saved writes were "not now" at a timeout of 200 ms, and none at 5 s. Late and reordered writes were not tried. |
| B15 | It shows, as documented. A clone and a retired node that had missed the change forked the ledger, while `status` claimed protection. |
| C13 | It is refuted at the sizes tried. With 512 MB of rows blanked, the follower took 768 MB and fetched a snapshot. Nodes recovered from an export of three million bills took 1.1 GB. |
| F7 | It shows, and is the second find. |
| G5 | It did not show in one run. A joiner fetched history right after its snapshot, but the standstill lasted only seconds. |
| G7 | It shows in 1 of 12 rounds, and is the documented limit. The survivor had 11,519 entries, and two lost disks had 11,524. |

### Leads with no time

- A bucket that answers a read with 416, or with 200 and an error page, makes `audit` exit 1 for a damaged pack.
- One plan from backups reached the full size, but listed a loss for a bucket. The cause is unknown.
- After a loss, a bucket got a new short pack about every 2 s.
- Gateways, observers, power cuts and full disks were not tried.

## An independent test of the latest fixes to recoveries and buckets

A model tested commit 19c52905, with unchanged programs as separate processes, and SeaweedFS for buckets. It had six cores of a shared machine, whose load average was 31 to 58.

### Method

The tester read all eleven changes, and ran a case for each.

| changes | what was run |
|---|---|
| 1bcf886f, 43a7b7b1, 9162d18d, a3608e99 | Recoveries past accepted losses, from buckets, disks and an earlier base |
| 869be707 | One plan from three disks, each with another bad bundle |
| 3dd07fc5 | A running feed across a recovery and a replaced order. Forks, pipes and the wait for missing history were only read. |
| 22be2871, 1ff42c5c | Three orders that replace one another, with sets of one number. Different numbers were only read. |
| a4b7d696 | Commands with slow programs for keys. A node with a hung one was not run. |
| 4456177d | Two private servers of one name |
| 6411fbb6 | A replaced disk that is put back |

### What held

- Nine recoveries followed random losses, and loads in which nodes were killed or paused. No other kept entries were missing. All 305 sampled receipts verified, and the new nodes gave the same entries for them.
  Three of those six runs ended after their first recovery, since the script could not set up a second loss. The buckets' short packs probably mended it.
- A client got 13,377 receipts during eight kills and pauses, and 100 more after a recovery from three damaged disks. A running feed gave each of those positions once and in order. It was refused once that order was replaced.
- All nine verdicts for three receipts under three orders were right.

### Finds

Each showed in two runs of two, and its control passed. The causes come from reading the code.

1. **`rcv8-lost-pack-strands-earlier-packs`.** The members accept the loss of the second full pack, and later recover. The first pack is sound in four buckets, but no new node takes it, so 262,144 more entries have no receipts.
   That is so even if a sound disk is pooled, and the plan then lists no loss. Nodes read an outline only for a segment that has short or void packs. A base carries a hole's hash only if the disk has the bundle before it.
2. **`rcv8-replaced-orders-tail-spoils-bucket`.** A bucket has a tail from under a replaced order. A later plan from that bucket and a sound disk fails with "the history has forked". The planner counts the tail though its certificate does not verify.
3. **`rcv8-vouch-takes-replaced-disk`.** `vouch --for disk` takes a node's former disk, if the node has not been restarted on its new one. With that false statement a saved write was lost.
4. **`rcv8-one-refusal-shares-account-for-good`.** One answer of 403 makes two private servers count as one account, also after a restart. The node saves a refusal as if it had found the other node's object.

`audit` and `recover plan` fail if a `credential_process` takes 6 s. They also did before a4b7d696, and the manual names the limit, so this is not counted as a find.

### Leads not tried

- Whether an export mends the first find.
- Whether a pooled disk of another fork can give wrong hashes, so that a base leaves out sound history.
- A snapshot whose first certificate lies over 4,096 entries later gets no tail.
- Damaged tails and outlines, and the verifier's page.

## A test of four changes to the path of a write

A model that wrote none of the code tested commit 19c52905, with real nodes on four cores of a shared machine. The load average was 27 to 93.
It read f438412f, 9f83f2fc, 33224db1 and 672f7a2e. It found one bug, and saw no lost write or wrong answer.

### Find

`path8-restart-in-replay-is-no-guide` breaks the promise of detours and the 2 s bound. A node is killed and restarted while it rebuilds a lost state.
Its state is then no longer empty, so `guideWhileRebuilding` takes the start for a plain one, and the port stays closed for the rest of the replay.
With 2,000,000 small records, a client that reached only that node waited 2.6, 2.5 and 3.1 s. In three runs without the kill it waited 0.5 to 0.6 s.

### What held

- **f438412f.** Twelve voters had lines of 100 Mbit/s. In six floods by one member, with records of 100 to 20,000 bytes, another member waited at most 1.05 s.
  In three of them the leader was killed or paused, which cost one term each. Five voters that came back 10 MB behind cost at most 0.45 s, and no election.
- **9f83f2fc.** Detours served during an unbroken replay. They also served when a snapshot replaced the state, with or without a kill.
- **672f7a2e, the client's half.** The leader of four voters was paused, killed or told to give way 12 times. Six clients, four of them with one node each, saved all 43,199 writes. The worst wait was 1.34 s.
  A checker found unique positions, versions in order on each key, and an order that agrees with real time. Ten of the 300 keys were read back, with the right versions.
- **33224db1.** Three voters were 180 to 190 ms apart. A backlog drained beside one, three and six floods of large records, with no pause over 1.6 s. Whether the log reached its 12 MiB was not measured.

### Seen once, and not counted as finds

- Beside six floods, that backlog slowed to about 400 writes/s, a quiet member waited 2.6 s, and the floods' writes 10 s. A build without `TakesOld` gave about 900 writes/s, 0.7 s and 2.2 s.
  Each ran once, with the load average near 90, so the cause is not shown. It is worth repeating on a quiet machine.
- With eleven members flooding lines of 100 Mbit/s, the twelfth waited 2.4 s with no fault, and 2.9 s across a leader's kill. This is near `full-link` and `large-writes-fill-near-lines`.
- When the leader was killed while five voters were catching up on those lines, writes waited 3.1 s. The majority needed one of them, which the documents admit as an exception.

### Not tried

- Lead D8.
- The voters' half of 672f7a2e, which needs a lying node.
- Slow disks, and a near route that grows long, under the new window of short links.
- A restart during the repair of a damaged state. The test removed the state.
