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

## Not chosen

- Giving way for a fixed 500 ms. It needs no distances, but a deaf candidate would then cost that much on a local network too.
- Letting the worse candidate pass its own vote on within the term. It is safe, but the votes that it has had from others are
  lost, and a bare majority needs them all.

The margin is thin. With 180 ms links, a bare majority and some links cut, a write can need nearly all of the 2 s.
