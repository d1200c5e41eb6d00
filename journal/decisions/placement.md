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
