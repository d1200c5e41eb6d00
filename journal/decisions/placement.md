# Who leads, in one function

**The problem.** A leader gave up its role on grounds that were spread over six files of `Core`. Each had been added for one bug. Nobody could see in which order they applied, or test one without a network.

## The design

`Core` gathers plain facts at each heartbeat, and `placement.Decide` returns one decision and its memory for the next call. The rules are a list, with the most urgent first.
An operator's request sets a fact and calls the same function. A follower's two decisions, to make a trial unasked and to oust, are in `placement.Judge`.

- The messages by which the lead is passed stay in `consensus`, and so do elections. They are protocol, and `placement` only says when and to whom.
- A leader that most voters find invalid still stops in `Core`, since that is a rule of safety.
- We chose facts as data over an interface onto `Core`. An interface would allocate less, but this runs 20 times a second, and a test can write data down.

One story failed after the move. A heartbeat's word that the leader is excused had become one beat old, which delayed an ousting by 100 ms. The decision now comes before the heartbeats.

## Which rules earn their place

We switched each rule off in turn, and ran the simulator's stories.

| rule | without it |
|---|---|
| 17 of the 18 rules in the list, both of the follower's, and the correction for the farthest voter | a story fails |
| **deleted:** passing the lead when storage trails the others' by 250 ms | Nothing fails. The rule for 1 s remains. This one had moved the lead [on a starved host](busy-nodes.md), and needed an exception for surges. |
| **deleted:** calling off a leaving leader's attempt while it has no heir | Nothing fails, since writes go on during an attempt anyway. |
| passing the lead when the state store has not kept up for 1 s | Nothing failed, but we kept it and gave it a test. With both rules gone, a leader whose store hangs would say "busy" for good. |
| two guards against a needless move: no move for distance on a crowded path, and no ousting for links that were only cold | None of the stories about leaders failed. We kept them, since they can only prevent a move. |

The rule for lossy links, which was one of the 17, went later together with the fact that it read.

## What a lower bar for trials costs

A trial now asks for [twice the leader's rate](../bugs/consensus/narrow-leader-little-wider.md), and not four times. With real links in the simulator, and all pipes strained twice in a row, 1 seed of 50 then had a needless election.
The leader's links were still slowed from the first strain, and the voter's were fresh. We took that cost, since an election takes under a second and a narrow line can last for days.

A pass no longer decides once the leader's entries have been on time for 200 ms, since all lines may have been wide just then. A follower can still oust on such a pass for up to 1 s.

## The rules and their timers, in 0.4.0

Each acknowledgement says whether the follower's storage lags just now, whether it holds the whole history, whether it would rather not lead,
and whether it spends most of its time waiting for entries, which is *idle*.

**Storage.** The leader passes the lead to any voter that can take it, and resigns if none does, when the others are a quorum with sound storage and for 1 s

- the rows for a batch of writes have not come, while nothing commits or the followers are idle,
- or the others have committed what it has not synced,
- or its state store has not kept up.

A node whose read or sync has hung for 1 s also sends its clients to another. A leader stays if two voters that are well again have lost the lead in this way
within 10 s, since the work is then too slow anywhere. Its heartbeats say when writes have got nowhere for 2 s, so that no node reports itself ready.

**A narrow line.** A leader cannot tell whether its own line is narrow or all are, since the others' links carry next to nothing. So it has that tried.

1. For 500 ms, or 200 ms if the queue is long already, its entries arrive over 100 ms late at idle voters that are a quorum by themselves, and at under 4 MiB a second.
2. Its heartbeats ask one of them to send the other voters what the leader's links carry in 2 s, and at least 128 KiB. So a line must be twice as wide to draw the lead.
3. The voter passes if a quorum has had that within 1 s, and its own pings to a quorum take at most 50 ms longer than usual. If the leader's links are then still
   full, or commit is 400 ms late, the leader resigns and sends its clients away. For 10 minutes it would rather not lead.
   So would the voters that got its entries in time, since they are behind the same line. Like it, they stay out of elections for 2 s.
   On a short link its resignation would wait behind its entries. So a voter that has passed, and whom the leader's words keep reaching 200 ms late, tells the others to give the leader up.
4. If not, it asks the next after 1 s, then 2 s, and so on up to 32 s.

**Late words.** A request for a trial waits in a slow or full path like all else. So while there are writes each follower pings its leader every 100 ms, and says in its pings to the others when the
leader's messages are 250 ms longer under way than usual. Once idle voters that say so are a quorum, the first of them makes the trial unasked, with more ballast than the load has lately been.
If it passes and they still say so, it tells them to give the leader up. They put that leader's late entries aside for 1 s, so that none voids a vote.

Only a first trial, within 1 s of the first writes that were held back, decides by itself, and only under a leader that has once gone for 1 s without holding any back. Any other must be passed again 3 s later, since links that
have been narrow take that long to find that their path has widened. A node that has had to wait 50 ms for a processor in the last second is not idle, and blames no line. No trial is made while two nodes have resigned in this way within a minute, unless the present leader has had such a second.

The lead is passed in these cases:

| when | to whom |
|---|---|
| The leader is told to stop. It lets its log commit first, so that its clients get their receipts. | any voter; it resigns after 250 ms and five round trips |
| It lacks a part of the history. | a voter that has all of it |
| Its storage [fails the writes](../../docs/protocol.md#a-leader-is-judged-by-its-results). | any voter with sound storage; it resigns after 250 ms and five round trips |
| It has been reading entries for a follower for 5 s. | any voter with sound storage |
| A commit has waited 500 ms for slow disks, and the leader hears nothing from other voters. A voter that is catching up and stores as it goes does not count as slow. | a voter that may hear them |
| Commit needs a voter that lacks entries which the leader lacks too. | a voter that has them |
| For over a second, every quorum needs a voter whose answers are 200 ms late, and 100 ms of that is on the way back. Under mere overload the way back is clear. | a voter beyond the slow links |
| Another voter is nearer to a majority, by 15 ms and a quarter, for 5 s. | that voter |
| Within 20 s of an election, a voter of another region is as near to a majority, and 15 ms nearer to its farthest voter, for 5 s. A leader that was passed the lead keeps it, and one that left it for bad links does not get it back. | that voter |
| It has led for a day. | the next voter by name that is as near to a majority, within half of that margin, if there is one |
| Its operator [asks](../../docs/operations.md). For an hour it is then invited only if no other voter can lead. | the same or, if that cannot take it, the nearest that can, and last one that has been asked itself; it tries again every 5 s |

Timers count only the time for which the node itself runs. After a pause it gives a silent leader its 300 ms anew.
Waits that span a round trip grow by the measured one, or by 200 ms until it is measured.
