# Elections on long links

## How we knew

To test previews, the simulator's random seeds were played again in three regions, with 10, 40 or 90 ms each way. Until then only
a few scripts had any distance. Of 20,000 seeds, about 12,300 reach the timed check, and five took 2.03 to 2.42 s for their first
write. All had a bare majority, and split votes.

(Two things in the new test were wrong first. It waited for a leader with nothing uncommitted, which long links never give. And it
kept the window of 1,000 bytes that some seeds draw, which cannot cover 180 ms in time.)

## What we tried

The same 20,000 seeds each time:

| change | over 2 s | p99.9 of the first write | worst |
|---|---|---|---|
| as it was | 5 | | 2.42 s |
| Give way once to each rival, not once in all. | 3 | 1.69 s | 2.84 s |
| Work the wait out lazily, from the distances to the rival and to those who gave pre-votes. | 3 | 1.55 s | 2.60 s |
| After a split, the better candidate stands again in one round trip. | 1 | 1.50 s | 2.01 s |

Then, over 60,000 seeds:

| change | over 2 s | worst |
|---|---|---|
| A leader that resigns for want of a majority abstains for 500 ms, not 50. | 1 | 2.33 s |
| A voter grants no pre-vote to a worse campaign while it awaits a better. | 0 | 1.94 s |

The first guess was that a node's one turn of giving way got used up. That was true, but the larger fault was the length of
the wait. It came from the round trip to the nearest majority, which is 0 just after a start, and which counts a near node that is
unconfirmed and cannot vote. So a node gave way for 50 ms on a link of 180, and stood on the pre-votes that it had asked for before.

The last seed had two candidates that could not hear each other, and shared their voters. Only the voters can settle that.

Seed 902556, found in review, then took 2.28 s. The best node was a term behind, and spent its campaign on learning that. A voter with
no leader now enters the term of a pre-vote that it grants.

## On real processes

The fault suite gained `--regions`, and we ran `mixed` with it for 4 minutes a seed, on 8-core machines. Waits are with a majority up.

| what it showed | wait | change | then |
|---|---|---|---|
| A leader cut off from a majority held on for 750 ms and a round trip, and its neighbours elect nobody meanwhile. Seed 3060, 180 ms. | 2.15 s | It resigns after 500 ms and a round trip. | 1.94 s |
| Voters lose their leader a moment apart, and a campaign that asked too early waited out a round trip. Seed 3060 again. | 1.94 s | It asks again every 25 ms for what it lacks. | 1.63 s; 1.81 s in a later run |
| The leader's connections were reset every 0.8 s. It got its distant links back just in time to stay, and never in time to commit. Seed 3107, 180 ms. | 2.93 s | With no connection to a quorum it resigns at once. | 1.92 s |
| The leader heard two slow disks, and not two sound voters (`starve`). | 5.0 s | It offers the lead; see below. | 0.53 to 0.65 s |

Shortening the first limit made three of 100,000 simulated seeds fail, at up to 2.51 s. With the second change, and a rerun that
allows for the farthest voter, the same 100,000 passed, with a worst of 1.81 s.

**A leader on slow disks cannot just resign.** If the silent voters are dead, nobody can do better, and elections on disks that take
3 s to sync would never end in a commit. So it invites an heir, and a voter with a slow disk gives an heir no pre-vote. The first
version went by what the voters say of their fitness, and did nothing in one round of three: sound voters remember a slow sync for
10 s. It now also looks at who has not stored the oldest uncommitted root.

## Giving way to those who cannot win

Three misses were left. Seed 3109 has 13 voters 180 ms apart, and makes the leader and three others deaf at once: 2.2 to 2.8 s.
Simulated seeds 1025514 and 1064195 took 2.03 and 2.34 s. We had put those down to a split vote and a handover, but in their traces
too voters give way to a well-ranked node that is deaf or half cut off. Such a node cannot know that it cannot win. We had ruled out
frequent pings between followers as too costly for 25 idle nodes. They cost nothing when they begin only after 100 ms of silence.

A change to elections sends a seed down another path, so a seed that now passes proves nothing. Each cause got a script, and we
judged by distributions. These are 500 runs of each fault on seven voters, to the first commit, in ms. "Mixed" is 10, 40 or 90 ms each way.

| fault | links | before: mean, p99, worst | after |
|---|---|---|---|
| The leader dies | mixed | 297, 653, 684 | 314, 642, 686 |
| The leader and two others go deaf | mixed | 1,348, 2,665, 2,926 | 1,043, 1,398, 1,571 |
| The leader and two others lose 60% of their links | 180 ms | 1,050, 2,019, 2,227 | 992, 1,327, 1,462 |
| The same | mixed | 730, 1,338, 1,921 | 749, 1,234, **2,142** |
| Five die, and two come back | mixed | 951, 1,353, 1,545 | 627, 999, 1,021 |
| All lose power | mixed | 341, 729, 795 | 352, 731, 888 |
| A three-way partition heals | 180 ms | 420, 829, 1,331 | 528, 813, 1,694 |

The last row's worst led to a floor under the measured round trip, and its mean is the price of not asking over links that seem dead.
The table was not taken again after that, or after the two last changes below.

The first draft won on such faults and was no better on random seeds, so we read the slowest of those:

| draft | seeds | p99 | p99.9 | worst |
|---|---|---|---|---|
| As released. | 8,000 | 1.15 s | 1.35 s | 1.58 s |
| Contact, and waits that begin when a node could stand. | 8,000 | 1.15 s | 1.44 s | 1.72 s |
| A new leader no longer counts on silent voters, and so feeds a far follower. That tail was not the election's at all. | 20,000 | 1.08 s | 1.30 s | 1.73 s |
| A campaign goes on in a term that it learns of; an unmeasured link counts as far; a leaving leader first serves; candidates wait one round trip, not two. | 20,000 | 1.06 s | 1.32 s | **2.20 s** |
| Two round trips again, since one cut off the rerun after a split. The worse rival outwaits the better. | 20,000 | 1.07 s | 1.25 s | 1.35 s |
| Fresh seeds, and a campaign asks over a new link at once. | 50,000 | 1.06 s | 1.26 s | 1.62 s |

**A wrong guess.** With contact known, a leader that resigned seemed to need no abstention. Seed 3109 held at 1.75 s, and in a second run
took 3.11 s: a leader whose connections kept being reset was back before the others stood, and won twice. Our quicker redial had helped it.
Now any node that loses its connections to a quorum sits out three round trips. One run since held, at 1.76 s.

## Candidates that cannot hear each other

That left the 2,142 ms above, which we put down to two such candidates splitting the vote twice. It was rarer than the 1 in 500 that we had
written down: 1 in 40,000 on mixed links, 3 in 10,000 at 180 ms, and with one-way cuts up to 4.3 s, after four splits. The traces showed four causes.

| cause | change |
|---|---|
| A voter that heard the failing leader to the last had no doubt, so it did not know whom it could reach. It campaigned with the best log, and the others gave way for 460 ms. | A voter pings whenever its leader does. A leader in doubt already pings often, also in the last release. |
| After a split that they could not see, both candidates waited about 550 ms, and then raced as before. | A candidate asks for pre-votes after one turn. Voters remember who stood, and hold the worse back until the better has had time to stand again. |
| A voter refused a candidate with a worse log, stood at once, and deposed it as it won. A loser's rerun without pre-votes did the same to a winner that it had not yet heard. | Whoever asks for a vote is a rival, and gets its turn. The rerun is gone. |
| Each of the two skipped the other's place in the order, so they asked at the same instant. | Only a closed connection forfeits the place. |

The leader and two others of seven lose links, at 180 ms, with the changes added in turn. Times are to the first commit, in s.

| | runs | cut both ways: p99.9, worst | one way: p99.9, worst |
|---|---|---|---|
| as released | 8,000 | 1.64, **2.04** | 1.95, **4.35** |
| pings with the leader | 8,000 | 1.30, 1.94 | 1.39, 1.93 |
| voters remember who stood, for a turn past their own wait | 8,000 | 1.30, **5.36** | 1.39, 1.93 |
| candidates ask after a turn, and no rerun | 8,000 | 1.30, 1.66 | 1.39, **2.90** |
| the worse is held back for longer, counted from the better's request | 16,000 | 1.30, 1.67 | 1.64, 1.88 |
| places in the order are kept | 16,000 | 1.31, 1.73 | 1.40, 1.85 |

**Holding the worse back for too short a time is worse than not at all.** It starts the worse just late enough to meet the better's next request for
votes, and with the jitter gone that repeats. The hold must outlast the wait of the better's *farthest* voter, and a round trip more. What we kept is
75 ms above the least that did; a longer one cost 0.2 s where the better could no longer win. A split that both can see now costs about a round trip and 35 ms more than the rerun did, by our count.

`TestRandomCuts` mixes all these cuts and links. Of 50,000 fresh seeds from 1,000,001, nine took over 2 s before, up to 2.52 s, and none after: the worst
was 1.83 s, and p99.9 fell from 1.78 to 1.40 s. A killed leader and a blackout take as long as before, and the worst with deaf voters fell from 1.48 to 1.32 s.

One split still costs about 0.5 s at 180 ms, which leaves little room. A long wait for a rival and a split in the same election could still pass 2 s; we saw none.

### What real processes then showed

`mixed`, seed 3109, 13 voters 180 ms apart, 1,000/s, on 8 cores, **broke the bound twice** with those changes.

| wait | what happened | change |
|---|---|---|
| 2.38 s | A leader with a slow disk could invite an heir only at the end of its attempt. It gave up and took writes, and the heir then ended the term with too short a log. The last release has the same race. | The attempt lasts until the heir has had time to stand. |
| 2.10 s | The links of the leader and four others were delayed. It took 0.66 s to resign, its resignation travelled for 0.36 s, and the winner waited about one turn for a rival. | See below. |

The simulator had no such fault, so we gave the leader and two others of seven an extra 100 to 600 ms each way. **The new pings had made a livelock:** in 12 of 1,500 runs
at 180 ms nothing committed for 20 s. A steady stream of late answers kept such a node in touch, so it won, resigned before its first acks came, and won again. An answer
that is later than a new leader would wait now counts for nothing. These are 1,000 runs each, by the greatest age that the newest committed write reached:

| links | as released: over 2 s, worst | now |
|---|---|---|
| 2 ms | 0, 1.53 s | 0, 1.55 s |
| 80 ms | 0, 1.96 s | 0, 1.86 s |
| 180 ms | 220, **4.27 s** | 106, **2.36 s** |

With both changes one run of seed 3109 held, at 1.72 s. We have not shown that the second miss had this cause.

At 180 ms a leader behind suddenly slow links still broke the bound; see [below](#a-leader-behind-suddenly-slow-links).

## Voters that ranked two candidates differently

Seed 5009529 of `TestInRegions` took 3.02 s, alone among 160,000. A transition from n1, n2 and n3 to n2, n3 and n6 was under way, and n3 was unconfirmed, so n1 and n6 each needed
the other's vote. They had equal logs, and stood within 40 ms of each other five times running.

Equal logs ranked by the order of the voters in the node's own roster, in which those that stay come first. So both candidates ranked n6 first. But n2 lacked the transition entry, and ranked
n1 first. It held n6 back for n1, while n1 waited for n6, and the two waits ended together.

**It was a livelock, and that seed had been lucky.** `TestCrashInTransition` kills all but a bare majority of each set while some voters lack the transition. In 10 of its first 8,000 seeds nothing
committed for 20 s, when the test gives up.

Equal logs hold the same roster, so the candidates never disagreed. Only a third voter could, and it cannot work the order out. So either the order must not depend on the log, or the candidates must tell it.

| equal logs rank by | over 2 s, of 8,000 | p99.9, worst | a leaving voter wins | mean time until the transition ends |
|---|---|---|---|---|
| the node's own roster, as released | 15 | 1.41 s, **over 20 s** | 11% | 0.77 s |
| name alone | 0 | 1.14, 1.20 s | 42% | 1.02 s |
| whether the request says that its sender is leaving, and then name (kept) | 0 | 1.14, 1.22 s | 11% | 0.74 s |

A leaving winner must pass the lead on, which stops writes a second time. By name alone, an old and a new candidate would also disagree during an upgrade. We did not try a hold that applies
only once: it leaves the wrong rank in place, and a hold that is too short has been worse than none.

The last release takes no new field. But it reads and ignores a nonce in a request for a pre-vote, and a flag in a request for a vote, so the word travels there. An old candidate says
nothing; a new node then goes by its own roster if the candidate's log begins with its own. **Until all nodes are upgraded the fault remains:** with half of the starts ranking and asking as
the last release does, 10 of those 15 seeds still failed, and no other.

The first write after the faults, on seeds from 5,000,001. About 60% of the seeds of the first three tests are timed.

| test | seeds | before: p99, p99.9, worst, in s | after |
|---|---|---|---|
| `TestSeeds` | 10,000 | 0.65, 0.72, 0.77 | 0.66, 0.72, 0.77 |
| `TestUnderBacklog` | 10,000 | 0.65, 0.72, 0.77 | 0.65, 0.72, 0.77 |
| `TestInRegions` | 30,000 | 1.05, 1.23, **3.02** | 1.04, 1.22, 1.96 |
| `TestRandomCuts` | 20,000 | 1.36, 1.39, 1.86 | the same |
| `TestCrashInTransition`, from 100,001 | 40,000 | | 1.02, 1.14, 1.21 |

Seed 5009529 now takes 0.51 s. The 1.96 s is seed 5008056, the only one over 1.5 s, and it runs as before: with no transition, 0.9 s passes before anyone stands, and then one vote splits.
On real processes `mixed`, seed 3109, 13 voters 180 ms apart, 1,000/s on 8 cores of a busy machine, held in its one run, at 1.92 s. That wait followed a muted leader, with one election and no split.

### A rival that is no voter here

The next independent check took 3.06 s at seed 7015202 of `TestCrashInTransition`. Two near voters lacked the transition, and the one node that had it was a distant joiner. They timed their waits for it by the
farthest voter *in their own log*, so one of them stood before the joiner's request could arrive, six times running. A rival's distance now counts too.
A checker then pointed out that followers ping only their own voters, so that distance is mostly the default of 200 ms. The cure is thus to take such a rival for far, until the term ends, even on a local network.

On 150,000 further seeds the old code failed once more, with no commit at all (1137209), and the new code never. The percentiles of that test, `TestInRegions`, `TestRandomCuts` and `TestSeeds` moved by 5 ms at most.

## A voter in the middle held back too briefly

That comparison also found seed 1200489 of `TestRandomCuts`, which took 4.08 s. Two candidates 180 ms apart cannot hear each other, and split the vote six times. The trace bore out our guess:
the one voter that could hold the worse back was 80 ms from everyone. It held for 410 ms, and the better's next request reached it after 460.

| option | why, or why not |
|---|---|
| The hold grows with each split. | A second split already costs 460 ms more, which makes 2.2 s in that seed. |
| The request carries its sender's round trip. | The last release refuses a request whose padding is not zero. And the wait that matters is that of the sender's farthest voter, by *its* distances. |
| The hold for a rival that has stood takes the round trip as at least 200 ms (kept). | It is 650 ms, and was 610 at 180 ms. It costs only where a candidate has stood, stays in touch and cannot win. |

The seed now takes 1.74 s, with one split. **No distribution shows the gain:** the fault is too rare. Even of 10,000 forced splits on mixed links, 30 needed a third term before and 31 after, and we did not read those.
The evidence is a script of that geometry, which split twice at three of its nine offsets, and now at none.

This does not replace the 200 ms that a rival from outside the node's roster is taken to be away, since that covers the wait before anyone has stood. Pinging every node of the directory would measure it. We did not try that.

## A winner whose links kept closing

Seed 73302 of `mixed --regions 80ms` took 2.12 s. Eight voters had been restarted, and the three with the longest logs had their connections reset again and again. One of those won terms 14 and 17, stood in 16,
and lost its links within 0.4 s each time. Its abstention of three round trips was over almost as soon as it had redialled.

`TestRandomResets` rebuilds that: the leader and up to two others of seven are reset up to a second apart, and in half of the runs the other four are restarted meanwhile. It times the greatest age of the newest committed write.

A longer abstention looked wrong. A node cannot tell its own resets from the death of a majority, and after that the survivors hold the best logs and are needed. A voter can tell: it sees whether a quorum is left without the node.

| changes, added in turn | over 2 s, of 3,000 | p99, worst, in s |
|---|---|---|
| as released | 44 | 2.17, **4.00**, the length of the run |
| A voter shuns a node for 1 s after its connection has closed, if the rest are a quorum. | 0 | 1.48, 1.90 |
| It stops waiting for a candidate whose connection closes. | 0 | 1.22, 1.42 |
| The abstention is removed. | 0 | 1.23, 1.40 |

Without the abstention, the median wait after resets that have ended fell from 425 to 262 ms. The price is that **old voters shun nobody, and a new node no longer holds itself back**. So during an upgrade this fault is worse than in either release. We did not measure that.

**That draft made other elections slower,** which only the general seeds showed: p99.9 of `TestSeeds` rose from 0.72 to 1.04 s, and the worst of `TestInRegions` from 1.34 to 1.99 s. Three changes took that back.

| a needed candidate was shunned | change |
|---|---|
| The quorum without it counted wiped nodes. | A voter that says it is starting counts only once it has campaigned. |
| Its connection had closed because it restarted. | A ping from a node that has only just started clears it. |
| It had been paused, and so answered late (see below). | A prompt answer clears it. |

A voter still cannot tell whether the others reach each other. If they do not, a needed candidate loses up to 1 s.

## A leader behind suddenly slow links

We rebuilt the fault: seven voters 180 ms apart, and the links between the leader with two others and the rest gain a delay *d* of 100 to 600 ms each way. In 86 of 1,000 runs the newest
committed write grew older than 2 s, at worst 2.29 s. The slow traces that we read had *d* between 430 and 510 ms. A little more, and no majority answers for 500 ms, which ends the lead sooner.

The leader resigns only once a quorum of the others has sent it a late ack. A voter in its own region had none under way, so its first comes after 2*d*. The resignation travels for *d* and 90 ms,
and the election and a commit take 560 ms: 2.2 s in all. Besides, the leader times one round at a time, so a round that was half way back hides the next. That was our first guess, and it is the lesser cause.

| change | over 2 s, worst | why not |
|---|---|---|
| 1. Time every heartbeat. | 75 of 1,000, 2.21 s | No cure; see below. |
| 2. A round is late after one round trip and 450 ms, not two. | 78 of 1,000, 2.29 s | No cure. With 1, when all links turn slow, a leader that would have limped on resigns and none can be elected. |
| 3. Both, and a voter that has been silent for under 1 s counts as late. | 0 of 600, 1.87 s | It may be dead. With three voters cut off and a fourth slowed by 300 ms, writes had waited 0.9 s; now nothing committed in 8 s. |
| 4. On the evidence of 3 the leader only invites a late voter, which stands if a quorum answers it promptly. | 0 of 600, 1.87 s | About 50 lines, and new misses: the leader takes writes again too soon, and the heir ends the term with too short a log. Or the heir is slow itself, and has delayed the resignation. |

**3 passed all the simulator's tests.** Only a script written against it showed the harm: a leader cannot tell a slow voter from a dead one in time, and a needless resignation on slow links is for good.
So we played 8,000 seeds of wider faults before and after, and compared seed by seed: 3 to 7 voters, any distance, some cut off, and some or all slowed, one way or both.

| | a sound majority is left (4,350): over 2 s, of which new, worst | none is left (3,650): newly over 2 s |
|---|---|---|
| as it is | 142, 2.50 s | |
| 1 | 55, 0, 2.38 s | 25 |
| 1 and 2 | 48, 0, 2.38 s | 82 |
| 4 | 15, 13, 2.67 s | 28 |

Nothing was kept then. 1 was the place to start, since it cost nothing where the bound is promised. In the traces of its loss that we read, all links were slow, and the leader resigned after 2.6 s. We think that its
measured reach had lapsed to 0 a moment before its followers' did.

The limit is wider than we had written. With only the leader slowed, 89 of 600 runs miss, at worst 2.33 s. With a delay of its own for each of the three, 100 miss, at worst 2.64 s. There change
3 still left 9, at up to 2.83 s, since a moderately slow voter can win the next election.

### What cured most of it

Change 3 guessed that a silent voter was alive. But such a voter says so: after 100 ms of silence it pings, and that arrives after *d*, not 2*d*. A ping has a field for a clock, which the last release leaves empty and ignores.
With it filled in, the leader sees that the ping is late, as it does for an ack. We kept that, change 1, and two more:

- The leader's patience shrinks by what the delay exceeds 300 ms, up to a round trip, since its resignation travels as slowly. Unlike change 2, that leaves alone a leader that can limp on.
- Voters shun a node whose answers are 200 ms later than usual, as they do one whose connection has closed. So a moderately slow voter does not win next.

| runs | before: over 2 s, worst | after | newly over 2 s |
|---|---|---|---|
| 1,500 of the three faults above | 218, 3.13 s | 2, 2.22 s | 0 |
| 3,000 wider faults that leave a sound majority | 74, 2.76 s | 0, 1.94 s | 0 |
| 2,000 that leave none, so nothing is promised | 1,176 | 1,200 | **33** |
| `TestRandomDelays`, 2,000 fresh seeds from 3,000,001 | 440, 3.10 s | **4, 2.40 s** | not comparable |

We tuned on the seeds of the first three rows. **The bound still breaks in about one run of 500.** In all four fresh misses each slow node had a delay of its own.

| dropped | why |
|---|---|
| A follower in doubt acks again. | It gives the same evidence, but by our reading a muted leader would then never find that no majority answers. |
| A leader whose reach has lapsed waits 1 or 2 s for its followers' to lapse too. | The guess about that race was right, and this halved the 33. But it made 4 to 8 new misses where the bound is promised: meanwhile a slow voter's delay had become its usual one. It first looked like a cure, because our runs ended before the leader resigned. |
| Only the latest answer says whether a link is slow. | The measured round trip follows within 0.8 s, often before the election. Seed 89 took 2.39 s. |

The other tests, before and after all three fixes, on seeds from 2,000,001. We had read the slowest of the first two while we worked. "After" also has some changes to replication from the same hour.

| test | seeds | before: p99, p99.9, worst, in s | after |
|---|---|---|---|
| `TestSeeds` | 6,000 | 0.63, 0.72, 0.76 | 0.65, 0.72, 0.74 |
| `TestInRegions` | 15,000 | 1.05, 1.22, 1.34 | 1.06, 1.23, **1.69** |
| `TestUnderBacklog` | 6,000 | 0.66, 0.71, 0.77 | 0.65, 0.70, 0.73 |
| `TestCrashInTransition` | 20,000 | 1.00, 1.13, 1.24 | the same |
| `TestRandomCuts` | 40,000, then 20,000 | 1.37, 1.40, 1.86 | 1.37, 1.40, 1.70 |
| `TestRandomResets`, from 3,000,001 | 4,000 | 2.52, 3.75, 4.00; 80 over 2 s | 1.28, 1.45, 1.58 |

The 1.69 s is a split vote beside two wiped nodes; we did not establish whether the changes had a part in it. In 1,000 runs each, a killed leader (median 300 ms, worst 641) and a blackout (414, 970) take exactly as long as before.

On real processes, with 13 voters on 10 cores of a shared machine, `mixed` held in one run each: seed 73302 at 80 ms with 1.06 s, and seed 3109 at 180 ms with 1.76 s. A seed does not fix how
processes interleave, so neither shows that its old fault recurred. We ran nothing at 25,000/s, and no real mix of releases.

## After an outage

A start waited 600 ms for the others unless they were starting too. So when most nodes came back and the rest had stayed up, it waited
for nothing. Voters that have long had no leader now say so: 660 ms fell to 91 on a local network, and 892 to 464 at 80 ms (simulated means).

After a blackout or `amnesia` we gained nothing that shows. On real processes at 80 ms the worst waits were 0.70 and 0.64 s before, and 0.73 and
0.68 s after, in one run each. In one blackout the links took 135 ms from the last open port, confirming 40, the stagger and pre-votes 117, votes 85,
and the clients' receipts 285 more. These were tried in the simulator, 100 runs each at 80 ms, and dropped:

| change | all come back: mean, from 438 ms | a bare majority: mean and worst, from 452 and 555 ms | why not |
|---|---|---|---|
| No stagger after a start | 431 | 439, 508 | Too little. |
| Ask for pre-votes before being confirmed | 471 | 406, 484 | It loses as much as it gains. |
| Take a worse rival's request as its pre-vote | 413 | 434, 508 | Twice the candidates after a kill at 180 ms. |
| All three | 382 | 412, 813 | Split votes. |

### A second look for a round trip to save

The nodes' logs of 12 starts at 80 ms (`blackout`, 7 voters, 500/s, on 8 cores) gave these times. The suite's proxies do not delay TCP's handshake,
so separate machines take 80 ms more.

| from a majority's open ports | ms | of which |
|---|---|---|
| until the winner is confirmed | 164 to 230 | TLS and the greeting are 160; a node that answered the dial waits 40 more for the dialler's ping |
| until it has its pre-votes | 85 to 115 | one round trip, and the stagger |
| until it has its votes | 83 to 86 | one round trip, and two syncs |

No timer wastes a round trip, and we changed nothing. These were weighed by reading the code, and none was built:

| idea | gain | why not |
|---|---|---|
| The greeting rides with the last TLS flight. | none | The dialler's does. Go's TLS server cannot write before it has the client's certificate. |
| The dialler sends frames before it has the other's greeting. | 0 to 55 ms, and only if the winner answered the dial | It would speak to a node whose report it has not checked. To allow only a ping, the mesh would have to know the core's messages. |
| Redial sooner. | none | The node that starts later dials at once. |
| Pre-votes are asked and given before a node is confirmed. | 0 to 80 ms | Asking early lost as much as it gained, above. A wiped node's pre-vote would let a candidate end a term that it cannot win. |
| No pre-votes once a quorum says that it is starting. | 80 ms | That word holds no log position, and the last release takes no new field. So the first in order would stand, though a power cut leaves logs of different lengths. |
| The first append does not wait for a probe. | none | It does not: each vote says where to begin. |

What follows the election is the news on its way to the clients, their writes, a commit and the reply: 160 to 240 ms of distance if the leader is far. Only
writes sent to a candidate before it has won could shorten that.

## Not chosen

- Giving way for a fixed 500 ms. It needs no distances, but a deaf candidate would then cost that much on a local network too.
- Letting the worse candidate pass its own vote on within the term. It is safe, but the votes that it has had from others are
  lost, and a bare majority needs them all.
- Not waiting for worse rivals, or keeping pre-votes for longer. Neither clearly shortened the tail of 500 runs.

## Since then

[failover.md](failover.md) shortens the timeout, ranks by nearness, replaces the resignation on slow links, and deletes some of these rules.
