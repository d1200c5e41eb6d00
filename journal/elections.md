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

A reviewer's seed 902556 then took 2.28 s. The best node was a term behind, and spent its campaign on learning that. A voter with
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

**Not fixed.** Seed 3109 has 13 voters 180 ms apart, and makes the leader and three others deaf at once. It took 2.2 to 2.8 s in three
runs. Noticing takes 0.8 s. Then all give way for 0.45 s to deaf campaigns, which cannot know that they are deaf, and six round
trips remain. Frequent pings between followers would tell them, but would cost 25 nodes far too much when idle.

## Not chosen

- Giving way for a fixed 500 ms. It needs no distances, but a deaf candidate would then cost that much on a local network too.
- Letting the worse candidate pass its own vote on within the term. It is safe, but the votes that it has had from others are
  lost, and a bare majority needs them all.
