# The journal

The journal records why Tidewater is built as it is. Each decision has the problem, the options that were tried with their numbers, and the
wrong guesses. A page describes the code of its time, and this index says where a later decision has replaced it. For today's product, read
[the manual](../README.md#documentation), and begin with the [architecture](../docs/architecture.md).

| folder | holds |
|---|---|
| `decisions/` | One design decision in each file. They are listed below, by subsystem. |
| `bugs/SUBSYSTEM/` | One bug in each file, with its cause and its fix. They have [an index of their own](bugs/README.md). |
| `checks/` | [Reviews, and checks of the promises](#checks), with every run. |
| `measurements/` | [The runs behind the manual's figures](#measurements). |

A new page needs a line here or in the index of bugs. `go test ./internal/lab/doctest` checks that, and every link.

## Consensus

| page | what it decided |
|---|---|
| [The consensus core](decisions/consensus.md) | We wrote our own Raft, because a follower's acknowledgement is its signature, and that changes the commit rule, the log and the change of voters. |
| [Beside CCF and Fabric](decisions/beside-ccf-and-fabric.md) | How the design differs from those two systems, and when to choose one of them. |
| [Marks and proved elections](decisions/marks.md) | A voter never gives up the last checkpoint that it may have signed, and each leader proves that its log covers a majority's, so one liar cannot fork an even set. |
| [The election entry](decisions/election-entries.md) | That proof is an entry of a new kind, in one unit with the term's first root entry, and a change that gives up the protection must say so. |
| [Elections on long links](decisions/elections.md) | Candidates are ranked, and the worse ones hold back, so that a bare majority does not split its vote. The next page replaced some of these rules. |
| [The worst wait when a leader fails](decisions/failover.md) | Followers give up a silent leader after about 300 ms and a killed one at once, and candidates rank by how near they are to the lost leader. |
| [Previews](decisions/previews.md) | A distant client gathered signatures from the voters beside it, to get its receipt in one round trip. **Replaced** by certificates at every node. |
| [Certificates at every node](decisions/certificates-everywhere.md) | Each node assembles certificates itself, from its neighbours' signatures and those that the leader passes on. |
| [Relays](decisions/relays.md) | The leader sends one copy of its entries to each far region, where a voter passes it on, and each follower keeps its own stream. |
| [A joiner is fed by a neighbour](decisions/neighbours.md) | The leader names a voter in a joiner's region, and the joiner asks that voter for committed entries. |
| [Recovery orders](decisions/recovery-orders.md) | After a lost majority the members sign a second genesis for new nodes. Nobody believes one for its signatures alone. |
| [Committed entries outrank any tail](decisions/committed-entries-outrank-tails.md) | One predicate judges a recovery's base against every pooled log. |
| [What a recovering node costs](decisions/recovering-nodes.md) | After an outage the leader first feeds only the majority that commit needs. Its skipping of certified signatures [was undone](bugs/consensus/majority-commits-unsigned-write.md). |
| [Clocks that jump](decisions/ledger-time.md) | A node checks its wall clock against the monotonic one, and a leader waits before ledger time crosses a gap of over a day. |
| [The voters' clocks go in the log](decisions/voters-clocks.md) | Dates follow the voters' signed clocks, ledger time is held after a jump, and a deadline needs the signer's clock too. |
| [The members' clocks](decisions/members-clocks.md) | Each voter holds its clock to those of the members that it hears, so wrong clocks on most voters do not carry ledger time ahead. |

## Links

| page | what it decided |
|---|---|
| [Linking up when the processor is short](decisions/peer-links.md) | TLS handshakes take turns for the processor, and there is no back-off and no limit on open dials. |
| [Links that stand loss and distance](decisions/lossy-links.md) | A long link spreads its frames with parity over many TCP connections under one rate limit, and does not use UDP. |
| [Links that are too narrow](decisions/narrow-links.md) | The leader takes only the writes that its links to the best majority can carry, and gives up the lead if its own line is bad. |
| [Datagrams, and a pacer that classifies nothing](decisions/datagrams.md) | Long links now send sealed UDP where it passes, cut their rate only while that helps, and tell clients to stay when the path is full. |
| [The wait between regions](decisions/between-regions.md) | A link sends no parity while its path loses nothing, and links do not use BBR. |
| [Hops between regions](decisions/hops-between-regions.md) | The leader feeds its neighbours itself while its uplink has room, and leaves a relay whose machine is starved. |
| [Compression between regions](decisions/compression-between-regions.md) | A long link compresses what is waiting, in segments that stand alone. |

## Load and speed

| page | what it decided |
|---|---|
| [Entry nodes](decisions/entry-nodes.md) | Any node takes writes, forwards them to the leader within a fixed window, and builds the receipts from its own tree. |
| [Admission](decisions/admission.md) | The leader holds a member back by how many of its writes are taken and not yet applied, and not by how long commits take. |
| [Draining a backlog](decisions/backlog.md) | Five attempts on the 2 s bound after an outage enlarged the sockets' buffers, took work off the leader's ordered goroutine, and served the oldest writes first. Entry nodes and credit have since moved the backlog to the client. |
| [Draining a backlog between regions](decisions/drain.md) | A far follower's window opens as its link warms, and a far node answers from excerpts while it trails. The 2 s bound is still missed at the peak. |
| [An outage's backlog at the peak](decisions/backlog-at-the-peak.md) | Chains that fail go again as chains, and an old request becomes new when a new one follows it. On one machine the whole backlog still misses the bound, and so can new writes at 100 Mbit/s. |
| [One copy of a backlog for each region](decisions/one-copy-of-a-backlog.md) | A far region got a backlog two or three times over one pipe. With one copy, new writes at 100 Mbit/s wait 2.3 to 2.8 s, which still misses the bound. |
| [5,000 connections](decisions/connections.md) | A few epoll readers of our own serve all clients under `crypto/tls`, in place of a goroutine for each connection. |
| [Reading on a beat](decisions/beat.md) | Under load, packets wake nobody. One goroutine reads all sockets every 400 µs, and judges what it has read. |
| [Old writes and overload](decisions/old-writes.md) | A client marks its backlog as old, and nodes give that only the room that new writes leave. Each of the seven limits on a write has a promise that needs it. |
| [Memory under a cap](decisions/memory-under-a-cap.md) | A node counts what all connections hold together, and closes those of the party that holds most. |
| [Checking signatures](decisions/signatures.md) | Each key gets a table of multiples, so a check is fast and still gives exactly the standard library's answer. The cost of a write later changed its arithmetic. |
| [Where a write's wait goes](decisions/latency.md) | A node runs on a few threads and a small heap, since waking threads and collecting garbage caused most of the tail. The next two pages go further. |
| [One commit round](decisions/round.md) | The log and the counter are written directly, and near followers that commit does not need get entries later, as spares. |
| [A busy node is not a far one](decisions/busy-nodes.md) | Queues do not count as distance, and in a surge near followers pass the leader's entries on. |
| [Twelve voters, stage by stage](decisions/twelve-voters.md) | Rounds are 2 ms apart under load, and more followers are fed at once, since the tail came from housekeeping. |
| [The peak, a third time](decisions/the-peak.md) | A round ends with a beat, and followers see it early only if it is much work. It accounts for the missed goals part by part, also between regions. |
| [Following the load](decisions/following-the-load.md) | Rounds grow to 5 ms and windows with the rate, and only a member that has filed an instruction pays for the look-up. |
| [The leader's turn](decisions/the-leaders-turn.md) | Rounds are 3 ms at the peak. The ordered goroutine never waits for the desk, and requests share packets. A split and a higher priority lost. |
| [The long tail](decisions/the-long-tail.md) | One uninterruptible clearing of memory held up the collector, and so the node. |
| [A full leader](decisions/a-full-leader.md) | The leader's workers leave threads for the ordered goroutine. Clients are not steered away from it, and every limit on a write's way stays. |
| [Wake-ups](decisions/wake-ups.md) | A goroutine that sleeps in the kernel keeps Go's monitor thread slow. It **replaced** the timer slack, which had delayed every hand-off between goroutines. |
| [A leader's failure with twelve voters](decisions/failover-of-twelve.md) | Chains of requests survive an election, and a voter that lags catches up during one. |
| [Who leads, in one function](decisions/placement.md) | One pure function has every ground for giving up the lead, and two rules that no test needed are gone. |
| [One write, traced](decisions/round-traced.md) | A write passes between fewer goroutines, about two root entries are in flight, and the heap has a fixed size. |
| [The cost of a write](decisions/cost-of-a-write.md) | Signatures use CIRCL's arithmetic and wider tables, the digest reuses one AES stream, and the rules of bills run ahead on other cores. |
| [Sketches](decisions/sketches.md) | All rules of trade run ahead on any core, with blanks for the position, and the ordered goroutine only checks and places the result. |

## Storage

| page | what it decided |
|---|---|
| [The ledger on disk](decisions/ledger-on-disk.md) | Entries are synced to a small log that is reused, and copied to an archive once committed. Packs **replaced** the archive's files. |
| [Packs](decisions/packs.md) | The archive is made of files that never change and are named by their range and hash, so putting a copy back can destroy nothing. |
| [A bucket for old history](decisions/bucket.md) | Dropping a pack moves a node's copy to its own bucket. Its rule on when to drop has been replaced by the next. |
| [Half of the voters keep the history on their disks](decisions/keepers.md) | All buckets can fail together, so nodes no longer guess whose they are, and take packs back if keepers are too few. |
| [An audit from packs](decisions/audit-from-packs.md) | Packs prove themselves and their lineage, a snapshot in the bucket lets an audit begin at a date, and what bounds its speed. |
| [Fewer bytes](decisions/fewer-bytes.md) | Snappy on all but the signatures, hashes and times, and no stored hash that a reader can compute: 219 bytes for a lone write and 48 in a batch. |
| [Damage and disks](decisions/damage-and-disks.md) | A node patches a gap in its log before consensus starts, and checks after each sync that the log still has its name. Packs **replaced** its probes of the archive, and labels its way of telling a late volume. |
| [Joining and repair](decisions/joining.md) | History moves in stretches that each carry a proof, so joining, repair and the scrub are one piece of code. |
| [Copies of the history](decisions/copies-of-the-history.md) | Each node says what it lacks, anyone can count the copies, and a node is not ready until it holds the history. |
| [The state digest](decisions/state-digest.md) | The digest of all rows is LtHash16 at its published size, with each row's hash expanded by AES. From version 4 of `apply` it holds only older rows. |
| [Less for each write](decisions/less-for-each-write.md) | A benchmark of a follower's whole path, and what each attempt on its cost gained. |
| [The cost of a row](decisions/cost-of-a-row.md) | The rules note a write's members for the feeds, cached rows change in place, and young runs are cheaper to write. A row costs half as much. |
| [The budget of a write](decisions/budget-of-a-write.md) | What a write costs each node, part by part. Index rows are made at the flush, and the hashes are made several at a time. |
| [Stores in step, and work in order](decisions/in-step-and-in-order.md) | At the top rate all stores merged at once. What the leader still does in order, and how that is measured as CPU time. |
| [Background work and the slowest writes](decisions/background-and-the-tail.md) | Merges and the removal of files are about an eighth of the p99. Nodes now merge out of step, and remove files slowly. |
| [A cheaper digest](decisions/a-cheaper-digest.md) | Version 4 adds up 1,024 bytes of BLAKE3 for each row. It stays exact at every root entry, and the switch hashes no row again. |
| [The overlay](decisions/state-overlay.md) | Writes are applied in memory, ahead of the store, with a chain of changes for each row. The batch path **replaced** those chains. |
| [The batch path](decisions/batch-path.md) | Uncommitted rows live in one log of versions, in memory that is reused, so a write makes almost no garbage. |
| [The state store](decisions/state-store.md) | The state was in Pebble, behind a cache that also knew which rows do not exist. **Replaced** by the store of sorted runs. |
| [A store of sorted runs](decisions/store-of-runs.md) | We wrote our own store of files that never change, since Pebble could not hold the peak on a large ledger. |
| [The new store behind the state](decisions/store-behind-the-state.md) | A plain cache shares one budget with the store's filters, and the migration from Pebble is an import that is checked by the digest. |
| [A join at the speed of the link](decisions/join-at-link-speed.md) | History travels as packs store it and is written once, and sources speed up while their packets meet no queue. |
| [What grows with age](decisions/growth.md) | The costs that grew with ten years' packs and tables, and what bounds each of them now. |
| [A start with ten years of files](decisions/a-start-with-ten-years-of-files.md) | Why the state and the ledger open side by side, and what a start still spends its second on. |
| [An audit that keeps its rate](decisions/an-audit-that-keeps-its-rate.md) | Merges on several cores, a base that is rewritten less often, and what a small memory still costs. |
| [The slowest requests on a large ledger](decisions/large-ledger.md) | The row cache grows without stalling writes, and a restart puts off its background work. What concerns Pebble went with it. |

## Disks

| page | what it decided |
|---|---|
| [Whose disk, and which process](decisions/whose-disk.md) | Each counter numbers its starts from a random point, so a peer's disk never passes for a node's own, and a node's address decides between it and a running copy. The next page **replaced** its use of file times. |
| [A counter that old releases cannot open](decisions/a-counter-that-old-releases-cannot-open.md) | The counter's file becomes a folder of the same name, so an earlier release stops before it can vote or sign. |
| [Labels](decisions/labels.md) | Each part of a data folder names its ledger, node and part, and a node waits for a missing or old volume until it appears or the operator vouches. |
| [Health that tells the truth](decisions/health.md) | A node judges its health by how long its real syncs and commits have waited, and one list of causes feeds every report. |

## Upgrades

| page | what it decided |
|---|---|
| [A floor for old releases](decisions/a-floor-for-old-releases.md) | Stored data of every release opens for ever, but 0.4.0 runs only beside 0.3.0, and no node goes back. |
| [One table of features](decisions/feature-table.md) | Code asks for a feature by name, one table knows its first version, and each released version has digests and a stored ledger. |

## Client

| page | what it decided |
|---|---|
| [The client protocol](decisions/client-protocol.md) | Clients speak our own frames over TLS, and not gRPC or HTTP/2. Other languages use the gateway. |
| [Dead paths](decisions/dead-paths.md) | A silent connection, dial or lookup gets a rival at once, and the first to answer is taken. |
| [Detours](decisions/detours.md) | A node that cannot serve a client carries its TLS connection to a node that can. |
| [How a client finds the leader](decisions/client-failover.md) | A client keeps a standing call at every node to hear of a new leader, and times its connections, not its calls. Since entry nodes it need not write to the leader. |
| [The client's side of the write path](decisions/client.md) | A client keeps its backlog to itself, lets new writes pass it, and leaves a stuck node only for one that has answered a read. |
| [When a client goes back to a node](decisions/going-back.md) | A node that has been away must confirm a read as soon as the node in use, since it names a leader long before it has caught up. |
| [The drain after a cold start](decisions/cold-start.md) | Three windows and an empty cache held it back, and not the voters' capacity. It takes 1.3 to 1.8 s, and longer on starved machines. |
| [The drain on a large ledger](decisions/drain-on-a-large-ledger.md) | Every voter waited for random reads. A start now reads the live rows in order, and 70 million entries drain in 1.7 to 2.1 s. |
| [A refusal in one round trip](decisions/second-opinion.md) | A second node confirms a refusal from its own state, and not through the leader. |
| [Credit](decisions/credit.md) | An entry node gives its client credit as it forwards writes, which replaced the client's guesses at a window. |
| [What a write costs its client](decisions/client-cost.md) | The calling goroutine signs and writes to the socket itself, since waking a thread costs as much as a signature. |
| [Guards](decisions/guards.md) | A client numbers its requests, and a later write leaves its number in a row, which stops that client's late copies and nobody else's. |
| [The outbox](decisions/outbox.md) | The SDK's write path is a pure package. It sends three requests in each wait, and gives old writes a lane of their own. |
| [Keys in an HSM](decisions/keys-in-an-hsm.md) | A child program loads the vendor's module, and is replaced after any failure. Two requests may wait for the key, and the other writes gather meanwhile. |
| [An offline governance key](decisions/offline-governance-key.md) | Any write of governance can travel as a file, and the signer reads only what follows from the bytes that it signs. |
| [Reads that share a call](decisions/shared-gets.md) | Concurrent Gets of one client travel as one, which won back what the second node of a checked read had cost. |
| [Requests that follow others](decisions/following.md) | The leader keeps a client's requests on one key in order, so a write no longer waits for the result of the one before. That wait had been the p99 between regions. |
| [Repeating a write](decisions/repeating-a-write.md) | A command pins whatever it has filled in from the state, so its repeat is the same write and is saved once. |
| [Typed results](decisions/typed-results.md) | A failure's kind is a field and never its text, and a client says in a Hello call that it sets fences. |
| [Checked reads](decisions/checked-reads.md) | A client trusts its own member's nodes, and takes an unproved answer from any other only if a second member's node agrees. |

## Trade

| page | what it decided |
|---|---|
| [The rules of trade](decisions/trade-rules.md) | A document's row holds the positions of its events, so most writes touch one row, and a denial is final only if no later state could lift it. |
| [Version 2 of the trade rules](decisions/trade-version-2.md) | One code serves both versions and asks which is in force at each difference, and a leaver's documents pass to a successor. |
| [Who gets a bill](decisions/title-and-limits.md) | A document names a member by a DCSA identifying code, and never by a firm's name. The next page **replaced** its default of bearer and its rules for folders. |
| [Only what the carrier plainly gave](decisions/plainly-given.md) | Only a whole DCSA transport document gives its own number and title, and any other file needs flags or a manifest. |
| [Dual control](decisions/dual-control.md) | One key files a write on the ledger, and a second key signs that same write, so there is no new kind of signature and no state in the gateway. |
| [Sealed bills and credits](decisions/sealing.md) | Each document has its own key, voters compare tokens, and the client seals and opens at its edge. |
| [A write skims the feed for a sealed number](decisions/skimming-the-feed.md) | It reads newest first and in memory, so it does not wait for the book. What still stops 1.2 times the clear p99. |
| [A lookout for sealed numbers](decisions/the-lookout.md) | A client opens what is granted to its member before a write names it, and picks old entries in one call. The limit of a sealed call, and runs between regions. |
| [Sealing on the web](decisions/sealing-on-the-web.md) | The page opens tokens as it reads them, and an approver is told that a note is a grant. |
| [One table of events](decisions/table-of-events.md) | A row holds all that the code knows of an event, and an incomplete row leaves its op unknown. |
| [Reimbursement, replacement and return](decisions/cargo-and-its-payments.md) | Honoured bills stay locked for the issuer, payments follow a cargo to new numbers, and older events keep their ops. |
| [Offers and paper](decisions/offers.md) | An offer lapses by ledger time with no entry, consent to end it is an event of its own, and a switch to paper has its own op. |
| [A console that can act](decisions/console-writes.md) | The gateway runs the real rules on a copy of the rows, for both the preview and the steps on offer. The browser stores each write until its end is seen. |
| [A screen says only what is so](decisions/screens-say-what-is-so.md) | Only a press on the screen that shows a write's end forgets it. Only good title is green, and silence is never shown as a fact. |
| [One file that travels](decisions/dossiers.md) | A dossier's events are chained by the bill's versions, and its certification is compared with the document's commitment, and not only with its number. |
| [A credit is held to its MT700](decisions/credit-messages.md) | The client reads a credit's terms from its MT700 or MT707, and refuses others, unless an earlier release has saved that very write. |
| [A presentation of several files](decisions/several-files.md) | The write commits to a sorted list of its files' commitments, which the receipt's salt holds, so no rule changes. |

## Governance

| page | what it decided |
|---|---|
| [One roster, one check](decisions/governance.md) | Every vote is made on a copy of the roster, and one check of the result refuses whatever would hand control to one member. |
| [Version 2 of the rules of governance](decisions/governance-version-2.md) | No platform key or release is dropped while a change of voters is pending, and the guard judges the roster that a vote leads to. |

## Audit

| page | what it decided |
|---|---|
| [Receipts and anchors](decisions/receipts.md) | One range proof serves all the writes of a request, and a certificate with any bad signature is refused whole. |
| [Long lineages](decisions/long-lineages.md) | A receipt holds its whole lineage while that fits, and after that only the last 256 links, with an anchor for the rest. |
| [A second verifier](decisions/second-verifier.md) | The TypeScript verifier was written from the manual alone, and tests hold it to the same verdicts as the Go one. |
| [Naming the entry that was tampered with](decisions/audit.md) | An audit checks the export's hashes from the certified root downward before it replays, so it can name the exact position. |
| [An export with a gap](decisions/gaps-in-an-export.md) | An export keeps the hashes that span a lost range, and past it the audit checks only what needs no state. The next page adds to that. |
| [A gap needs the members' votes](decisions/gaps-need-votes.md) | The audit recounts the votes that accepted a loss, so the nodes cannot hide a broken rule behind a false one. |

## Back office

| page | what it decided |
|---|---|
| [The gateway](decisions/gateway.md) | A gateway keeps no state, so every write must name its version or reference, and can be retried through any other. |
| [Quick tests](decisions/quick-tests.md) | A plain `go test` leaves most tests on real nodes, and nine tenths of the seeds, to CI. |
| [One meaning for each word, and smaller types](decisions/words-and-types.md) | The meaning that users see keeps a word. Jobs of `Client` and `Core` get types with narrow interfaces. |
| [Errands, and the client's parts](decisions/the-clients-parts.md) | A call derives a client that says what its steps are for, and no context does. Connections and checked reads have packages of their own. |
| [The other interfaces, timed](decisions/other-interfaces.md) | Every interface beside 0.3.0. The feed was the worst, and now reads ahead of its handler. Then the commands' start, reads, an idle node, and votes beside a silent node. |
| [A bulk issue's receipts](decisions/receipts-in-rounds.md) | A folder takes one change at a time, so a round of files is synced apart and linked into place. |
| [Sealed by default](decisions/sealed-by-default.md) | The charter says that no document is clear, and each member still makes its own keys. |
| [An image and a chart](decisions/image-and-chart.md) | The image has no shell, so the chart has a mode that gives the same volumes to one. |
| [The feed's cursor](decisions/feed.md) | A cursor names its ledger, and moves only on evidence that the events were handled. |
| [The book, search, and the states in a feed](decisions/the-book.md) | The client follows each document with the rules, and keeps the result in one SQLite file with checksums, whose blocks a search scans. |
| [Staff sign-in, and alerts for an operator](decisions/staff-sign-in.md) | A provider's token becomes a named token. A mark on the ledger keeps a filer from approving at any gateway. The gateway reports the margin and awaited votes. |
| [Locks and replacements](decisions/files-of-other-people.md) | One package locks and replaces the files of members and auditors, and works on shares that have no modes or cannot sync a folder. |

## Lab

| page | what it decided |
|---|---|
| [The simulator](decisions/simulator.md) | The simulator runs the production replica, ledger, rules and signatures from one seed, and not a model of them. |
| [The local network](decisions/local-network.md) | `up`, the demo and the tests on real processes share one library, which founds a ledger by the steps that real members take. |
| [Real packets on one machine](decisions/regions.md) | Regions are network namespaces joined by a router in the driver, since TCP proxies hid distance and loss. |
| [The load generator](decisions/bench.md) | The benchmark offers only valid writes in an open loop, so any denial is a wrong answer, and its own lateness counts in each wait. |
| [A manual that is run](decisions/tested-manual.md) | A test runs the manual's own shell blocks, and checks that its commands, flags and links exist. |
| [Jobs of CI](decisions/ci-jobs.md) | Each job gets cores of its own and runs whatever the others do, and each known late write has a ceiling. |
| [CI on a slow host](decisions/ci-on-a-slow-host.md) | Timed jobs run before any bulk work and keep their limits, and no library is compiled twice for releases. |
| [A queue excuses no slow way](decisions/the-bare-way.md) | how a client, a leader and a link tell a delay that creeps from a queue |
| [A leader is judged by its answers](decisions/judged-by-answers.md) | one rule for delay of any shape, the five that it replaces, and why the death watch stays |
| [One progress timer](decisions/one-progress-timer.md) | why it did not replace the rules that judge a leader |

## Checks

| page | what it holds |
|---|---|
| [Checking the promises from outside](checks/faults.md) | How the fault suite judges a run, and its runs from the first to the new write path. |
| [The last check of 0.2.0](checks/final-check.md) | Every run of a check of all promises before the last work on speed. |
| [The check after the speed work](checks/check-after-speed.md) | Every run of the same check on the code that became 0.2.0. |
| [The check of 0.2.0, in sum](checks/check-of-0.2.0.md) | What that check found, in one page. |
| [The last check of 0.3.0](checks/check-of-0.3.0.md) | Every run of the check of that release. |
| [An independent record of 0.4.0](checks/check-of-0.4.0.md) | The promises, and every run in which clients' calls were recorded and judged while nodes failed. |
| [The last checks of 0.5.0](checks/check-of-0.5.0.md) | Five independent tests, and a run of every earlier script. |
| [The last check of 0.6.0](checks/check-of-0.6.0.md) | Four records of sealed and clear ledgers under power cuts, and every scenario once. No loss or wrong answer; four scenarios past 2 s. |
| [A record of version 6](checks/record-of-version-6.md) | Nine runs with upgrades, writes that were given up, wrong clocks and full profiles, judged by a model that did not write the code. |
| [A second record of 0.4.0](checks/record-after-the-outbox.md) | The same check after the work on speed, with the order of writes, detours and changes of members. |
| [A third record of 0.4.0](checks/record-with-datagrams.md) | The same check with 12 voters, datagrams, enlistments, offers, approvals and older clients. |
| [The last record of 0.4.0](checks/record-of-0.4.0.md) | The same check on the final code, with fences, relays, a rush and an upgrade. |
| [A first reading](checks/a-first-reading.md) | What a model that was new to the project understood of a write's path, where it was wrong, and what was hard to find for three small changes. |
| [The new storage, tested by an operator](checks/storage-tested.md) | Attempts to break packs, labels and `node vouch` on real processes, and the two halts that they found. |
| [Checked reads, tried with a lying node](checks/checked-reads-tested.md) | What a patched node and a forging leader could still make a member believe, and how long honest reads wait between regions. |
| [Detours and dead paths, tested from outside](checks/detours-tested.md) | When handshakes feed on slowness, and whether a detour keeps to its limits. |
| [A review with fresh eyes](checks/review.md) | A reading of the code for losses, wrong answers, crashes and stalls. |
| [Marks and proved elections, reviewed](checks/elections-reviewed.md) | The code against its model, attempts to fork real networks, and twelve faults that were found. |
| [A drill of recovery and of buckets](checks/recovery-and-buckets-drilled.md) | Both runbooks followed on real processes, with mistakes and faults, and four bugs that were found. |
| [Keys in an HSM, dual control, offers and dossiers, tested from outside](checks/controls-offers-and-dossiers-tested.md) | Attempts to get round each, a record of a gateway's callers under faults, and bugs planted for the races of rivals. |
| [Faster storage, the bucket's runbook and the console, tested from outside](checks/faster-storage-and-console-tested.md) | Rows, lists and feeds compared after kills and on other processors, what misled in the runbook, and two bugs of the console. |
| [Proved conflicts, the order of writes and the sleeping goroutine, reviewed](checks/refusals-and-order-reviewed.md) | Four bugs of the client, and what an idle node costs. |
| [Fault tests that had become easier](checks/loosened-tests.md) | A review of eight changes to tests between 0.1.0 and 0.2.0, and what was restored. |
| [Changes to the fault tests since 0.2.0](checks/fault-tests-reviewed.md) | A verdict on whether each later change left its test as strict. |
| [The fault tests of 0.4.0](checks/fault-tests-of-0.4.0.md) | Whether each changed test is as strict, those that were restored, and the test that replaces each old script. |
| [The release 0.4.0, checked from outside](checks/release-0.4.0.md) | The scripts of 107 earlier bugs, an upgrade of 12 voters under load, what each earlier release stored, and the README's commands. |
| [Datagrams, and the changes to consensus, tested](checks/datagrams-and-consensus-tested.md) | Firewalls, translators and small MTUs on real processes, an upgrade under load, and the new entry in every reader. |
| [A soak on separate machines](checks/soak.md) | Half an hour at the peak between regions, with power cuts, partitions and changes of nodes. |
| [Where the manual disagreed with itself](checks/manual-disagreements.md) | Seventeen pairs of claims, and which of each stands. |
| [Where a log or an archive is let go](checks/what-the-ledger-lets-go.md) | Each place that deletes or overwrites entries, and why that is safe. Its part on the archive is from before packs. |
| [Where a state is let go](checks/where-a-state-is-let-go.md) | The same for the state. |
| [Where evidence and keys are let go](checks/where-evidence-and-keys-are-let-go.md) | The same for exports, receipts, anchors and keys. |
| [An independent record of the core, with clock jumps and faults during changes](checks/record-with-clocks-and-changes.md) | An independent record of 0.4.0 under clock jumps and double faults, with every run. |
| [An independent test of the clients and connectors](checks/clients-of-0.4.0-tested.md) | An independent test of the gateway, the console, HSMs and successors. |
| [The operator's tools, tested from outside](checks/tools-of-0.4.0-tested.md) | An independent test of backup, buckets, recovery and export, two at a time. |
| [An independent test of the fixes to dual control, access, the log of writes and sessions](checks/controls-and-access-fixes-tested.md) | A second test of the fixes to dual control, revocation, the log of writes and sessions. |
| [The gateway's and console's fixes, the stricter tests, and the arguments that no fix exists](checks/console-fixes-and-checks-tested.md) | A second test of the fixes to the gateway and console, a reading of the changed fault tests, and of the arguments that no fix exists. |
| [An independent test of the fixes to recovery](checks/recovery-fixes-tested.md) | A second test of the fixes to plans, orders and void history. |
| [An independent test of the fixes to title, bearer bills, ledger time and status](checks/title-and-time-fixes-tested.md) | A second test of the fixes to verdicts, bearer bills, ledger time and status. |
| [An independent check of writes' outcomes in 0.5.0](checks/outcome-fixes-tested.md) | A record of the fixed code under faults, and a second test of the fixes to writes' outcomes. |
| [An independent test of the fixes to storage and buckets](checks/storage-fixes-tested.md) | A second test of the fixes to vouching, snapshots, buckets and damaged packs. |
| [An independent check after the last fixes of 0.5.0](checks/later-fixes-tested.md) | A light record under faults, and a test of the fixes that the second tests led to. |
| [An independent test of the fixes to the auditor's tools](checks/audit-fixes-tested.md) | A second test of the fixes to exports and to the auditor's verdicts. |
| [The core under power cuts, full disks, clock jumps and a dishonest leader](checks/record-with-liars-and-power-cuts.md) | The core: a dishonest leader, power cuts, full disks, clocks and a large store. |
| [Credits, successors and the clients of 0.5.0, tested from outside](checks/credits-and-successors-tested.md) | Credits through the gateway under faults, successors, bulk issue and both pages. |
| [The operator's tools of 0.5.0, tested](checks/upgrades-and-backups-tested.md) | Upgrades from 0.4.0, backups, and recoveries during changes. |
| [The manual's warnings, read for unsafe defaults](checks/warnings-read.md) | Each warning and safety flag, and why it stays or went. |
| [What became of the eased checks of 0.4.0](checks/eased-checks.md) | The outcome of each item that has been taken up. |
| [Where the manual of 0.4.0 contradicted itself](checks/contradictions.md) | the outcome of each of 15 contradictions |
| [The later fixes to recovery, tested on real processes](checks/later-recovery-fixes-tested.md) | Joined states, lists of signers, late marks and deep tails, on real processes. |
| [Slow devices, consents and successors, tested from outside](checks/device-and-trade-fixes-tested.md) | Hung profiles, HSMs, successors and consents. |
| [Buckets, stand-in exports and changed fault tests](checks/later-storage-fixes-tested.md) | Shared keys, failing buckets and credentials, and a reading of changed fault tests. |
| [Ledger time and the last changes to the write path, tested](checks/time-and-path-fixes-tested.md) | Ledger time, links, detours and repeats, with a record under faults. |
| [The last fixes to upgrades, recovery and storage, tested on real processes](checks/operator-mends-tested.md) | The guard on early starts, exports after a recovery, joined states and shared keys. |
| [The last changes to consensus, and a record under faults](checks/record-after-liar-fixes.md) | Tails, terms and members' clocks, and a record on cores of its own. |
| [The clients and connectors of 0.5.0, tested again](checks/documents-and-gateway-tested.md) | clients under faults, and files that wrap a bill |
| [The operator's tools of 0.5.0, tested again](checks/upgrade-and-recovery-tested.md) | an upgrade under load, and the operator's tools two at a time |
| [The core under two faults at once, large records and narrow lines](checks/record-with-two-faults.md) | a record with two faults at once, large states, and floods on narrow lines |
| [Are the changed tests as strict as before?](checks/fault-tests-of-0.5.0.md) | every changed fault test, read by someone who did not write it |
| [Keepers, losses and recoveries in 0.6.0](checks/history-of-0.6.0.md) | Real nodes lost nothing. One fix, three new bugs, and a limit that is a bug. |
| [The fault tests of 0.6.0](checks/fault-tests-of-0.6.0.md) | Whether each changed test is as strict, what was restored, and the verdicts that only version 6 gets wrong. |
| [Rows that changed between two damaged copies](checks/rows-that-changed.md) | An argument that no fix exists, which held for one case of three. |
| [A test of the changes to recovery and buckets since 485f48ad](checks/pool-and-bucket-fixes-tested.md) | the fixes to a plan's sources, joined states and buckets' accounts |
| [Denials in parts, timers, links, overdue leaders and clean stops](checks/timer-and-leader-fixes-tested.md) | the fixes to timers, links and leaders, with five records |
| [The fixes to wrapped documents and vouching, tested briefly](checks/document-fixes-tested.md) | the fixes to wrapped documents and vouching |
| [Can states that are damaged in the same rows be mended?](checks/same-rows-limit.md) | One wrong bit can, and so can damage after a snapshot. A destroyed page cannot. |
| [Half an hour of mixed faults between regions](checks/half-hour-between-regions.md) | no loss or wrong answer, and 15 late spells |
| [Six cases that were said to be beyond any fix](checks/limits-of-liars.md) | the arguments for the limits of liars, clones and old keys, of which one is refuted |
| [The trade of version 6, used as a bank would](checks/trade-of-version-6.md) | across an upgrade, faults and a recovery; four fixes and one open bug |
| [Where the new features of 0.6.0 meet](checks/where-new-features-meet.md) | clocks, guards, keepers, recoveries and the upgrade; two wrong deadlines and one wrong order |
| [The trade and the screens of 0.6.0, used as a bank would](checks/trade-and-screens-of-0.6.0.md) | four finds, in `return`, `reimburse`, MT707 files and a succession |
| [The construction of sealing, reviewed](checks/sealing-reviewed.md) | The primitives held. Six findings, in old seeds, restated payees and what voters no longer compare. |
| [Sealed trades under kills, pauses and cuts](checks/sealed-trades-under-faults.md) | each promise with its check; no loss and no wrong answer |
| [Sealing and the book, used as a bank would](checks/sealing-and-the-book-tested.md) | five finds, among them a twin that is paid for, a reference saved twice, and a filing in the clear |
| [A record after the last speed work of 0.6.0](checks/record-after-the-last-speed-work.md) | no loss or wrong answer; an upgrade that waits for a retired node, and late writes on starved cores |
| [Staff sign-in, used as a bank would](checks/staff-sign-in-tested.md) | two ways for a filer to approve, and three wrong settings that started; all fixed |
| [Sealing through the gateway and the console](checks/sealing-on-the-web-tested.md) | a blind approval of a replacement, two filings in the clear, and four wrong answers where seeds lag |
| [Wrong clocks and slow leaders](checks/clocks-and-slow-leaders-tested.md) | no wrong verdict; waits of 3.8 and 10.1 s where a path turns slow little by little |
| [Sealed ledgers, cursors with roots and the chart](checks/sealed-default-and-cursors-tested.md) | a printed repeat that draws twice, and steps of the manual that fail; no reader misled beyond the known limit |
| [A record of sealed and clear ledgers, with power cuts of real volumes](checks/record-of-sealed-ledgers.md) | no loss, wrong answer or leak; five calls past 2 s through outages in a row |
| [The soak of 0.6.0 on separate machines](checks/soak-of-0.6.0.md) | no wrong answer in 46 million writes; late writes after six of seven power cuts, and after no other fault |
| [The last soak of 0.6.0, and its rates](checks/last-soak-of-0.6.0.md) | no wrong answer; late writes after one of seven power cuts; sealed calls fall behind at the peak; no top rate holds every time |
| [The targets of 0.6.0](checks/targets-of-0.6.0.md) | each target of the release, with what was measured |
| [The upgrade to 0.6.0, checked from outside](checks/release-0.6.0.md) | no loss or wrong answer; a missing step before sealing; what five releases stored; how version 6 is pinned |
| [A bank on a sealed ledger](checks/a-bank-on-a-sealed-ledger.md) | no loss and no write saved twice; a draft that grants to a replaced key, and a holder that cannot read its own bill |
| [Keepers, sequels and cursors](checks/keepers-sequels-and-cursors-tested.md) | two ways for a reader to miss an undo after an unnamed fork; no loss or halt in joins and recoveries |
| [The last fixes of 0.6.0](checks/last-fixes-of-0.6.0-tested.md) | no loss, leak or twin; a rival can make a feed wait for the book, and a successor's feed passes what it cannot read |
| [The scripts of earlier finds, on 0.6.0](checks/old-finds-on-0.6.0.md) | a panic of a feed after a replaced order, since fixed; no loss or wrong answer; each script that was replaced |

## Measurements

[docs/performance.md](../docs/performance.md) has the current figures. Most decisions above also hold the runs that led to them.

| page | what it holds |
|---|---|
| [Three regions on separate machines](measurements/regions-measured.md) | The setting of the runs between regions, and every run. |
| [One link over strands](measurements/one-link-over-strands.md) | How long messages waited on a lossy link between two machines, with no UDP. |
| [The figures of 0.6.0](measurements/release-0.6.0.md) | Every run of the final code on one machine, beside 0.5.0 and the first version, and each goal with what was measured. |
| [The figures of 0.4.0](measurements/release-0.4.0.md) | The release at the peak and above, a lone write and a failed leader, beside 0.3.0 and the baseline. |
| [Twelve voters on one machine](measurements/twelve-on-one-machine.md) | Builds on the way to 0.4.0: the peak, the top rate, a lone write and a failed leader, beside 0.3.0. |
| [Twelve voters on separate machines](measurements/twelve-machines.md) | The top rate and the wait between regions, beside 0.3.0. |
| [Single writes, and the leader's processor](measurements/the-leaders-processor.md) | What each change of 0.6.0 costs a single write, and what priority for the ordered goroutine gains. |
| [Where the time goes](measurements/where-the-time-goes.md) | Each phase of a write at full size, beside the limit, at the peak and at the top rates. |
| [Sealed calls on one machine](measurements/sealed-on-one-machine.md) | Their p99 is five times the clear one there, since one generator does the sealing of twelve members. |
| [Failures between three regions](measurements/failures-measured.md) | The worst waits there when the leader, a region or all nodes fail. |
| [An old ledger on real nodes](measurements/an-old-ledger.md) | The first long run on 100 million entries, in which three nodes shared a disk and missed the peak. |
| [An old ledger, with a disk for each node](measurements/a-disk-each.md) | The second, which held the peak for thirty minutes. |
| [A node joins a ledger of 400 GB](measurements/a-ledger-of-400-gb.md) | Twelve voters at the peak, with the history in a bucket that spans machines. |
| [A billion entries](measurements/a-billion-entries.md) | The peak, failures, a join and an audit on such a ledger, and a start with ten years' files. |
| [Earlier figures](measurements/earlier-figures.md) | The figures of 0.1.0 and the builds around it, those of 0.2.0, further runs of 0.3.0, and some of builds on the way to 0.4.0. |
| [What the fixes of 0.5.0 cost](measurements/cost-of-0.5.0.md) | Each run beside 0.4.0. |
