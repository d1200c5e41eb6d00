# The consensus core

## Why it is ours

A receipt must prove commit to someone who trusts no single operator. CCF, the nearest system, shares one service key
among its nodes and trusts an enclave to hide it; with our stand-in platform, any operator could then forge receipts. A
leader's signature alone proves nothing either, since a signed tail can be rolled back. So a follower's acknowledgement
is its signature, and a majority of them is the proof. That changes Raft's commit rule, its log and its change of
membership, which is most of what a Raft library is.

CCF drops the unsigned tail at an election. We adopt it: elections stay exactly Raft's, and no follower has to forget
entries that it has acknowledged, the shape of CCF's #5674 and #7618.

The rules were first run in a small model with no crypto or disk. It passed 300,000 seeds. The first draft had passed
two reviews on paper with two holes that the model found: an unconfirmed node's syncs advanced the platform counter
(a leader without a saved write in 233 of 20,000 seeds), and the counter's advance was not itself synced (86 of 20,000).
Three other mistakes lost safety in only 3 to 5 seeds of 20,000, which is why our simulator aims its faults and why the
rare cases are also scripts.

## Where the code departs from the first draft

**Logs match by Merkle root.** No entry stores a term, which saves bytes on two billion entries a year, and the tree is
there anyway. A root compares the whole prefix, so Raft's search backward by term is not needed. A rejection names the
size through which the follower is sure, its commit point or what this leader has sent, and the leader goes back once.
The alternative, the follower's own size, is not always a unit boundary of the leader's log. The cost is a resend of
the uncommitted tail, which is bounded.

**Epochs, not a probing state.** With a full pipeline one gap draws a rejection for each append in flight. Numbering the
steps back makes all but the first harmless, and covers delayed rejections (CCF #5324, #3723) with the same line.

**Waypoints.** The draft kept only the newest certificate. A follower far behind could then commit nothing until it
reached the tip, and would hold all that it had replayed in memory. The ledger keeps one every 8,192 entries or 4 MB.

**The link is inside the handover.** The draft had the handover hold the joint certificate. It holds the transition's
path too, so the lineage is ledger state, and a node that joined from a snapshot can hand it out. For the same reason
there is no snapshot point during a transition: a node started there could not make that path. A side effect is that
`apply` itself rejects an early handover; to plant that bug we had to break two packages.

**Entries wait for their root entry.** The draft streams entries at once. A follower can sign nothing before the root
entry, so streaming would cost it a second message and a second sync.

**A node counts after its first stamp, not at confirmation.** In the model, confirming and syncing are one step. Here
they are not, and a joiner could report itself confirmed, be made a voter, and crash with an unstamped disk. If the new
set needed it, nothing could ever confirm it. This turned up while writing the simulator's rule for "intact disk".

**The window follows what is synced,** not what is received, so a slow disk or state store slows the stream and memory
stays bounded.

**A date is judged by the median clock too.** The draft has a follower refuse what is dated far ahead, and we first
read that as ahead of its own clock. The fault suite set one clock 1.7 hours back and restarted three of seven nodes:
nothing committed for 2.86 s, though a majority was up. The simulator had missed it because its skews stayed within the
bound. Followers now read the other voters' clocks from pings. Judging by the last committed date plus the time since
would trust nobody, but fails after a restart on an idle ledger.

The leader's side took two mends. With four of seven nodes down, the fault suite moved the clocks of the other three, and
the leader dated an entry 29 minutes ahead: it took the median of the clocks that it knew, and trusted its own. The four
came back and refused that entry, and its three holders won four elections in turn, 3.95 s in all. With one more node up,
the date would have committed for good. A leader now goes only as far as a majority of all voters is known to have. The
price is that ledger time stands still while a bare majority includes a slow clock, which can be undone; a jump cannot.

**The wait for the others ends when it is futile.** After a blackout every node sat out 600 ms for a leader that could
not exist. Counting the wait from the start of the process would have let a long replay use it up, and a machine
restored with its counter would then trust itself while the others could have caught it. Instead nodes tell each other
that they are starting, and stop waiting once the rest are no quorum.

**A leader with holes passes the lead.** On separate machines a joiner won an election while it was still filling in
its history. It could not answer resends of old writes, which waited 20 s with six whole voters up.

## When to cut a root entry

At once if none is in flight, else at a fixed interval. We built five intervals and ran each three times in turn:
`tidewater bench --rate 25000 --duration 6s`, 7 nodes on 32 cores that other work kept at a load of 38 to 82. The third
pass was swamped (p99 up to 983 ms) and is left out.

| interval | p50, ms | p99, ms | CPU of all nodes, s |
|---|---|---|---|
| 0.25 ms | 6.3, 7.4 | 24.0, 26.1 | 64, 59 |
| 0.5 ms | 5.3, 7.9 | 16.2, 27.3 | 57, 55 |
| 1 ms | 6.4, 5.5 | 17.5, 21.3 | 54, 55 |
| 2 ms | 6.3, 7.2 | 16.7, 19.0 | 50, 51 |
| one in flight | 8.3, 8.3 | 23.7, 30.3 | 48, 45 |

Noise hides any difference in wait from 0.5 to 2 ms. One in flight is cheapest and slowest, and on a long link it would
cost up to a second round trip. We kept 1 ms. A quiet machine might show a shorter interval to be better.

## Losing a leader

A closed connection starts an election at once. All voters see it in the same millisecond, so they stand in a fixed
order, 10 ms apart. On long links that is no separation, so a campaign that meets a better one gives way, once. With
7 voters in three simulated regions, failover takes one term and seven hops: 284 ms at an 80 ms round trip, 633 ms at
180 ms. The script first allowed four round trips under 10 ms of jitter a hop, which seven hops meet only by luck; an
unrelated change of the random stream showed it. It now counts hops, with jitter and without.

Timers run on a clock that leaves out the node's own pauses: no step counts for more than two heartbeats. That one rule
replaces a special case for each timeout.

On real processes, 7 nodes at 25,000 writes/s, with the machine's load at 83 to 114, three runs each:

| the leader gets | longest wait of any write, ms |
|---|---|
| SIGKILL | 104, 147, 166 |
| SIGTERM | 61, 41, 58 |
| SIGSTOP | 849, 724, 858 |

Each run had one election. In the first, a new leader stood 5 ms after the connections closed.

A new leader first guessed that each follower held its whole log, and lost a round trip on each that did not. Under load
some always lag. A vote now says how much the voter shares, and in the simulator a backlog commits in one round trip.

### A leader with slow links

The fault suite delayed the leader's links by 475 ms each way. It kept its majority, so it kept the lead, and writes
waited 3.25 s while five voters were perfectly connected. Moving the lead by distance was too slow for this: it takes
the least of eight samples, so that noise never moves it.

A late round alone is the wrong signal, because under overload every leader's heartbeats queue behind its entries, and
the lead would go round in circles. Nothing queues on the way back. So the leader resigns only if the acknowledgements,
by the clock readings that they carry, are late too. It does not drain first, which would take more trips over the same
links. That seed's worst wait became 1.04 s. The script for it first demanded 600 ms, which forgot that the resignation
itself travels for 440 ms; it now has the limit of a silent leader, 1 s, and takes 950 ms.

That fix had a bug of its own. The leader stayed out of elections for 2 s afterwards, and the rule also fires when the
others have just died. A bare majority that needed its log then waited 2.1 s. The simulator showed it in 3 of the first
14,000 seeds. It now waits one heartbeat.

It had a second. On separate machines 180 ms apart, the first burst of a benchmark made a healthy leader resign. We had
counted 125 ms of silence as lateness, and while TCP finds its pace the acknowledgements come with such gaps. Ignoring
silence altogether took the slow-links script to 1.2 s, since the first late reply needs a whole round trip. Now silence
counts once it has lasted as long as the late round. That run also made us work out what a 512 KiB message
does on a cold link: nothing, for five round trips, which a follower takes for a dead leader. So a message is now no
larger than all in flight before it, which doubles as TCP's window does.

### An heir that cannot win

An invited heir first stood at once, as in Raft. Seed 10867 had a leader outside the new set, and an heir that reached
only that leader. The heir ended the term, the old leader won the next, and picked the same heir: 80 terms with no
handover. The model had not shown this because it picks at random. Random choice would cost a timeout for each bad
pick, so the heir now needs pre-votes, which voters grant despite a live leader. It costs a round trip.

## How a follower is fed, in 0.4.0

Heartbeats, acknowledgements and signatures have a lane of their own, and overtake entries. So a heartbeat names no position. While a follower
has not acknowledged all that it was sent, and no more is leaving or it has taken nothing for 100 ms, the leader sends an empty append with each heartbeat, which shows up any loss.

Each step back begins a new *epoch*, and the rejection of an earlier epoch's append does not count. A gap therefore causes one resend, however
many appends were in flight. A rejection may lower the leader's record of what a follower holds, since the node may
have come back with less. That is harmless: only signatures commit.

When a link comes back with over a thousand entries to send, the leader begins at what the follower last said that it had
synced. A follower more than 16 ms late gets its entries gathered, for an eighth of its lateness and at most 50 ms, since it
shares only a large message among its cores.

A leader may lack what follows a follower's matching point, because it came from a snapshot. It then also shows the follower its root just past the hole,
and goes on from there if the follower's own log has that root.

A far follower's window starts at 1 MiB in each term and on each link, and grows to 8 MiB by what the follower has synced. So entries do not queue
in a link that is still slow. It starts at 64 KiB for a node that is no voter, or that is so newly linked that its region is unknown. A voter that is over 4,096 entries behind gets the whole 8 MiB at once if commit needs it, unless its link is known to be narrow.
A new leader begins each voter's stream where its vote or pre-vote said that its log ends.

A follower that lags is fed from the ledger's files, and each read fills its window. The ledger keeps a certificate about every thousand entries, a
*waypoint*, so the follower commits as it goes, in bounded memory. A message ends at a waypoint once it has 4,096 entries, or names about 16,000 bills, and waits at a follower whose store lags. It asks for a snapshot if

- the leader lacks the entries,
- or its changes fill its memory before a certificate comes, as in history that was filled in from an export and so has no waypoints,
- or it lacks over a million entries and an eighth of the ledger. Just after a snapshot it keeps to the log instead, while that gains 8,000 entries a second on the leader.

Its acknowledgements say that it is fetching one, until that has got nowhere for 5 s. Its feed slows to a trickle meanwhile, unless the other
voters are too few, or a commit has waited 250 ms and a round trip. The leader marks no snapshot point during a transition. Where commit stands still, any node
[pins its state](../../internal/node/state/doc.go) at its last certified root entry instead.
