# The state digest

Every root entry carries a digest of all rows, so each write must update it at once: about 2.1 rows in or out with the
registry's traffic. We kept LtHash16 at its published size of 2,048 bytes. What was open was how to expand a row's hash to that size.

One row of 110 bytes, one core of a busy Zen 5 machine, two runs each:

| | ns | garbage |
|---|---|---|
| SHA-256 alone | 118–120 | 0 |
| SHA-256, then AES-128-CTR keyed by it (chosen) | 522–562 | 1,024 B |
| of which the key stream | 200–227 | 0 |
| SHA-256, then `math/rand/v2`'s ChaCha8, lanes added | 1,510–1,594 | 0 |
| one AES-GCM stream under a fixed key, with no hash | 444–538 | 0 |

The garbage is `aes.NewCipher` and `cipher.NewCTR`, 512 bytes each, and the standard library has no way to reuse either.
It is 61% of all that a follower allocates under batched load, so we looked hard for a way out.

- ChaCha8 takes a 256-bit seed and allocates nothing. We guessed 0.9 µs. It takes 1.5, since it gives a word a call.
- A fixed key with the hash as the counter leaves about 121 bits of input, so two rows collide after 2^60 tries. Unsound.
- Two fixed-key GCM streams, on separate parts of the hash, would resist about 2^96 tries by our own estimate, and cost more than what we have.
- Fewer lanes would save stream, not garbage, and leave the published parameters.

In a whole follower a row costs about 0.85 µs, since its garbage is always cold in the cache. That is 2 µs a write, a fifth of
the state's cost.

Lanes are added four to a word, and four rows at a time. Changes go to another core in shares of 128. Shares were 64 until
we learnt that waking a core costs 15 to 30 µs. At 25,000 writes/s a root entry covers fewer, and they are hashed in place.

## What the garbage really costs

Later we measured the bound, by reusing one AES stream for every row, which gives a wrong digest and no garbage. In
`BenchmarkFollower` with one signature a write, a write fell from 8.6 to 7.5 µs and from 3,500 to 1,270 allocated bytes (two
quiet pairs of three, Zen 5). A whole follower spent 30 µs on that machine, so the prize is under 4%. The only way that we found
to claim it is to write a key schedule into the standard library's private fields with `unsafe`. We left it.

What was kept is smaller. A value that is set and replaced within one share is hashed neither in nor out, and one hasher serves
both directions, by XORing the key stream with ones. Together with fewer allocations in prepare and apply (3df3062), a write went
from 10.9 (10.7–11.8) to 10.0 (9.9–10.4) µs of CPU, and from 2.77 to 2.59 µs on the ordered goroutine: three alternating pairs
on a busy machine. We had aimed for half. The profile is flat, and the heap is no smaller.

On a contended machine the ordered goroutine spent 112 of 300 ms waiting for hashing goroutines that had no core yet. A root
entry now takes such shares back (6d7ae53).
