// Package consensus keeps the finer rules below, which docs/protocol.md leaves out. Read that page first, since it
// defines the words. The timers are in timing.go.
//
// # Root entries and signatures
//
// The leader appends a root entry at once if all earlier ones have committed, and otherwise after 1 to 8 ms, or longer if
// the followers or the links cannot keep up. From 2,000 requests a second it keeps root entries 2 to 3 ms apart in any case,
// or up to 5 far above the peak, since each costs every voter two syncs. It sends entries without waiting for its own
// sync, or for earlier acknowledgements.
//
// A voter signs every checkpoint that it can, and not only the newest, since voters that are at different points might
// otherwise never sign the same one. The mark is stored by the write to the platform counter that follows each sync anyway,
// so marks cost a commit no further sync or round trip.
//
// # Replication
//
// A follower whose log does not match an append rejects it, and names the size up to which it is sure to match the leader.
// So one step back repairs any difference. The entries of one request form a unit, which is replicated and dropped as a
// whole. A follower checks every signature and every rule on each entry that it applies, even if a certificate comes with
// the entry. A refused entry stays out of the follower's log, since a new leader adopts all that its log holds. A leader
// that resigns because its entries were refused stays out of the next election.
//
// A follower gives up a root entry only for a log that ends in a later term, or that is certified at least as far. Until the
// leader's entries reach that point, the follower holds them aside in memory. It then swaps the old end of its log for the
// new one in one step.
//
// A follower that lags is fed from the leader's files. Those keep a certificate about every thousand entries, so the
// follower commits as it goes, in bounded memory.
//
// # Elections
//
// Linux frees a dead process's memory before it closes its connections, so each node has a small second process,
// tidewater-deathwatch, that closes them at once.
//
// On long links campaigns overlap, and each split vote costs several round trips. So all voters rank campaigns in the same
// way, and a worse campaign waits briefly for a better one. The better log ranks first. Among equal logs, the voter that was
// nearer to the lost leader comes first, then a voter that is not about to retire, and then the lower name.
//
// A voter that cannot hear a quorum does not campaign, since the others would wait for it in vain. A node whose connection
// has just closed is passed over for a second, if the rest are a quorum without it. Otherwise a node on a failing link could
// win and lose the lead again and again.
//
// So that a dishonest node cannot use the terms up, a node takes a term past 2^32 only if it is within 1,024 of the term
// that a majority has told, or if nodes of two other members have reached it. Before version 6 it also takes any term up to
// the number of milliseconds since 1970.
//
// In a ledger that was founded before version 4 of apply, the leader passes the lead once the vote for version 4 has
// committed, so that a proved election follows.
//
// # Two stories
//
// The voters go on like this after a leader has signed rival root entries:
//
//  1. Each pre-vote carries the root entry at the voter's mark. A candidate whose log has a rival of that entry now holds
//     two signed entries that prove the lie, and sends them to the others.
//  2. A voter that has the proof logs it and leaves that term. It gives that leader no more votes until its own next start.
//  3. The voter asks the others about its uncommitted checkpoints of that term. A voter that has left the term, and whose
//     log lacks such a checkpoint, disowns it: it says that it will never sign it.
//  4. A checkpoint that a majority has disowned can never be certified, so the voter drops it. In an even set the proved
//     liar counts toward that majority.
//
// Of two rival stories, at least one is dropped in this way.
//
// # Coming back
//
// A node that starts sends the leader a nonce, and may trust its own disk if that nonce has not committed within 600 ms. The
// node does not wait that long if so many voters are starting that the rest are no quorum. An unconfirmed node stamps
// nothing, or a wiped node that had half caught up would pass for current at its next start.
//
// No stamp covers a vote that an unconfirmed node gives by its counter's mark, or after comparing logs. So the counter
// records the vote's term before the vote leaves, and no later start votes in that term again.
//
// # Changing the voters
//
// The leader appends the transition once all of these hold:
//
//   - The leader has committed the vote, and any earlier change, in its own term.
//   - Every added node is confirmed and keeps pace with the log.
//   - A majority of the new set is up and holds the whole history.
//   - A majority of the new set can each reach a majority of both sets. If enlistments are needed, a follower also reaches
//     the added nodes.
//   - No voter is catching up behind a full link. The leader waits at most 30 s for this.
//
// A leader that is not in the new set passes the lead into it before the handover.
//
// A new node is confirmed by a commit, and after the transition every commit may need that node. So a dishonest leader could
// halt the ledger by appending the transition too early. To prevent that, each new node signs an enlistment once it is
// confirmed. In an even set, followers refuse a transition unless the voters that stay and the nodes whose enlistments stand
// just before it are more than a bare majority of the new set. A node may have been wiped since it enlisted. So a follower
// also declines the transition unless that many have told it within 3 s that their disks are sound. It declines only while
// no voter but the leader holds the transition, and the others could elect one of themselves, so declining never halts the
// ledger.
//
// # Signatures between regions
//
// The leader takes far voters that are much nearer to each other than to itself for one region. A follower sends its
// signature to the leader and, if the leader is far, to the voters near itself. The leader passes on the other signatures
// that a region needs. So a client's node can assemble a certificate before the leader does.
//
// # Relays
//
// The leader sends one copy of each append to a far region. The voter that receives it, the relay, passes it on unchanged to
// the other voters there. So a byte crosses between two regions once. Entries that only one lagging voter needs also go
// through the relay, so that a single link finds out how much the path carries. The leader feeds its own neighbours itself,
// since the far regions wait for their signatures. To spare its uplink, it has them share a relay early in its term, in a
// surge, and for five minutes after a link was full, unless they and the leader are a majority.
//
// A relay keeps nothing, so the leader may pick another for any message, and does so when a relay fails, or keeps answering
// a few milliseconds later than its neighbours. Heartbeats and acknowledgements stay on the direct links. Nobody trusts a
// relay: if a relayed append would make a follower drop entries, refuse one or stop, the follower first asks the leader for
// that append directly.
//
// # Suppliers
//
// The leader names the supplier, and the supplier gives only committed entries, with their certificate. The leader feeds a
// voter itself again once the voter has caught up, and steps in if a supplier fails.
//
// A lagging voter whose leader falls silent does not wait for the election, because the next leader may need it for every
// commit. It forages: it picks as its supplier a voter that has a longer log, and that finds the leader silent too.
//
// # Spares and surges
//
// With 12 near voters the leader at once feeds nine of the eleven followers. The spares get entries after those are
// committed, about every 8 ms, so they sync far less often. A follower that has clients of its own is no spare. The leader
// feeds all followers at once whenever a commit is overdue or a link closes, and during a change of nodes or of the leader.
//
// In a surge the leader sends its near voters only three copies of each append, through relays. Round trips that are
// measured in a surge never make a link count as longer, since the queues would follow the lead to any other node.
//
// # Bounds
//
//   - The entries in one append: 512 KiB, or one unit. Past that, they go in another append.
//   - What a follower has been sent and has not synced: 8 MiB, or twice that behind a relay. Past that, its stream waits.
//   - Reads of the ledger's files for one follower: one at a time, of up to 8 MiB. Past that, its stream waits.
//   - Appends whose rows a follower has read ahead: 16. Past that, the others wait as they came, up to 64 MiB, and then in
//     the link.
//   - What is on the way to a far majority: what the links carry in a round trip and 150 ms. Past that, writes wait, and
//     then get "busy".
//   - The leader's uncommitted log: 16 MiB. Past that, writes get "busy". Those of a backlog get it at 12 MiB, which leaves
//     room for new ones.
//   - The leader's unsynced log: 64 MiB. Past that, writes get "busy".
//   - A follower's log past its last root entry: 32 MiB. Past that, the follower refuses the leader's entries.
//   - Any log past its commit point: 48 MiB. Past that, it takes only certified entries, and those that begin a term.
//   - The entries that a follower holds aside, less those that begin a term on a majority's votes: 64 MiB. Past that, the
//     follower fetches a snapshot.
//   - Changes that wait for the state store: 256 MiB. Past that, a leader says "busy" and passes the lead. A follower slows
//     its stream, or fetches a snapshot if most of the changes are uncommitted.
//   - The proof of the directory in a greeting between nodes: 256 KiB. Past that, it follows in pages, and only to a node
//     that lacks it.
package consensus
