# Bugs

Each file says how a bug showed, what caused it, and what was tried. It describes the code of its time, so a later
[decision](../README.md) may have removed the very mechanism that it mends. A title ends with a note in brackets unless the bug was simply fixed.
The bugs that are open today are the [known issues](../../docs/known-issues.md).

## Consensus

Elections, replication, changes of the voters and ledger time.

- [Wrong clocks decided deadlines, delayed writes and split terms (fixed from version 6)](consensus/wrong-clocks-decided-deadlines.md)
- [A lapse came open again when the voters' clocks fell back](consensus/held-lapse-reopens.md)
- [A start that was a year fast made deadlines pass against a right member](consensus/year-ahead-lapses-at-once.md)
- [A deadline came open when the voters fell back from a time that no clock entry had](consensus/fall-back-before-a-clock-entry.md)
- [A restarted node told its clients the date of its last entry](consensus/restarted-node-tells-stale-time.md)
- [A candidate changed its rank unseen, and split the vote](consensus/candidate-changes-its-rank.md)
- [A dishonest leader stopped writes by beginning a transition early](consensus/early-transition-halts.md)
- [A leader that cut-short voters had elected resigned before they could catch up](consensus/election-storm-never-sends-for-snapshot.md)
- [An open proposal was called lapsed](consensus/entry-clock-lapses-proposal.md)
- [A follower gave its own clock for ledger time](consensus/entry-clock-sets-expiry.md)
- [A follower that heard too few clocks hid an expiry](consensus/few-clocks-hide-expiry.md)
- [A follower stayed behind after a false leader](consensus/follower-stuck-after-false-leader.md)
- [A leader stayed if every other voter had been asked to give way](consensus/give-way-finds-all-asked.md)
- [A leader that was asked to give way tried only once](consensus/give-way-tried-once.md)
- [The voter that commit needed was fed at a trickle](consensus/hung-disk-starves-needed-voter.md)
- [A leader whose own folder hung blocked a change of nodes](consensus/hung-node-folder-blocks-change.md)
- [A leader whose reads hung kept the lead](consensus/hung-reads-leader.md)
- [A far joiner never caught up, and a change of nodes waited for good](consensus/joiner-between-two-feeds.md)
- [A lagging voter and one with a hole made no majority](consensus/lagging-voter-beside-a-hole.md)
- [One late answer to a ping halted writes while the lead was passed](consensus/late-answer-halts-passing.md)
- [The lead went to and fro while a needed voter caught up](consensus/lead-to-and-fro.md)
- [Each new leader began the wait for a leap anew](consensus/leap-wait-begins-anew.md)
- [The lead went round a site whose line lost its entries](consensus/lossy-site-keeps-lead.md)
- [One operator that lies can undo saved writes, or fork the ledger (a limit in an odd set of voters)](consensus/lying-voter.md)
- [A lying majority could make a follower commit a write that its member never signed](consensus/majority-commits-unsigned-write.md)
- [Most voters' wrong clocks carry ledger time off](consensus/most-clocks-wrong.md)
- [A leader left a narrow line late on long links](consensus/narrow-leader-leaves-late.md)
- [A leader stays behind a narrow line if the others are only a little wider](consensus/narrow-leader-little-wider.md)
- [A leader whose own line was narrow kept the lead](consensus/narrow-leader.md)
- [The lead went round a site whose line was narrow](consensus/narrow-site-keeps-lead.md)
- [A leader gave up the lead for a line that was no worse than the others'](consensus/needless-elections-for-lines.md)
- [A new leader resigned for links that were only cold](consensus/new-leader-resigns-for-cold-links.md)
- [A leader with a hung disk had no heir among voters that had given way](consensus/no-heir-after-give-way.md)
- [A node that reopened its stores believed a jump of its clock at once](consensus/reopen-believes-clock-jump.md)
- [Voters that start with slow clocks and an old log delay writes by 5 s](consensus/slow-clocks-and-old-log.md)
- [A new ledger's first date rested on its leader's word](consensus/first-date-before-first-clocks.md)
- [Slow clocks delay writes at a change of leader](consensus/slow-clocks-at-change-of-leader.md)
- [Slow clocks on most of the voters that were left delayed a change of leader](consensus/slow-clocks-delay-writes.md)
- [A change of nodes does not wait for a voter whose link has just grown long](consensus/transition-leaves-voter-behind.md)
- [A transition began while a joiner was far behind](consensus/transition-with-lagging-joiner.md)
- [A node that had once installed a snapshot never caught up again](consensus/trickle-for-ever.md)
- [Two minorities of clocks carried ledger time off](consensus/two-minorities-move-time.md)
- [An offer that both sides had read as lapsed was taken](consensus/core4-lapsed-offer-taken.md)
- [Members that reached only their own nodes did not hold ledger time](consensus/core4-own-node-members-hold-no-time.md)
- [A leader that had stayed up leapt with voters that came back hours ahead](consensus/core4-survivor-leaps-time.md)
- [Voters that had dropped packs passed the lead to and fro, and no write was saved](consensus/disk4-dropped-packs-lead-to-and-fro.md)
- [A follower made another member's node say "not now" of writes that were saved](consensus/lead4-follower-says-not-now.md)
- [A joiner ignored the clocks of members whose keys it did not know yet](consensus/rec5-joiners-drop-members-clocks.md)
- [Clocks that went ahead in small steps carried ledger time any distance](consensus/rec5-small-steps-carry-time-off.md)
- [Clocks that had been four minutes slow were not believed for an hour after they were set](consensus/title5-corrected-clocks-not-believed.md)
- [One slow client at the leader held ledger time back after an outage](consensus/title5-one-slow-client-holds-time-back.md)
- [One slow voter in a bare majority backdated writes after a power cut](consensus/title5-one-slow-voter-backdates-after-restart.md)
- [A step back of all clocks let the next step ahead count at once](consensus/title5-step-back-opens-step-ahead.md)
- [One member's fast clocks moved ledger time ahead while another voter was down](consensus/last5-one-members-fast-clock-leaps-time.md)
- [Writes waited 5 s after an outage of two days](consensus/lead4-long-outage-delays-writes.md)
- [A transition on the enlistments of wiped joiners halted the ledger](consensus/lead4-old-enlistments-halt-ledger.md)
- [Members that all reach one follower do not stop a leap (fixed from version 6)](consensus/members-at-one-node-hold-no-time.md)
- [One slow voter in a bare majority of an odd set backdates writes (fixed from version 6)](consensus/slow-voter-backdates-odd-set.md)
- [A dishonest leader halted an even set with a long uncommitted tail](consensus/core6-liar-long-tail-halts.md)
- [A dishonest leader left more uncommitted changes than a needed voter would take](consensus/core6-liar-overfills-voters.md)
- [A dishonest leader moved ledger time ahead without limit, once an honest voter had restarted](consensus/core6-liar-ratchets-time.md)
- [A dishonest leader put half of the voters in a term that the others ignored](consensus/core6-liar-splits-terms.md)
- [The vote that undoes a leap also undid refusals](consensus/refusal-undone-with-a-leap.md)
- [Slow voters backdated the start of a deadline](consensus/slow-date-starts-a-deadline.md)
- [The vote on time revived a copy that its client had forgotten](consensus/time-vote-revives-a-stray.md)
- [A dishonest node could renumber an expired copy after a vote on time](consensus/expired-copy-renumbered.md)
- [A deadline ran from a leapt date](consensus/leapt-date-starts-a-deadline.md)
- [One fast member could hold up the vote on its own removal](consensus/fast-member-blocks-its-removal.md)
- [One fast voter and two fast members moved ledger time five hours ahead](consensus/path6-undone-jump-leaps-time.md)
- [One fast gateway outweighs right members that own no majority of the voters (open)](consensus/fast-gateway-outweighs-few-members.md)
- [Beside a gateway that is seconds fast, one slow voter backdates writes (fixed from version 6)](consensus/path6-fast-gateway-silences-members.md)
- [One fast gateway outweighed eleven right members, and ledger time leapt](consensus/path6-one-gateway-outweighs-members.md)
- [Two slow gateways backdate writes after an outage (fixed from version 6)](consensus/path6-two-slow-gateways-revive-offer.md)
- [The bound on a dishonest leader's tail made honest leaders turn most writes away](consensus/tail-bound-starved-narrow-lines.md)
- [Right members that own no node can lift the hold on ledger time (fixed from version 6)](consensus/last6-more-right-members-leap-time.md)
- [Beside a node of 0.4.0, two slow members of twelve backdated writes](consensus/last6-old-node-hides-right-members.md)
- [A liar's tail of many root entries held an even set up long after the liar had gone](consensus/last6-disowning-takes-minutes.md)
- [A liar that had itself elected many thousand times halted an even set](consensus/liar-piles-up-elections.md)
- [Three voters of four commit nothing after a power cut if two have slow clocks (fixed from version 6)](consensus/last6-two-slow-clocks-halt-four.md)
- [The waits for leaders that fall silent in a row add up (open)](consensus/faults-in-a-row.md)
- [Ledger time follows the voters' wrong clocks if no member knows better](consensus/most-clocks-wrong-without-members.md)
- [Pipes that are bad for every node can cost an election (open)](consensus/needless-elections-on-narrow-pipes.md)
- [Writes are late after a leader that has lied falls silent](consensus/slow-after-a-liar.md)
- [A leader whose links turn fairly slow leads on for 3 s](consensus/slow-leader-leads-on.md)
- [After a leader died in a flood, its heirs resigned in turn and nothing committed](consensus/core7-leaders-resign-in-turn.md)
- [An ousted leader stayed out of an election that only it could win](consensus/ousted-leader-was-needed.md)

## Links

Connections between nodes, and lines that are long, narrow or lossy.

- [Compression let the narrowest link pass its trial](links/compressed-ballast.md)
- [A sound strand was dropped on a link that only the other side had found long](links/early-strand-dropped.md)
- [Writes are late on a full link (partly fixed)](links/full-link.md)
- [Jitter held a joiner to 0.5 MB a second](links/jitter-throttles-join.md)
- [A firewall that thins out only UDP stalled writes](links/limit-on-datagrams-alone.md)
- [No link opened once enough nodes had come and gone](links/long-directory-opens-no-link.md)
- [A longer route that also lost packets was throttled](links/longer-lossy-route.md)
- [A longer route all but stopped the ledger](links/longer-route.md)
- [Needless resends counted as loss](links/needless-resends.md)
- [A joiner does not give way to a constant queue (open)](links/no-way-for-a-standing-queue.md)
- [One download on the line from the leader's region made another region's writes fail](links/one-download-stops-a-regions-writes.md)
- [One stalled connection behind a proxy stopped all commits](links/one-strand-behind-proxy.md)
- [A policer costs elections](links/policer-costs-election.md)
- [No datagrams passed to a machine's second address](links/second-address-gets-no-datagrams.md)
- [Slow or lossy links at a minority made writes late (partly fixed)](links/slow-links.md)
- [A slow relay was kept](links/slow-relay-kept.md)
- [A delay that grew gradually passed for a queue, or for the usual round trip (partly open)](links/creep-passes-for-a-queue.md)
- [Two relays in a row missed a needed voter](links/two-relays-miss-a-needed-voter.md)
- [Four small faults of links](links/small-stalls-of-links.md)
- [Writes stayed stopped after a path was sound again](links/strands-stay-stuck.md)
- [A link stays on strands that a firewall has forgotten (partly fixed)](links/forgotten-strands.md)
- [A leader stays on a line that loses most of its packets](links/leader-stays-on-bad-line.md)
- [Three seeds of bad lines are late under version 6](links/tails-of-bad-lines.md)
- [A leader whose delay grew gradually led on](../decisions/judged-by-answers.md)
- [Nothing was saved on a far too narrow pipe (fixed where datagrams pass)](links/too-narrow-stall.md)
- [A dishonest peer could fill a node's memory through a lane that it never opened](links/unread-lane-holds-packets.md)
- [A silent first nameserver held up writes, and status called every node down](links/first-nameserver-down.md)
- [Verdicts died with a spare link, and writes waited 2.2 s](links/lead4-crossed-dials-lose-verdicts.md)
- [New writes are late just after a policer has gone (open)](links/slow-after-policer.md)
- [Twelve voters save nothing for seconds on pipes of 1 Mbit/s (open)](links/narrow-pipes-stall-twelve.md)
- [One fault could break the bound by the timers alone](links/timers-pass-the-bound.md)
- [A node stopped at its start, because it still held its own port](links/port-still-held-after-standing-by.md)
- [A large call is forwarded twice over a narrow link](links/large-call-is-forwarded-twice.md)
- [Writes stall while a needed voter's connections keep being reset (open)](links/resets-stall-needed-voter.md)
- [While lookups failed, one reset of the connections halted the ledger](links/failing-dns-halts-ledger.md)

## Load

Admission, forwarding, backlogs, and the limits on what one party can cost a node.

- [A backlog grows for as long as an overload lasts (open)](load/backlog-grows-under-overload.md)
- [Each write that the leader declined cost its request a round trip](load/declined-writes-take-round-trips.md)
- [Denied votes stalled one leader after another](load/denied-votes-stall.md)
- [Every idle connection kept its last request in memory](load/idle-connections-keep-requests.md)
- [Presenting bills from the time of version 1 held up the others' writes](load/old-bills-stall-leader.md)
- [One party could hold every connection, and its waiting calls cost the node at each commit](load/one-party-holds-connections-and-waits.md)
- [One valid request stopped all commits for 23 s, and took every node to 1.8 GB](load/one-request-swamps-nodes.md)
- [New writes were late behind an outage's backlog (partly fixed)](load/outage-backlog.md)
- [Outsiders could keep members and peers from connecting](load/outsiders-crowd-out-new-keys.md)
- [Outsiders can fill a node's link, or keep it busy with handshakes (open)](load/outsiders-flood.md)
- [Valid writes were "not now" for a state that had not come about](load/passed-over-for-a-state-to-come.md)
- [An auditor's receipts caused elections](load/receipt-fetches-stall-ledger.md)
- [One request of refused votes stalled every leader that it met](load/refused-votes-stall-ledger.md)
- [One member's conflicts held up everybody's repeats](load/repeats-share-one-queue.md)
- [A member's allowances did not come back while ledger time stood still](load/time-stands-still-locks-member.md)
- [A costly request with many "not now" took twice as long](load/trial-doubles-costly-request.md)
- [A write was told "not now" ahead of the one on which it builds](load/trial-saves-declined-write.md)
- [A costly request lost all that its trial had found](load/trial-uses-up-turn.md)
- [Padding paid for a flood's work, so one member or leaver still took the whole leader](load/unreached-writes-pay-for-flood.md)
- [Open watches had no bound across connections](load/watches-exhaust-memory.md)
- [Floods from outside, and what only the machine guards (open)](load/what-only-the-machine-guards.md)
- [Writes stay on a far connection that crawls, if no nearer node comes back (open)](load/late-writes-open-in-0.5.0.md)
- [A small backlog is late when a bare majority returns beside wiped nodes (open)](load/backlog-beside-wiped-nodes.md)
- [After 300 ms of lost packets at the clients, writes waited up to 5 s](load/load4-lost-moment-strands-writes.md)
- [With history on a slow disk, repeats of old writes held up the receipts of new ones](load/load4-receipts-wait-behind-repeats.md)
- [A starved follower that came back made the leader take gigabytes and lose the lead](load/load4-returning-follower-swamps-leader.md)
- [A backlog that filled the leader's log kept new writes out](load/backlog-fills-log-before-new-writes.md)
- [After a power cut on a large ledger, the backlog waited for random reads (partly fixed)](load/drain-waits-for-random-reads.md)
- [A write waited a round trip for each "not now" on other documents](load/others-wait-for-denials.md)
- [One member's flood held up all others where near voters had lines of 100 Mbit/s](load/core7-flood-fills-near-lines.md)

## Storage

The log, the archive, the state, snapshots, and history that is lost.

- [An archive file that was put back over a whole one destroyed later entries](storage/archive-put-back-destroys-later-writes.md)
- [Archive files that were away for one start stayed lost when they were put back](storage/archive-put-back-stays-lost.md)
- [An archive file that was put back was not used if its index was gone](storage/archive-put-back-without-index.md)
- [An export that held every lost entry could not restore them](storage/backup-useless-after-more-writes.md)
- [One bad page on each node made all nodes delete their rows](storage/bad-page-destroys-all-rows.md)
- [A base that was put back while the node ran was displaced by an empty one](storage/base-put-back-displaced.md)
- [Archive files with the wrong owner were taken for damage](storage/chown-cures-no-archive.md)
- [Entries that every log still held were called lost, and then dropped](storage/clean-stop-drops-logged-entries.md)
- [A new disk stopped for good in history that came from an export](storage/congested-without-waypoints.md)
- [A retired node with damaged stores was reported as off](storage/damaged-retiree-mends-for-ever.md)
- [The digest wrote into the standard library's private fields](storage/digest-private-fields.md)
- [An empty log file passed for the log that had come back](storage/empty-log-undoes-every-snapshot.md)
- [A gap that every log shared could not be filled, though the entries were at hand](storage/export-cannot-fill-log-gap.md)
- [After a failed sync, a restart trusted the page cache](storage/failed-base-sync-then-power-cut.md)
- [A far retiree was called "off", and the guard let its only copy be given up](storage/far-retiree-called-off.md)
- [A killed node forgot its holes](storage/fill-forgets-holes.md)
- [`node fill` reported success for a node whose log was missing](storage/fill-silent-on-missing-log.md)
- [The entries beside an export's gap were not filled in](storage/fill-skips-entries-beside-gap.md)
- [The node that was mended first left the others without its rows](storage/first-mended-node-serves-nobody.md)
- [Four worries about holes, and a new set's links](storage/four-worries.md)
- [After large records were blanked, every start needed gigabytes](storage/large-rows-exhaust-memory.md)
- [An archive file that was put back under a busy node was written over](storage/live-put-back-is-overwritten.md)
- [Damage to the log and the bases was found only at a start](storage/log-damage-found-only-at-start.md)
- [A log that was put back while the node ran was displaced by an empty file](storage/log-put-back-displaced.md)
- [A log that was put back after the node had caught up made it panic at every start](storage/log-put-back-late.md)
- [One start without its log made a disk untrusted for good](storage/log-put-back-stays-halted.md)
- [A failed write of the log named a descriptor](storage/log-write-names-descriptor.md)
- [A loss of history spread to later writes](storage/loss-spreads-to-later-writes.md)
- [A node that had lost several index files did not rebuild them](storage/lost-index-never-rebuilt.md)
- [A snapshot needed a commit, and the commit needed the nodes that waited for the snapshot](storage/lost-state-after-accepted-loss.md)
- [A node that was mending its stores showed as down](storage/mending-node-shown-as-down.md)
- [A merge that lacked room stopped every node](storage/merge-fills-the-disk.md)
- [After a time on 0.2.0, the note of a missed file vouched for remnants that were not there](storage/note-outlives-its-remnants.md)
- [A kill after a loss of history destroyed the ledger](storage/power-cut-after-lost-history.md)
- [Two places let go of history before its replacement was sure](storage/records-past-a-lost-base.md)
- [A deleted folder that was made again at once, or lay behind a link, cost all that memory held](storage/recreated-folder-drops-log.md)
- [Removing `archive/` under all nodes cost the only state](storage/removed-archive-folder-drops-state.md)
- [A node exited when the store's folder was removed under it](storage/removed-store-ends-node.md)
- [A retired node whose ledger ended inside a hole gave none of its history](storage/retiree-inside-loss-blocks-ledger.md)
- [A retired node was called safe on the word of the voters' page caches](storage/retiree-safe-by-page-cache.md)
- [A retired node was called safe while it held the only copy of an accepted loss](storage/retiree-safe-with-only-copy.md)
- [A range that came back after its loss was accepted was lost again](storage/returned-range-lost-again.md)
- [A rotated log lost saved writes](storage/rotated-log-loses-writes.md)
- [Past a lost range, states that are damaged in the same rows do not come back (a limit)](storage/same-rows-damaged-past-a-loss.md)
- [The scrub and the read-back read the page cache](storage/scrub-reads-the-cache.md)
- [A node exited instead of rebuilding its state, if its disk was slow too](storage/slow-close-ends-rebuild.md)
- [A snapshot that was installed with no leader made a missing log useless](storage/snapshot-gives-up-missing-log.md)
- [A retired or cut-off node counted as a copy of entries that it never had](storage/stale-node-counted-as-copy.md)
- [An empty stand-in displaced the true log or base](storage/stand-in-displaces-true-file.md)
- [A start copied a whole archive file into `ledger/`, and filled that volume](storage/start-fills-ledger-volume.md)
- [A vote spoiled a log that had only been moved](storage/vote-spoils-moved-log.md)
- [A node that got a bucket during a migration kept its old files, and read the bucket without pause](storage/disk4-migrated-files-never-leave-disk.md)
- [A quiet member's feed never got past history that was in buckets](storage/disk4-quiet-members-feed-never-leaves-bucket.md)
- [A bucket that had lost its snapshot from after a loss never got another](storage/disk4-refilled-bucket-lacks-snapshot.md)
- [A member's new node gave up its remote packs at the moment when it replaced the old one](storage/disk4-replacement-gives-up-its-bucket.md)
- [After one failed read of its bucket, a node that had to replay mended for ever](storage/disk4-suspect-pack-mends-for-ever.md)
- [Behind a proxy that ignored Range, a sound bucket was called damaged](storage/field4-ignored-range-called-tampering.md)
- [On a line of 10 Mbit/s, eight uploads all timed out together](storage/field4-narrow-line-uploads-nothing.md)
- [A proxy's 404 page passed for a lost pack](storage/field4-proxy-404-reuploads-packs.md)
- [One abandoned feed on a slow bucket made every node's heap grow](storage/lead4-slow-bucket-feed-grows-memory.md)
- [A void snapshot in a bucket kept its node from storing a true one](storage/ops4-void-snapshot-passes-for-current.md)
- [A pack that had lost its end on every node cost all its entries](storage/ops5-cut-pack-costs-whole-segment.md)
- [One wrong bit in the last copy of a pack, in a bucket, cost up to 262,144 entries](storage/ops5-flipped-bit-in-bucket-costs-sound-entries.md)
- [Buckets under one account count as separate copies](storage/ops5-one-account-holds-all-buckets.md)
- [Damage to a new pack on every node, before the state was saved, ended the ledger](storage/ops5-unnoticed-loss-ends-ledger.md)
- [A node whose snapshot came from within a transition could not fill its history](storage/snapshot-in-transition-fills-nothing.md)
- [Behind a proxy that ignored Range, a node still gave up sound packs](storage/sto5-ignored-range-still-costs-packs.md)
- [A new node stored a snapshot though its bucket had a fresh one](storage/sto5-replacement-uploads-snapshot-again.md)
- [A steady upload through a local proxy is called silent](storage/sto5-slow-upload-called-silent.md)
- [Exports from a trickling bucket delay receipts that are on the disk](storage/sto5-trickling-bucket-holds-receipts.md)
- [While a bucket was down, nothing brought its history back](storage/disk4-dead-bucket-hides-returned-history.md)
- [A secret from a file of credentials was cut short at `#` or `;`](storage/field4-credentials-file-cuts-secret.md)
- [A spare pack that root had copied in stopped the node's next start](storage/lead4-root-copied-pack-stops-next-start.md)
- [Two messages gave one cause for every failure of their kind](storage/messages-that-named-the-wrong-cause.md)
- [The repeat of an old write waits while no bucket gives its entry](storage/repeat-awaits-dead-buckets.md)
- [A comment after a tab becomes part of a bucket's secret](storage/sto6-comment-joins-secret.md)
- [An export gives up when the nodes have narrow lines to their buckets](storage/sto6-export-fails-on-narrow-line.md)
- [A restart makes a node forget that it shares its access key](storage/sto6-restart-forgets-shared-key.md)
- [A node was ready before it had its snapshot from after a loss](storage/ops6-ready-before-snapshot.md)
- [An export gave up on lines to buckets of under 1 Mbit/s](storage/export-fails-under-a-megabit.md)
- [A node dropped its packs before it had heard that another had its key](storage/shared-key-unheard.md)
- [A pack that the node might not open stopped its start](storage/sto6-denied-pack-stops-start.md)
- [A linked export fills the disk of a node with a bucket, and the node stops](storage/sto6-export-fills-the-disk.md)
- [`node fill` reports success though the bucket cannot give its packs](storage/sto6-fill-trusts-one-byte.md)
- [Separate servers with the same local name counted as one account](storage/sto6-own-servers-called-one.md)
- [An export mended no lost bundle on a disk that was nine tenths full](storage/mend6-export-mends-no-bundle-at-ninety-percent.md)
- [One start without credentials made another node forget a shared key](storage/mend6-keyless-start-clears-shared-key.md)
- [A clean stop did not sync the last certificate, so it packed and stored too little](storage/clean-stop-leaves-last-certificate.md)
- [Buckets under different keys of one account counted as separate copies](storage/one-account-holds-all-buckets.md)
- [After a small accepted loss, buckets could restore nothing past it](storage/ops7-buckets-restore-nothing-past-loss.md)
- [A hung credential_process left a dead bucket up, and the node unable to stop](storage/ops7-hung-credential-process.md)
- [A deleted bucket made one account pass for two](storage/rcv7-deleted-bucket-unshares-account.md)
- [Under load, the short pack around a snapshot was never uploaded](storage/rcv7-part-past-snapshot-never-uploads.md)
- [A bucket that is deleted before a node's first question passes for another account](storage/deleted-bucket-passes-for-another-account.md)
- [Past an accepted loss, a node is ready before its bucket can serve a recovery](storage/ready-before-bucket-can-recover.md)
- [One refused request makes two private servers one account for good](storage/rcv8-one-refusal-shares-account-for-good.md)
- [Buckets of one account counted as three copies under three host names](storage/one-account-under-two-names.md)
- [A bucket that is deleted before a node's first question passes for another account (open)](storage/deleted-bucket-passes-for-another-account.md)
- [Past an accepted loss, a node is ready before its bucket can serve a recovery (open)](storage/ready-before-bucket-can-recover.md)
- [One refused request makes two private servers one account for good (open)](storage/rcv8-one-refusal-shares-account-for-good.md)
- [A `credential_process` of one word, or with a quoted one, gave no keys](storage/credential-process-passed-over.md)
- [Three faults that came with a ledger's age](storage/faults-of-age.md)
- [A source could hold a join up for ever, or fill the joiner's disk](storage/source-trickles-or-floods.md)
- [A full pack waited on a quiet ledger](storage/full-pack-waits-on-quiet-ledger.md)

## Disks

Data folders, volumes, the platform counter, and whether a node may trust its disk.

- [A late volume behind a bind mount was taken for an empty disk](disks/bound-volume-not-awaited.md)
- [A clone of a voter beyond a split of the network can fork the ledger (a limit in an odd set of voters)](disks/clone-beyond-a-split.md)
- [A comparison of logs missed a signature that was still on its way](disks/comparison-misses-late-signature.md)
- [A start after a failed sync could set the counter back](disks/counter-failed-sync.md)
- [The counter went on in a file that had lost its name](disks/counter-file-name.md)
- [A running node overwrote its true counter when the platform folder came back](disks/counter-put-back-destroyed.md)
- [A majority that had lost the frames of a change of voters waited for the retiree](disks/cut-short-waits-for-retiree.md)
- [After a start in a sandbox, `node fill` said that a mounted volume was not mounted](disks/fill-refused-after-sandboxed-start.md)
- [Nothing warned that a volume under the data folder was filling](disks/filling-volume-no-alert.md)
- [Another ledger's archive was served, and overwritten](disks/foreign-archive-served.md)
- [A node did not start after the runbook's move from a full disk](disks/full-disk-move-needs-room.md)
- [The cure for a full disk could stop the ledger for good](disks/full-disk-move-while-unit-restarts.md)
- [An idle ledger called hung disks well](disks/idle-ledger-hides-hung-disk.md)
- [`found install` exited 0 and founded no disk](disks/install-skips-founding.md)
- [A label that was copied in with the packs stopped the next start](disks/label-copied-with-packs.md)
- [Damage to the last frames of a majority's logs stopped writes](disks/last-frames-of-a-majority-damaged.md)
- [A late volume was not waited for if its mount point was missing too](disks/late-volume-without-mount-point.md)
- [A late volume behind a link was taken for an empty disk](disks/linked-volume-not-awaited.md)
- [A node that had lost its genesis could not be given it again](disks/lost-genesis-cannot-be-installed.md)
- [Writes stop for good once a majority's disks are lost or restored](disks/majority-of-disks-lost.md)
- [A node signed for a copy of its disk that was only in the page cache](disks/moved-disk-not-synced.md)
- [A volume that had been refused was waited for](disks/refused-volume-is-awaited.md)
- [A machine that is restored with its counter can lose saved writes (a limit in an odd set of voters)](disks/restored-with-counter.md)
- [A start took 40 to 49 s with ten years' files](disks/start-syncs-every-file.md)
- [`found install` exited 0 and founded no disk in a folder that had run another ledger](disks/second-founding-skips-disk.md)
- [A node took every file on its state's volume for its state, and later deleted it](disks/state-volume-deletes-other-files.md)
- [Two nodes could run on one `ledger/`](disks/two-nodes-share-a-part.md)
- [A disk in doubt voted, and the node's own disk then forgot that vote](disks/unproven-vote-forgotten.md)
- [Two of a node's own volumes could trade places unnoticed](disks/volumes-trade-parts.md)
- [A young joiner that loses its log counts as an empty disk](disks/young-voter-without-log.md)
- [An operator could vouch for a copy of another node's disk, and a saved write was lost](disks/ops4-vouch-takes-another-nodes-disk.md)
- [An operator could vouch for another node's disk if the copy lacked its labels](disks/vouch-takes-unlabelled-copy.md)
- [An operator could vouch for another node's unlabelled log if the data folder had kept its label](disks/rcv6-vouch-takes-unlabelled-log-folder.md)
- [An operator could vouch for a disk that its own labels showed to be old](disks/ops7-vouch-takes-known-old-copy.md)
- [An operator could vouch for a disk that the node had since replaced](disks/rcv8-vouch-takes-replaced-disk.md)

## Recovery

Plans and orders after a lost majority, and the history that those make void.

- [Old nodes that went on from a backup fooled a verifier that had the order](recovery/audit4-old-nodes-from-backup-pass-the-order.md)
- [A plan left out a newest pack that it could not read, and said that it held everything](recovery/field4-plan-skips-unread-newest-pack.md)
- [A member could sign for a base on a fork by leaving out --base](recovery/lead4-sign-without-base-passes-fork.md)
- [A disk whose log had lost its end passed a recovery in silence](recovery/log-without-its-end-passes.md)
- [One flipped bit at the end of the only export made any recovery impossible](recovery/ops4-bad-export-tail-gives-no-plan.md)
- [All members signed a better plan with the same new nodes, and two could not install it](recovery/ops4-better-plan-signed-but-not-installable.md)
- [After an accepted loss, a ledger with no surviving node could not be recovered from its bucket's snapshot](recovery/ops4-no-plan-past-accepted-loss.md)
- [An overlooked observer took the order, and answered reads from the void history](recovery/ops4-overlooked-observer-serves-void-state.md)
- [One flipped bit in a survivor's log made a recovery void every later write](recovery/ops4-plan-drops-log-past-rift.md)
- [A plan could not use a state on a volume of its own, or on a read-only disk](recovery/ops4-plan-misses-state-on-volume.md)
- [A plan took disks from both sides of a fork, and called one side's saved writes unsaved](recovery/ops4-plan-takes-forked-disks.md)
- [A repeated install called a node a new voter, and left its data folder empty](recovery/ops4-repeated-install-fills-nothing.md)
- [An order that replaced another did not tell a profile of its void writes](recovery/ops4-replaced-order-hides-void-writes.md)
- [After a recovery, the status counted an old node's void entries](recovery/ops4-status-counts-void-entries.md)
- [A survivor whose volume was not mounted passed for empty in a recovery](recovery/ops4-unmounted-survivor-passes-for-empty.md)
- [A rotation that was made again after a recovery revoked another profile's key](recovery/ops4-void-rotation-revokes-wrong-key.md)
- [An order made receipts void whose entries its base held](recovery/ops5-kept-receipts-called-void.md)
- [Members could make an order that no node would install](recovery/ops5-order-that-no-node-takes.md)
- [Nodes refused sound history from a transition that a recovery had overtaken](recovery/ops5-pack-of-overtaken-transition-not-shared.md)
- [A plan could not use a pack whose index was damaged, or an export whose anchor was](recovery/ops5-plan-drops-pack-with-bad-index.md)
- [A recovery gave up the protection against a dishonest member without asking](recovery/ops5-recovery-drops-voted-protection.md)
- [A node that gave up a damaged log erased the sound frames after the damage](recovery/salvage-erases-sound-frames.md)
- [A feed kept a void event when the base ended with a deposed leader's entries](recovery/sdk4-cursor-misses-void-beside-tail.md)
- [A piped feed was told that saved events were void](recovery/sdk4-piped-cursor-voids-sound-events.md)
- [A call that waited through a recovery kept demanding a void size](recovery/sdk4-waiting-write-misses-recovery.md)
- [Two members could make different orders of one plan](recovery/two-orders-of-one-plan.md)
- [Void packs in a bucket passed for the true ones](recovery/void-packs-pass-for-true.md)
- [Three things that a recovery leaves undone are no bugs](recovery/what-a-plan-still-cannot-do.md)
- [Three fixes to recovery each held only for the steps of its script](recovery/fixes-that-held-only-for-their-scripts.md)
- [A late mark of a void event was taken once the new feed had passed its position](recovery/late-mark-skips-new-events.md)
- [A plan that replaced an order passed over the disk that it was made for](recovery/rcv5-better-plan-ignores-found-disk.md)
- [After a recovery, a feed named a cursor that skipped unhandled events](recovery/rcv5-feed-advice-skips-saved-events.md)
- [A repeated install called a half-filled node a new voter](recovery/rcv5-half-filled-voter-called-installed.md)
- [A plan left out all that an interrupted export had fetched](recovery/rcv5-plan-ignores-interrupted-export.md)
- [A pack from under a replaced order made a sound bucket fail its audit](recovery/rcv5-replaced-orders-pack-spoils-bucket.md)
- [A signer on the short side of a fork was told that the base held everything](recovery/rcv5-signers-session-on-fork-passes.md)
- [A second recovery took its base from a void disk](recovery/rcv5-void-disk-with-other-voters-passes.md)
- [A reader of the side of a fork that a recovery gave up was told too little](recovery/reader-of-dropped-fork-misled.md)
- [One client mixed the marks of two sides of a fork](recovery/readers-share-marks.md)
- [A feed forgot on which side of a fork it had handed out events](recovery/handed-out-events-cross-a-fork.md)
- [An altered sequel won over a sound copy](recovery/altered-sequel-beats-sound.md)
- [A plan stopped at a pack whose index had a damaged first page](recovery/sto5-plan-stops-at-bad-first-index-page.md)
- [A feed that a recovery had stopped suggested a void position](recovery/feed-hints-at-void-position.md)
- [A kept receipt deep in an uncertified tail was called void](recovery/kept-receipt-deep-in-tail.md)
- [A recovery dropped the zeroed end of a copied log without a word](recovery/log-of-zeros-passes-for-older.md)
- [A plan that dropped an order left out the packs which that order had made void](recovery/plan-drops-void-packs-unasked.md)
- [A recovery could not make one sound state out of several damaged ones](recovery/plan-joins-no-damaged-states.md)
- [A planner could make two orders with one fingerprint](recovery/planner-names-two-lists-of-signers.md)
- [An install called a node a voter that had been started on a half-filled disk](recovery/started-on-half-filled-disk.md)
- [A void pack passed for true if it lay alone between true ones](recovery/void-pack-among-true-ones.md)
- [An export that ended past the base gave none of the kept history](recovery/ops6-export-past-base-fills-nothing.md)
- [The manual's backup restored nothing past an accepted loss](recovery/ops6-manual-backup-lacks-snapshot.md)
- [Recovered nodes refused a release that the members had accepted](recovery/ops6-recovered-nodes-refuse-accepted-release.md)
- [A release that was accepted with another number could not recover its ledger](recovery/ops6-wrong-supports-blocks-recovery.md)
- [A cursor on a dropped side of a fork passed if both sides were equally long](recovery/rcv6-cursor-on-equal-fork-passes.md)
- [Deep in an order's tail, an export neither exposed a false receipt nor confirmed a true one](recovery/rcv6-export-settles-no-deep-receipt.md)
- [A backup whose packs were all void stopped a plan, with a false reason](recovery/rcv6-only-void-packs-refuse-plan.md)
- [A plan dropped an installed order, and the writes that it had kept, with no objection](recovery/rcv6-plan-drops-installed-order-silently.md)
- [A plan could not join states that were damaged in different tables, or in an index](recovery/rcv6-plan-joins-no-pages-of-two-tables.md)
- [A sound export was called interrupted because of void bundles that an earlier run had left](recovery/rcv6-void-bundles-stay-in-export.md)
- [An export that had gone on under a replaced order filled no hole](recovery/mend6-export-of-replaced-order-fills-nothing.md)
- [A plan could not pool the base of an earlier recovery](recovery/mend6-plan-cannot-pool-earlier-base.md)
- [The manual promised that recovered nodes of two releases work together](recovery/mend6-recovered-mixed-releases-halt.md)
- [A verifier without the recovery order accepts a void receipt (a limit)](recovery/void-receipt-without-order.md)
- [After a recovery from buckets alone, entries before an accepted loss cannot be proved](recovery/bucket-lacks-hash-of-lost-range.md)
- [Past an accepted loss, an idle node's bucket ends just before its snapshot](recovery/idle-bucket-ends-before-snapshot.md)
- [A profile that had read a dropped fork was not warned unless a client was running](recovery/install-misses-dropped-fork.md)
- [A kept anchor deep in an uncertified tail was called void](recovery/kept-anchor-deep-in-tail.md)
- [Nodes could not mend their states from copies whose bad pages adjoined](recovery/nodes-join-no-adjoining-pages.md)
- [A recovery from a sound disk lost the history before an accepted loss](recovery/ops7-install-drops-hashes-of-lost-range.md)
- [After a recovery from a bucket, the kept entries of its last pack were called lost](recovery/ops7-kept-entries-stay-in-void-pack.md)
- [A receipt from under a replaced order got no verdict, and the verifier asked for that order](recovery/ops7-replaced-orders-receipt-not-void.md)
- [A join could not tell which damaged state had a row's latest version](recovery/plan-joins-old-row-under-bad-pages.md)
- [A plan refused every source that had gone on under a replaced order](recovery/plan-takes-no-export-of-replaced-order.md)
- [A plan used a bucket's snapshot whole or not at all](recovery/plan-uses-no-part-of-a-snapshot.md)
- [A verifier that has only a replaced order calls true receipts void](recovery/replaced-order-voids-true-receipt.md)
- [Each command waited 2 s for history that the recovered nodes lacked](recovery/rcv7-commands-wait-for-old-checkpoint.md)
- [A base took its earlier history from one source only](recovery/rcv7-plan-carries-one-sources-history.md)
- [New nodes called entries lost that lay in their buckets' short packs](recovery/rcv7-new-nodes-ignore-buckets-parts.md)
- [After a recovery, each command waited 2 s for a node whose dial hung](recovery/command-awaits-hanging-dial.md)
- [After a recovery, a sound pack before a wholly lost pack is unusable](recovery/rcv8-lost-pack-strands-earlier-packs.md)
- [A replaced order's tail made a later plan report a fork](recovery/rcv8-replaced-orders-tail-spoils-bucket.md)
- [A plan kept a deposed leader's tail in place of saved writes](recovery/simulated-base-omits-a-root.md)
- [A wiped voter refused the second of two recovery orders in a row](recovery/simulated-rejoin-after-recovery.md)
- [A plan could not join states that each lacked a row which had changed between them](recovery/plan-joins-no-rows-that-changed.md)
- [A damaged last write could be signed away as an ordinary loss](recovery/damaged-last-write-passes-for-loss.md)
- [A recovery carried ledger time to a date that fast clocks had left](recovery/recovery-carries-time-ahead.md)
- [A plan took no entry from a receipt](recovery/plan-takes-no-entry-from-receipt.md)
- [A plan dropped the writes after a bucket's last root entry](recovery/plan-drops-writes-past-last-root.md)
- [A recovery lost the request that a pack's end had cut](recovery/request-cut-by-a-packs-end.md)

## Upgrades

Earlier releases, their data, and the way from one release to the next.

- [The changelog left out changes that break a program](upgrades/changelog-omits-breaks.md)
- [An upgrade took the stale store of `node migrate`, and deleted the current state](upgrades/early-store-replaces-current-state.md)
- [A young ledger's archive volume was called "not mounted" after the upgrade from 0.2.0](upgrades/empty-archive-volume-stalls-upgrade.md)
- [`export` said "refused" against nodes of 0.1.0](upgrades/export-against-old-nodes.md)
- [Another ledger's unmarked state was moved before it was refused](upgrades/foreign-state-is-moved.md)
- [A first start that ended early made the folder look moved](upgrades/killed-first-start-stalls-upgrade.md)
- [At the first start on 0.3.0, a late archive volume behind a bind mount was taken for an empty disk](upgrades/late-archive-volume-at-upgrade.md)
- [After a trial, `node migrate` found no state of 0.1.0 on a volume](upgrades/migrate-misses-state-on-volume.md)
- [One start of a release before it was accepted stopped the ledger for good](upgrades/no-way-back.md)
- [One stray copy in a hundred from a client of 0.2.0 is saved late](upgrades/old-client-stray-copy.md)
- [Through a follower of 0.2.0, a later write passed an earlier one on its key](upgrades/old-follower-loses-key-order.md)
- [A peer's volume of 0.1.0 can pass at the upgrade](upgrades/peers-volume-of-0.1.0.md)
- [A node that had tried a release and gone back distrusted its own disk](upgrades/second-upgrade-distrusts-disk.md)
- [The store of a trial won over the newer one of 0.1.0](upgrades/stale-store.md)
- [A successor got no list from nodes of 0.2.0 while anyone wrote](upgrades/successor-list-fails-on-old-nodes.md)
- [After a return to 0.1.0, an old copy passed for current](upgrades/trial-copy-loses-writes.md)
- [The old copy of a trial passed for current if the counters' file times were out of order](upgrades/trial-copy-passes-by-file-times.md)
- [`/readyz` said to go on with a release that was not accepted](upgrades/unaccepted-release-says-go-on.md)
- [The upgrade from 0.1.0 pauses writes (now by design)](upgrades/upgrade-from-0.1.0-pauses-writes.md)
- [One start of 0.2.0 erased a noted vote, and the hidden counter vouched again](upgrades/vote-forgotten-after-back-and-up.md)
- [A vote from a disk in doubt was forgotten by going back to 0.2.0](upgrades/vote-forgotten-on-going-back.md)
- [While a node of 0.2.0 leads, members can get round a stricter rule (gone with that release)](upgrades/weaker-rule-under-leader-of-0.2.0.md)
- [A young ledger's late archive volume is not waited for at the upgrade](upgrades/young-archive-late-at-upgrade.md)
- [A release that was started before the vote changed the node's folder](upgrades/ops6-early-start-changes-folder.md)
- [A recovered node opened its folder under a release that was not accepted](upgrades/recovered-node-opens-too-soon.md)
- [Damaged voters of a recovery could not learn that their release was accepted](upgrades/damaged-new-voters-stay-closed.md)
- [A put that had timed out at a node of 0.4.0 replaced a later, confirmed put](upgrades/late-copy-through-old-node.md)

## Client

The SDK's results, repeats, order, sessions and choice of a node.

- [An auditor's write was "not now" for ever](client/auditor-write-not-now.md)
- [A checkpoint did not move the session](client/checkpoint-session.md)
- [A client kept the writes that a node never answered](client/client-keeps-unanswered-writes.md)
- [A client waited up to 16 s with near nodes that were stuck](client/client-stays-with-stuck-near-nodes.md)
- [After a lost reply and a repeat that was cut short, a write passed a later one](client/cut-repeat-loses-order.md)
- [A denial named a position before what it cited](client/denial-position.md)
- [Four ways to get stuck](client/four-ways-to-get-stuck.md)
- [Every call hung while the profile's disk stalled](client/frozen-profile-hangs-calls.md)
- [A full client turned away a caller that would have waited](client/full-client.md)
- [After a lost reply, a write was saved behind a later one whose call had given up](client/given-up-write-lets-earlier-pass.md)
- [A crowd of handshakes met the nodes as an outage ended](client/impatient-in-regions.md)
- [The repeat of a change of key was another write](client/key-change-repeat-is-not-the-same.md)
- [A first copy that arrived late let an earlier write on a key be saved after a later one](client/late-copy-loses-order.md)
- [After a lost reply, a write was saved behind a later one on its key](client/lost-reply-reorders-request.md)
- [A new profile could reach no node once the founding nodes had moved](client/new-profile-finds-no-node.md)
- [Writes that were "not now" held up the rest of their request](client/not-now-holds-up-request.md)
- [Writes ended as "not now" in a long outage](client/not-now-in-long-outage.md)
- ["Not now" that could never lift](client/not-now-never-lifts.md)
- [With 1% loss, a client left the sound majority for a stuck near node](client/one-percent-loss-bars-sound-nodes.md)
- [After a lost reply, a request's first write could be saved after its second](client/order-across-keys.md)
- [To keep the order after a lost reply, the client ended valid writes](client/order-guesses-end-valid-writes.md)
- [A client waits while its only node has no link to the leader](client/own-node-cut-from-leader.md)
- [A paused program took its pause for a hung disk](client/paused-program-drops-session.md)
- [A read is one node's word](client/read-is-one-nodes-word.md)
- [Linearizable reads spun for up to 5 s after a near node had paused](client/reads-spin-between-bar-and-shun.md)
- [A revoked key kept its detours, and its member got none](client/revoked-key-keeps-detours.md)
- [Clients asked a slow guide for ever more detours](client/slow-guide-gets-more-detours.md)
- [A client's reads stayed with a follower that answered none](client/reads-stay-on-hung-follower.md)
- [The refusal of a recalled copy was ignored](client/refusal-of-recalled-copy-ignored.md)
- [A valid write was given up because an old repeat followed it](client/repeat-overtakes-new-write.md)
- [The printed repeat saved another value](client/repeat-saves-other-value.md)
- [A reviewed refusal named a position before what it cited](client/reviewed-refusal-names-early-position.md)
- [A saved write that was sent again was called "not saved"](client/saved-repeat-called-not-saved.md)
- [A program was answered from before what another had just shown it](client/session-not-in-profile.md)
- [A session that two programs shared went backward](client/shared-session-goes-back.md)
- [After an outage a client stays with a near node whose line is narrow](client/slow-near-node-after-outage.md)
- [A refusal ended as "unconfirmed" just after nodes had restarted](client/refusal-unconfirmed-after-restarts.md)
- [A client with a slow clock waited 3 s for its first write](client/slow-clock-and-hanging-dials.md)
- [One lying node could block a client's session for good](client/refusal-position-blocks-session.md)
- [A client went by void entries after it had taken up a recovery order](client/void-facts-outlive-recovery.md)
- [After a failover, a write could pass an earlier one on its key](client/joined-request-loses-its-turn.md)
- [Later writes passed earlier ones on one key](client/submit-passes-same-key.md)
- [Behind a deep buffer, the client took its upload for a silent node](client/upload-behind-deep-buffer.md)
- [The client took its own upload for a silent node](client/upload-taken-for-silence.md)
- [One flapping follower held a bill's issue for 9 s](client/waits-on-flapping-follower.md)
- [The copy that checked a false refusal was saved, and the caller was told "not now"](client/lead4-false-refusal-hides-saved-write.md)
- [A session went backward after the client's machine lost power](client/lead4-session-goes-back-after-power-cut.md)
- [A put that had timed out overwrote the same client's later, confirmed put](client/rec4-late-copy-overwrites.md)
- [A write that timed out took another write's rule, and was then called "never sent"](client/rec4-timeout-borrows-needs-approval.md)
- [`status` called a sound ledger dead when it could not ask the voters](client/rec5-own-node-status-calls-ledger-dead.md)
- [A client kept a detour through a retired node, and never found its direct way](client/rec5-retired-guide-strands-client.md)
- [A node that had missed its retirement never told its clients of the new nodes](client/rec5-retiree-hides-new-nodes.md)
- [The repeat that a command printed while its HSM was away was a new write at each run](client/sdk5-hsm-repeat-draws-twice.md)
- [A leaver's unapproved instructions hid those of its successor](client/sdk5-leavers-instructions-hide-successors.md)
- [The list of issued bills was refused to a leaver, and left its bills out for its successor](client/trade4-issued-list-after-leaving.md)
- [The carrier's list showed a lapsed offer as one that still locked the bill](client/trade4-issued-list-hides-lapse.md)
- [`status` still called unreached voters down if it had found the leader](client/title5-status-miscounts-unreached-voters.md)
- [A dossier was called refused after its certification had been saved](client/out5-dossier-refused-after-saving.md)
- [A client of 0.4.0 was shut out of a record by its own fence](client/out5-old-client-fences-itself-off.md)
- [A client of 0.4.0 could not write to existing rows while ledger time stood](client/out5-old-client-stalls-while-time-stands.md)
- [A token that gives its public key as a bit string could not be used](client/field4-hsm-bit-string-point.md)
- [A token that was write-protected, or short of sessions, signed nothing](client/field4-hsm-needs-four-rw-sessions.md)
- [One command asked its HSM for 30 signatures](client/field4-slow-hsm-signs-for-every-node.md)
- [A profile's hung disk kept its client from learning of new nodes, and from closing](client/hung-profile-hides-new-nodes.md)
- [A leaver's preview of a conflict said "not now"](client/leavers-preview-says-not-now.md)
- [Beyond a cut route, a client tried its detours one after another (partly open)](client/rec4-route-cut-strands-own-node.md)
- [With its profile on a share, a client waited seconds for its receipts](client/sdk4-profile-on-share-stalls-writes.md)
- [Two votes on a hung governance HSM held up a gateway's trade](client/sdk5-hung-governance-hsm-stalls-trade.md)
- [A space after the PIN in its file cost one of the token's tries](client/space-after-pin-costs-a-try.md)
- [A client whose nodes had all retired named no remedy](client/stranded-client-not-told-of-seeds.md)
- [With a very slow HSM, `status` said that a sound network had lost its majority](client/dev6-slow-hsm-status-says-majority-down.md)
- [Commands that govern waited without a bound for a profile's hung disk](client/dev6-governing-command-ignores-hung-disk.md)
- [Commands that read a profile's files themselves waited while its disk hung](client/profile-files-read-without-bound.md)
- [A refusal is late after a failover to a bare majority (open)](client/refusals-after-failover.md)
- [On a starved machine, calls on detours can time out (open)](client/detours-on-one-core.md)
- [A client that reaches only a retired node is not served](client/retired-node-is-no-guide.md)
- [A stale read went backward on a profile that could not be written](client/unstored-session-goes-back.md)
- [A revoked key's repeat of a saved write is told "not now"](client/revoked-repeat-not-now.md)
- [A node that replayed its ledger after damage carried no detours](client/core7-replaying-node-is-no-guide.md)
- [A client stays with a node that keeps saying "busy"](client/client-stays-with-busy-node.md)
- [Writes that are given up quickly push a client's expiries ahead, and a late copy then overwrites a confirmed write](client/core8-cancelled-writes-push-expiry.md)
- [A running gateway went back on a read-only profile](client/cli8-read-only-session-goes-back.md)
- [A writer key can hold off its own revocation, and stop its member's other keys](client/core8-fences-block-revocation.md)
- [One client's timeouts shut a second client of that profile out of a record](client/core8-fences-starve-second-client.md)
- [After an accepted loss, a checked feed stalls though a majority is up](client/op8-feed-past-loss-never-agrees.md)
- [A node that is restarted while it rebuilds its state carries no detours](client/path8-restart-in-replay-is-no-guide.md)
- [A node that came back made its own clients late](client/return-makes-clients-late.md)
- [A client stayed with the leader over a path that turned slow](client/stays-on-slow-path.md)
- [A new connection over a very slow path takes more than the bound (a limit)](client/new-connection-on-a-slow-path.md)
- [A rotation deletes the only governance key](client/cli8-rotation-deletes-governance-key.md)
- [A saved repeat becomes a wrong call on a full disk](client/cli8-attempt-forgotten-on-full-disk.md)
- [A feed to a file is refused after a recovery that lost nothing](client/cli8-list-feed-refused-after-recovery.md)
- [A flag that was given twice kept its last value](client/repeated-flag-keeps-last.md)

## Trade

Bills, credits, documents and bulk issue.

- [One malformed file got ten sound ones refused](trade/bad-file-refuses-its-neighbours.md)
- [A bill that was paid for under version 1 could be paid for again](trade/bill-paid-for-twice.md)
- [A bulk issue committed to other text than its UTF-16 file held](trade/bulk-alters-utf16-document.md)
- [In bulk, a checksum or a signature became the bill](trade/bulk-by-product-takes-the-bill.md)
- [Copies of a file were issued as further bills](trade/bulk-issues-copies.md)
- [Bulk issue made a bill of the copy of a file that it had refused](trade/bulk-issues-copy-of-refused-file.md)
- [A bulk issue made a bill of a half-uploaded file](trade/bulk-issues-half-uploaded-file.md)
- [Bulk issued a broken upload that held a number of its own](trade/bulk-issues-partial-upload.md)
- [Bulk issue made a second bill of a JSON file that had been saved anew](trade/bulk-issues-resaved-copy.md)
- [A later document took the number of one that could not be parsed](trade/bulk-later-takes-number.md)
- [A bulk line's "file" was ignored beside "transportDocumentReference"](trade/bulk-line-ignores-file.md)
- [A line whose number was a JSON number lost it to a later line](trade/bulk-numeric-number-goes-to-later-line.md)
- [A bulk issue ran out of open files for its receipts](trade/bulk-receipts-run-out-of-files.md)
- [The printed repeat of a bulk issue took other bills](trade/bulk-repeat-not-tied.md)
- [A bulk rerun called live bills "refused"](trade/bulk-rerun-refuses-saved-bills.md)
- [A bulk rerun refused bills that 0.2.0 had saved](trade/bulk-rerun-refuses-saved.md)
- [A bulk rerun put a void issue's receipt over the live one](trade/bulk-rerun-replaces-live-receipt.md)
- [A checksum file becomes the bill while its document is not there yet](trade/by-product-alone-becomes-a-bill.md)
- [Certifying bills of carriers that do not exist grew every node's memory for good](trade/certify-grows-memory.md)
- [An issue that 0.2.0 had saved could not be repeated](trade/client-saved-issue-refused-after-upgrade.md)
- [A document with a consignee and an endorsee was saved, and then refused](trade/consignee-and-endorsee.md)
- [A dossier passed a forgery that held the true document](trade/dossier-passes-wrapped-forgery.md)
- [A document in an envelope became the opposite kind of bill](trade/envelope-gets-wrong-kind.md)
- [The order of an envelope's keys decided a bill's terms](trade/envelope-key-order-decides.md)
- [A document in an envelope was issued under a number that contradicts it](trade/envelope-number-contradicts.md)
- [The SDK panicked on an issue by commitment that it should have refused](trade/issue-panics-without-file.md)
- [A bill with very many notes could not be issued again](trade/long-bill-cannot-be-reissued.md)
- [An accepted loss kept a void bill from being issued again](trade/loss-blocks-reissue.md)
- [A bulk rerun stopped at issues that lie in an accepted loss](trade/lost-issue-stops-bulk.md)
- [`bill show --file` exited 1 for the live document if the receipt had no salt](trade/no-salt-called-not-live.md)
- [A document that named its consignee by a number went to bearer unasked](trade/numeric-consignee-goes-to-bearer.md)
- [A refusal turned into a wrong call](trade/only-drawing.md)
- [A refused issue turns into "saved" once the bill has been issued with --blank](trade/refused-issue-turns-saved.md)
- ["Refused" was not always final](trade/refused-not-final.md)
- [The repeat of a reissue was refused for ever](trade/reissue-repeat-refused.md)
- [The repeat of an issue that 0.2.0 had saved was refused](trade/saved-issue-refused-after-upgrade.md)
- [More issues that 0.2.0 had saved were refused on a repeat](trade/saved-issue-still-refused.md)
- [A straight bill went to bearer if its number came from a flag](trade/straight-bill-goes-to-bearer.md)
- [A successor made a void document live again unasked](trade/successor-revives-void-document.md)
- [A straight bill in an envelope still went to bearer](trade/terms-still-missed.md)
- [What a tester found once bearer was no default](trade/titles-and-files-after-the-change.md)
- [A void document became live again unasked](trade/void-document-live-unasked.md)
- [A waybill to order inside an envelope was issued](trade/waybill-to-order-in-envelope.md)
- [A title in free text made a bill to bearer](trade/lead4-free-text-title-goes-to-bearer.md)
- [An offer's defaults sold a bill without its title](trade/lead4-offer-strands-title.md)
- [One key could endorse or surrender a bill that needed two to be transferred](trade/lead4-one-key-passes-transfer-demand.md)
- [A stray copy saved a cancelled transfer, and its sender had not been told of that copy](trade/rec4-cancelled-write-saved-by-stray.md)
- [A line with "blank": false went to bearer](trade/sdk4-blank-false-goes-to-bearer.md)
- [A sorted manifest lost the bills above its header](trade/sdk4-sorted-manifest-drops-bills.md)
- [A bulk issue called a bill refused while its instruction waited for approval](trade/sdk5-bulk-refused-bill-is-approved.md)
- [`bill dossier` exited 2 after it had saved its certification](trade/sdk5-dossier-exits-2-after-saving.md)
- [After a takeover, the repeat of the leaver's presentation drew on the credit again](trade/sdk5-successor-repeat-draws-twice.md)
- [The approval of a cancelled presentation used up another instruction](trade/trade4-approval-uses-other-instruction.md)
- [A retry filed a cancelled presentation again once one of its bills had changed](trade/trade4-cancelled-presentation-filed-again.md)
- [A retry saved a cancelled transfer once the demand was lifted](trade/trade4-cancelled-write-saved-by-retry.md)
- [A cancelled offline approval later exited 0, and named its own key as the approver](trade/trade4-ended-draft-turns-saved.md)
- [A paper bill was issued as an electronic one](trade/trade4-paper-bill-issued-to-bearer.md)
- [No presentation with a bill could be approved](trade/trade4-presentation-never-approved.md)
- [A preview said "refused" of a presentation that was only "not now"](trade/trade4-preview-refuses-presentation.md)
- [A client of 0.4.0 saved the retry of a cancelled presentation](trade/ctl5-old-gateway-saves-cancelled-presentation.md)
- [Under a leader of 0.4.0, one key saved a surrender that its preview said would be filed](trade/ctl5-preview-promises-filing-on-old-leader.md)
- [A successor's repeat was called refused, and then saved by its approval](trade/out5-successor-refused-repeat-is-approved.md)
- [A successor's repeat of a put overwrote a later value](trade/out5-successor-repeat-overwrites-record.md)
- [A successor that repeated a presentation in its own name drew twice](trade/out5-successor-same-request-draws-twice.md)
- [A bulk issue's `--blank` reached bills "to order of" a bank, if they were wrapped or lacked a field](trade/title5-default-blank-reaches-doubt.md)
- [Ditto marks at the left of a manifest dropped every other bill](trade/title5-ditto-marks-drop-bills.md)
- [One key saved the repeat of a cancelled certification](trade/cli6-cancelled-certification-saved.md)
- [An honour that had been refused was saved once a vote named another successor](trade/cli6-refused-honour-saved-after-new-successor.md)
- [A successor that had left could not preview or file the events of its drawings](trade/cli6-successor-that-left-cannot-preview.md)
- [Without `--version`, a member consented to terms that had replaced the ones it read](trade/default-consents-to-replaced-terms.md)
- [A successor could not draw on an inherited credit with a new bill](trade/trade4-inherited-credit-takes-no-bill.md)
- [A take without a version still consented to a new holder's offer](trade/dev6-take-consents-after-new-holder.md)
- [A confirmer accepted, without a version, an amendment that had replaced the one it read](trade/dev6-confirmer-accepts-replaced-amendment.md)
- [A presentation that 0.4.0 has refused is saved under version 5](trade/dev6-refused-presentation-saved-after-upgrade.md)
- [A call that was cancelled before version 5 was saved once its bill had changed](trade/call-cancelled-before-version-5.md)
- [A second bulk issue over the same items crashed the program](trade/dev6-second-bulk-pass-panics.md)
- [An approval took another document for the filed one](trade/cli7-approval-takes-another-document.md)
- [An issue committed to a part of its file, and said nothing](trade/cli7-issue-commits-to-part-of-file.md)
- [A forged bill that held the true one got good title](trade/cli7-wrapped-forgery-gets-good-title.md)
- [A forgery inside a request's own field gets good title with no caveat](trade/doc7-forgery-in-request-field.md)
- [A request with a field of its own is issued, and then fails against its receipt](trade/doc7-issued-file-fails-own-receipt.md)
- [A document that replaced a pledged bill was issued, and both were live](trade/replaced-bill-stays-live.md)
- [An issuer reimbursed for a bill that had gone to a third bank](trade/reimbursed-for-a-gone-bill.md)
- [A paid bill was paid for again under new numbers](trade/paid-again-under-new-numbers.md)
- [A holder's return ended a third bank's title](trade/return-ended-a-third-banks-title.md)
- [The nominated bank was repaid twice](trade/nominated-bank-repaid-twice.md)
- [An MT707 lost a term whose field did not begin its line](trade/swift-term-lost-in-a-damaged-line.md)
- [An issuer that had succeeded the nominated bank could not repay the confirmer](trade/successor-issuer-could-not-repay-confirmer.md)
- [The feed did not say what an acceptance made of its bill](trade/accept-hid-its-outcome.md)
- [A credit was saved on terms that its MT700 contradicts](trade/credit-contradicts-its-file.md)
- [An amendment ignored its currency, and a tolerance in words](trade/amendment-ignored-currency-and-words.md)
- [Three ways to a wrong share through a SWIFT message](trade/swift-messages-gave-wrong-shares.md)
- [Two answers about a replacement misled the carrier](trade/replacement-receipts-misled.md)
- [The first form of sealing trusted old seeds and false payees](trade/sealing-trusted-too-much.md)
- [A client that was behind leaked numbers, approved blindly and denied saved writes](trade/sealing-answered-from-stale-knowledge.md)
- [The printed repeat of a sealed write had no reference](trade/sealed-repeat-had-no-reference.md)
- [A recovery let rivals read a number, or its next issue](trade/recovery-opened-sealed-bills.md)
- [An offline approval granted a bill to a stolen key](trade/draft-granted-to-a-stolen-key.md)
- [An issuer that had just sealed waited for its whole feed](trade/issues-waited-for-the-book.md)
- [A dry run passed what could not be sealed, and two hints misled](trade/sealed-dry-run-and-hints.md)
- [The check for twins could tell a rival's node a sealed number](trade/a-twin-check-told-rivals-the-number.md)
- [Reviewing a presentation stopped the nodes of an upgraded ledger](trade/a-review-of-old-filings-stopped-nodes.md)
- [An approver could not see that a note was a grant](trade/a-grant-passed-for-a-note.md)
- [A member's first filing of a presentation stopped followers](trade/a-first-filing-stopped-followers.md)
- [A holder's own bill was called unreadable once its grant lay deep](trade/a-buried-grant-was-not-found.md)
- [The console and a command denied a sealed bill that they could not read](trade/an-unreadable-number-was-denied.md)
- [A feed under old seeds passed over the member's own bills](trade/a-feed-ran-on-under-old-seeds.md)
- [A search and the check of an MT700 took a sealed id for a number](trade/a-sealed-id-passed-for-a-number.md)

## Governance

Founding, votes, the guard on votes, and members' keys.

- [Cards of 0.2.0 founded a ledger that no release could run](governance/cards-of-020-found-dead-ledger.md)
- [The guard passed the loss of entries that a running, damaged retiree held](governance/damaged-retiree-passes-loss-guard.md)
- [The leader passed a vote that halted the ledger beside a cut link](governance/drop-beside-cut-link.md)
- [A retiree erased its key without its proof, and would not start](governance/full-disk-retiree-never-starts.md)
- [The guard counted on a voter that it had not heard](governance/guard-passes-halt-beside-far-node.md)
- [Two guarded votes halted the ledger together](governance/guarded-votes-halt.md)
- [A profile that had lost its writer key could not be mended](governance/key-add-in-profile-that-lost-its-key.md)
- [`key add` called a saved write refused, once its key was revoked](governance/key-add-refused-though-saved.md)
- [A change of key was taken for the repeat of another](governance/key-change-taken-for-a-repeat.md)
- [A killed `key adopt` left a second copy of the governance key](governance/killed-adopt-leaves-governance-key.md)
- [A `member create` or `node create` that was killed left a folder that it would not use again](governance/killed-create-blocks-folder.md)
- [A member could make `vote` fail for everyone on the proposal that removes it](governance/list-blocks-removal.md)
- [`propose loss --dry-run` accepted positions that do not exist](governance/loss-dry-run.md)
- [A valid proposal with 120 cards or more could never be made](governance/many-cards-never-proposed.md)
- [Members that left together could halt the ledger](governance/members-leave-together.md)
- [A member could keep distant members from voting it out, by moving its stopped node](governance/moves-starve-the-guard.md)
- [A node that lagged refused a new key for good](governance/new-key-refused.md)
- [Only the command could accept a loss beside a node that was gone](governance/no-anyway-in-sdk-or-gateway.md)
- [Cards of an earlier release founded a ledger that could not run](governance/old-cards-found-dead-ledger.md)
- [A paused `key rotate` left a live key behind, or put a revoked one back](governance/paused-rotate-leaves-live-key.md)
- [A proposal that had just passed was listed as lapsed](governance/proposal-listed-as-lapsed.md)
- [Before version 3, a change of members could be proposed that no votes would pass](governance/proposal-that-cannot-pass.md)
- [`propose file` refused a card that the ledger had proved](governance/propose-file-refuses-proved-card.md)
- [`propose --ref` read every proposal](governance/propose-ref-reads-all-proposals.md)
- [A recovery from a state lost entries that only a log had](governance/recovery-from-state-loses-log.md)
- [A disk and its own bucket did not add up to the whole history](governance/recovery-gap-after-bucket.md)
- [A late signature made a second order, which halted the new nodes (still possible if two members each make an order)](governance/recovery-orders-of-one-plan.md)
- [Void packs in a bucket blocked its audit and the next recovery](governance/recovery-void-packs.md)
- [A retiree that could not erase its key stopped](governance/read-only-key-ends-retiree.md)
- [A retiree went back to "keep it running" once its platform key was dropped](governance/retiree-on-dropped-platform.md)
- [A key that was shut out read on](governance/revoked-key-reads-on.md)
- [A governance key that was just revoked could trade](governance/revoked-key-trades.md)
- [A rise of `apply` stopped each leader](governance/rise-of-apply-stops-leaders.md)
- [A rotation whose new key had been revoked could never finish](governance/rotate-gives-revoked-key.md)
- [A `key rotate` before `key adopt` left a profile that could never rotate](governance/rotate-stuck-after-rekey.md)
- [A rotation that was cut short could not finish if its write was in an accepted loss](governance/rotate-stuck-at-loss.md)
- [A member with 16 keys could rotate none](governance/rotate-with-16-keys.md)
- [A proposer could give a newcomer a writer key of its own](governance/unshown-writer-key.md)
- [`up` started a node that was retired while it was down](governance/up-restarts-dead-retiree.md)
- [A vote past the guard halted the ledger](governance/vote-past-the-guard.md)
- [The weakest rule was the real limit on every other](governance/weakest-rule-limits-all.md)
- [A writer key could hold off its member's votes, and its own revocation](governance/writer-key-blocks-its-revocation.md)
- [Four voters became three without the flag that gives up the protection](governance/core4-lapsed-flag-drops-protection.md)
- [Proposals claimed a protection that was not in force](governance/core4-proposal-claims-protection.md)
- [A rotation to a key that could not sign blocked every later rotation](governance/field4-failed-hsm-rotation-blocks-all.md)
- [A member that had lost its only writer key had to bring its governance key online](governance/lost-writer-key-cannot-prepare.md)
- [A member that had left could not revoke a key from its vault](governance/trade4-leaver-cannot-prepare.md)
- [By default, up founded a ledger that one member could fork](governance/up-founds-an-odd-set.md)
- [An HSM that died between the drafts of a rotation blocked every later rotation](governance/ctl5-dead-hsm-blocks-offline-rotation.md)
- [A profile whose writer key was revoked could not draft a new one](governance/ctl5-revoked-profile-cannot-prepare.md)
- [The rotation of a revoked key gave a key that could only read, and said nothing](governance/trade4-rotation-drops-limits.md)
- [The rotation of a revoked key that was never limited gave one that could only read](governance/dev6-rotation-drops-unlimited-keys-rights.md)
- [Settings that could not work were accepted with no word](governance/settings-accepted-with-no-word.md)
- [Two runbooks left a member without its key for sealing](governance/runbooks-lacked-the-seal.md)

## Audit

Receipts, the verifiers, exports and the monitor.

- [A running monitor wrote over a file that had taken its anchor's place](audit/anchor-replaced-unread.md)
- [An export whose anchor was cut short was called invalid](audit/damaged-export-called-invalid.md)
- [The monitor moved an export's anchor while its tiles were away](audit/export-anchor-moved-while-tiles-away.md)
- [An export that had lost gaps.json was never mended](audit/export-cannot-mend-gaps-file.md)
- [A flipped hash beside a lost range stopped an export for good](audit/export-cannot-mend-hashes-of-lost-range.md)
- [An export gave up lost entries of which it held the only copy](audit/export-disowns-only-copy.md)
- [An export ignored lost entries in a bundle of another size, and could delete them](audit/export-ignores-restored-bundle.md)
- [An export refused a new volume, or its own leftover](audit/export-refuses-new-volume.md)
- [`export` saved no proof of a fork that was shorter than its folder](audit/export-saves-no-proof-of-shorter-fork.md)
- [An export could not go on once the entries beside its gap were lost too](audit/export-stuck-after-wider-loss.md)
- [No export could be made beside a retiree whose ledger ends inside an accepted loss](audit/export-stuck-beside-retiree.md)
- [The monitor moved an export's anchor, if that was a link](audit/export-with-linked-anchor-is-moved.md)
- [A majority can hide a broken rule behind a false loss](audit/false-loss-hides-broken-rule.md)
- [An export that was killed as it published was called invalid](audit/killed-export-called-invalid.md)
- [An anchor behind a link that led nowhere was replaced, and a fork was missed](audit/late-linked-anchor-misses-fork.md)
- [A symbolic link let an export's anchor be moved](audit/linked-anchor-moves-export.md)
- [One stale node inside a loss stopped the monitor from checking any other](audit/monitor-blinded-by-stale-node.md)
- [The monitor checked no node that was slow to reach](audit/monitor-far-nodes.md)
- [The monitor ignored HTTPS_PROXY](audit/monitor-ignores-proxy.md)
- [A running monitor missed the fork in which a retired set signs on](audit/monitor-misses-fork-of-retired-set.md)
- [A monitor moved the anchor of an export, which the audit then called invalid](audit/monitor-moves-anchor-of-export.md)
- [A monitor whose anchor lay in a lost range watched nothing](audit/monitor-own-anchor-in-loss.md)
- [The monitor quit as a wrong call if no node answered at its start](audit/monitor-quits-if-nodes-are-down.md)
- [True receipts were called invalid when the export could not tell](audit/old-export-calls-receipt-invalid.md)
- [Receipts just after a gap were called invalid](audit/receipt-beside-gap-called-invalid.md)
- [`--out` wrote over a salted receipt](audit/record-out-destroys-salt.md)
- [Renewing a receipt across a fork wrote over it](audit/renewal-destroys-proof-of-fork.md)
- [Renewing a spoilt receipt destroyed its salt](audit/renewal-destroys-salt.md)
- [The keys of a retired majority forge receipts that verify from the genesis (a limit)](audit/retired-keys-forge.md)
- [`--salt-from` needed the keys whose loss it is for](audit/salt-from-needs-lost-key.md)
- [The verifier page had no name for the proof of a card](audit/verifier-lacks-op-85.md)
- [The web verifier called receipts malformed after a vote on time](audit/verifier-lacks-resets.md)
- [`verify FOLDER` skipped a linked folder in silence](audit/verify-skips-linked-folder.md)
- [Updating a dossier destroyed the proof of a void transfer](audit/audit4-dossier-update-destroys-void-receipts.md)
- [A mistyped profile dropped the recovery order](audit/audit4-mistyped-profile-drops-order.md)
- [An audit passed a period whose end it had not seen](audit/audit4-until-valid-though-packs-stop-early.md)
- [Verifiers said yes to less than good title](audit/lead4-old-dossier-exits-0.md)
- [A demand for a fresh proof passed the proof of anything](audit/lead4-verify-passes-other-bill.md)
- [An audit called an accepted loss a fault if a member had left within it](audit/audit4-honest-loss-with-leaver-called-fault.md)
- [An audit without the recovery order called true packs invalid](audit/audit4-packs-after-recovery-called-invalid.md)
- [No period could be audited once the pack with a change of nodes was missing](audit/audit4-since-stuck-on-change-in-lost-pack.md)
- [A fault in the auditor's own files made a true receipt invalid](audit/audit4-stale-proof-calls-receipt-invalid.md)
- [A dossier was called invalid beside the request from which its bill was issued](audit/dossier-refuses-issuance-request.md)
- [An export that was interrupted in void entries blamed the nodes once](audit/export-interrupted-in-void-entries.md)
- [The command that checks a fork did not work after a recovery](audit/fork-command-lacks-order.md)
- [The monitor said that a hung node may have retired](audit/monitor-says-hung-node-retired.md)
- [An export blanked the only copy of lost entries, which its killed run had fetched](audit/ops5-export-overwrites-killed-runs-only-copy.md)
- [Without gaps.json an export could not prove entries of which it had the only copy](audit/ops5-lost-gaps-file-costs-held-entries.md)
- [A folder of packs failed its audit if it held an anchor.json](audit/packs-beside-anchor-called-invalid.md)
- [An older `--order` hid the newer one of the profile in `TIDEWATER_AS`](audit/title5-older-order-hides-default-profiles.md)
- [An accepted loss was called a fault once its proposal was lost](audit/aud5-lost-proposal-called-fault.md)
- [A gap with too few votes hid a fork from the audit](audit/aud5-unsettled-loss-hides-fork.md)
- [A void receipt got no verdict beside a void anchor or export](audit/aud5-void-receipt-gets-no-verdict.md)
- [`blame` named nobody if its search met an old accepted loss](audit/ops7-blame-stops-at-old-gap.md)
- [`audit` says that a bucket holds a lost range which it lacks](audit/op8-audit-claims-lost-range.md)
- [The verifier page was green without good title](audit/verifier-page-green-without-title.md)

## Back office

Feeds, lists, the gateway, the console and the commands.

- [Feeds left out events of a member's own bills](back-office/certify-missing-from-holders-feed.md)
- ["Sign and file" saved a write outright](back-office/console-filing-saves.md)
- [The next clerk at a browser could read a stored write](back-office/console-stores-in-the-clear.md)
- [The verifier page and the console said things that were not so](back-office/console-screens.md)
- [The list of credits left out drawings](back-office/credit-list-omits-drawings.md)
- [Before version 3, feeds left out events of a member's own bills](back-office/feed-before-version-3.md)
- [A feed's handler got a torn line](back-office/feed-exec-torn-line.md)
- [A feed glued an event to a torn line](back-office/feed-file-torn-line.md)
- [Feeds kept what was guessed during a loss after the range had come back](back-office/feed-index-outlasts-loss.md)
- [After a lost transfer or endorsement, a feed omitted events from before version 3](back-office/feed-omits-after-lost-move.md)
- [A followed feed stopped in silence at an accepted loss](back-office/followed-feed-hangs-at-loss.md)
- [The gateway dropped the events just before a loss](back-office/gateway-feed-skips-before-loss.md)
- [The gateway took an empty text for a field left out](back-office/gateway-honours-empty-amount.md)
- [The gateway took null for a guard that was left out](back-office/gateway-null-skips-check.md)
- [The gateway's unit gave a stop less time than the gateway promises](back-office/gateway-unit-cuts-stop-short.md)
- [A console tab that came back showed old data as current](back-office/hidden-tab-looks-current.md)
- [The guard's objection came as 503](back-office/history-held-status.md)
- [A feed's cursor passed events in a JSON list that had no end](back-office/killed-feed-list-passes-cursor.md)
- [A failed read passed for "not late"](back-office/late-drawing-answered-as-timely.md)
- [A leaver could not read the history of its own bill](back-office/leaver-history.md)
- [A list was not the state at its position](back-office/list-position.md)
- [A list of large drawings was refused](back-office/list-too-large.md)
- [One member's long-lived bills stopped the others' feeds](back-office/long-bills-stall-others-feeds.md)
- [One bill with many notes stopped everybody's feeds and receipts](back-office/many-notes-stall-all-feeds.md)
- [The gateway's limit on JSON values counted only commas](back-office/million-values-not-counted.md)
- [`--out /dev/stdout` replaced the file that the output was appended to](back-office/out-replaces-appended-file.md)
- [Each page of proposals held every proposal in memory](back-office/proposal-list-bloats-gateway.md)
- [Under a revoked key, commands exited 1 as if they had a verdict](back-office/revoked-key-gives-verdict.md)
- [Old feeds over many moved bills cost three times as much at every reading](back-office/short-pages-replay-again.md)
- [A gateway that was told to stop cut off an upload](back-office/sigterm-cuts-upload.md)
- [A successor's feed left out the leaver's events](back-office/successor-feed.md)
- [Wrong answers of the commands and pages, and the kind of each](back-office/wrong-answers-of-commands-and-pages.md)
- [Reads with too high a position held up the gateway's other callers](back-office/wrong-position-delays-others.md)
- [A power cut at the gateway lost the record of who had asked for saved writes](back-office/lead4-write-log-lost-in-power-cut.md)
- [The gateway called an early approval "refused", and saved the same request later](back-office/rec4-early-approval-refused.md)
- [While its profile's disk hung, a gateway answered no write](back-office/sdk4-hung-profile-hangs-gateway-writes.md)
- [A removed token went on reading the ledger through its open stream](back-office/sdk4-removed-token-streams-on.md)
- [The log of writes did not name a bill whose number came from its document](back-office/sdk4-write-log-lacks-bill.md)
- [After a full disk, a torn line in the log of writes hid the next one](back-office/sdk4-write-log-torn-line.md)
- [The list of decided proposals vanished behind 20 open ones](back-office/console-decided-list-vanishes.md)
- [An emptied second page said that nothing is waiting](back-office/console-empty-page-says-none.md)
- [The console's errors named the API's fields](back-office/console-names-api-fields.md)
- [Each of two checkers was told that her own key had approved](back-office/console-names-wrong-approver.md)
- [A proposer's note could turn its own text round](back-office/console-obeys-direction-overrides.md)
- [The console offered Approve for an approved instruction](back-office/console-offers-approved-instruction.md)
- [The console saved a presentation twice from two tabs](back-office/console-saves-twice-from-two-tabs.md)
- [The console said that nobody had issued a bill that exists](back-office/console-says-never-issued.md)
- [The console gave no warning of a last day that is past](back-office/console-takes-past-last-day.md)
- [The console took a vote on consequences that no longer held](back-office/console-votes-on-old-consequences.md)
- [A gateway sent no write if it could not list the folder of its empty log](back-office/ctl5-log-in-unlistable-folder-stops-writes.md)
- [Whoever restored a closed browser was signed in](back-office/sdk5-closed-browser-stays-signed-in.md)
- [The console showed a former holder as certified](back-office/sdk5-console-certifies-other-holder.md)
- [The console issued half of a bill.json as the bill](back-office/sdk5-console-issues-broken-json.md)
- [A step was answered with the receipt of an earlier one](back-office/sdk5-console-step-answers-with-old-write.md)
- [A new token signed with a removed token's key](back-office/sdk5-new-token-signs-with-old-profile.md)
- [A nested null switched dual control off](back-office/sdk5-null-lifts-dual-control.md)
- [A gateway whose key was revoked still moved bills](back-office/sdk5-revoked-gateway-writes-on.md)
- [One person's hung HSM held up every other token that has a profile](back-office/trade4-hung-hsm-stalls-other-tokens.md)
- [An empty "controls" switched dual control off](back-office/con5-empty-controls-lift-dual-control.md)
- [One token's hung HSM took previews and histories from its colleagues](back-office/con5-hung-hsm-fills-page-lane.md)
- [A gateway whose key was revoked still gave out salts](back-office/con5-revoked-gateway-gives-salts.md)
- [A slow reload left the token on the browser's disk](back-office/con5-slow-reload-leaves-token-on-disk.md)
- [The console voted a member out on an old list of its bills](back-office/con5-vote-on-old-unfinished-business.md)
- [A write was signed 50 s after its token had been removed](back-office/sdk5-removed-token-writes-on.md)
- [A bulk issue kept every bill, receipt and result in memory](back-office/bulk-issue-holds-every-bill.md)
- [A piped cursor that 0.4.0 had run last had no guard after a recovery](back-office/rcv6-old-pipes-mark-skips-new-events.md)
- [A feed missed a rename that came as it started](back-office/cli7-feed-misses-rename-at-start.md)
- [A gateway's log missed the writes just after its first named token](back-office/cli7-log-misses-writes-after-first-token.md)
- [A manifest issued a bill that its plan had refused](back-office/cli7-manifest-issues-noted-rival.md)
- [A piped feed went on though its unmarked events lay on a dropped fork](back-office/rcv7-pipe-on-dropped-fork.md)
- [The console saved a presentation twice](back-office/console-forgets-unseen-write.md)
- [Screens said "nothing" where they had not looked](back-office/screens-make-facts-of-silence.md)
- [A supervised gateway tried a wrong PIN every 2 s](back-office/restarts-use-up-pin-tries.md)
- [A gateway that could not open its log of writes was ready](back-office/ready-without-write-log.md)
- [A renewed certificate that could not be loaded was passed over in silence](back-office/bad-renewal-is-silent.md)
- [A node that left its owner's Prometheus targets raised no alert](back-office/vanished-node-no-alert.md)
- [Under staff sign-in, a filer could approve in two ways](back-office/filer-approves-own-write.md)
- [One person counted as two, by an access token](back-office/one-person-under-two-subs.md)

## Lab

The tests themselves.

- [`generate` failed five minutes after the network's last clock entry](lab/generate-stops-after-five-minutes.md)
- [A far region's benchmark "did not end in time" (unexplained)](lab/far-benchmark-ends-late.md)
- [Three fixes were tested only by seeds that could drift](lab/fixes-rested-on-seeds.md)
- [`FuzzApply` failed once as its time ran out](lab/fuzz-fails-as-its-time-ends.md)
- [The test of a leader's hung reads once met no read](lab/hung-reads-test-met-no-read.md)
- [The test of unread key updates hung for a quarter of an hour](lab/key-update-test-hangs.md)
- [A paused node was gone, with nothing in its log (no fault of the product shown)](lab/paused-node-gone.md)
- [The lab's proxy ran out of descriptors during a long cut](lab/proxy-ran-out-of-descriptors.md)
- [The race detector crashes in tests that use a fake clock](lab/race-detector-crashes-in-bubbles.md)
- [The race tests of `store` took 225 s, and once 691 s](lab/store-race-tests-slow.md)
- [The fault suite could not judge back offices across a rise of apply](lab/suite-cannot-judge-rise-of-apply.md)
- [Two tests rested on chance](lab/tests-that-rested-on-chance.md)
- [Expected failures could hide a loss, a crash or a case that never ran](lab/expected-failures-hid-others.md)
- [The disaster tests asked the product how many recoveries there had been](lab/judge-counts-by-the-product.md)
- [Three tests failed now and then in their set-up](lab/three-races-in-new-set-ups.md)
- [The test of a long link's strands failed once in CI (cause inferred)](lab/long-link-test-starved.md)
- [A test of a bucket's snapshot went on before the bucket had one](lab/bucket-test-took-archives-snapshot.md)
- [Scenarios of damage passed although they had done no damage](lab/missed-flips-passed.md)
- [The fault suite sent no write under dual control, and no offer](lab/suite-had-no-dual-control.md)
- [Two laws of trade excused more than a successor's presentation](lab/laws-too-wide-for-successors.md)
- [The test of an upgrade began to fail when its stored network turned a day old](lab/stored-network-turned-a-day-old.md)
- [The console's check removed files that other builds were embedding](lab/console-check-removed-embedded-files.md)
- [A test damaged a bundle that one node still had in memory](lab/first-bundle-stayed-in-memory.md)
- [The drill of two recoveries ran out of time in its last audit](lab/two-recoveries-outlast-their-time.md)
- [Five tests assumed a quick machine](lab/tests-that-assumed-speed.md)
- [The simulator demanded progress where no majority was up](lab/progress-demanded-without-a-majority.md)
