# Sealed calls on one machine

New ledgers are sealed, but the main job on one machine had only been timed in the clear. So we ran `scripts/time-main-job BINARY 10 clear sealed`: twelve voters and one generator on 32 threads of AMD EPYC, at 25,000 calls a second.
The clear p99 was 10.7 and 11.3 ms. **The sealed one was 226 and 56 ms.** No answer was wrong in any run on this page.

## Where the wait is

We timed every function of the client that takes a context, and counted the calls of over 25 ms.

**Our first guess was wrong.** We blamed the calls that come just after their grant, and must wait for [the lookout](../decisions/the-lookout.md). But those were 0.4% of all calls, with a median of 9 to 16 ms. With `--handovers 0` the p99 was still 65 and 70 ms.

**A good part was the generator's own.** In one such run 3,269 calls took over 25 ms, and only 6 of them did so inside `Client.Do`. The generator formatted names while it held the lock of its bills. The collector made the holder help, and every call queued behind it.
The p99 of each second rose and fell with the collections. That lock now covers no allocation. This is a fix of the measurement, and no gain of the product.

**The rest is a queue for the generator's threads.** It plays all twelve members, and limits itself to a quarter of the machine, which is 8 threads. Sealed calls cost it 255 µs each where clear ones cost 88, so those threads are 80% busy.
Each collection marks for 70 to 90 ms, takes two threads and more meanwhile, and comes every 2 s. So for 4% of the time the generator is over its capacity, and that sets the p99.

| in the generator's profile | share |
|---|---|
| checking the proofs of numbers, at 200 µs each | 24% |
| making proofs | 9% |
| sealing and opening texts | 7% |
| allocating, about 24 KB for each call (from a run at 6,000 a second) | 12% |

A follower took 0.65 cores against 0.46. Serving the lookouts' pages was 0.07 of that, and the digest of longer rows 0.025.

## What we tried

The builds took three turns each. The host kept the threads waiting for 0.2 to 1.1 s in each second.

| | p99, ms | generator's CPU, µs a call |
|---|---|---|
| as it was | 3,858, 82, 109 | 314, 255, 264 |
| no allocation under the generator's lock | 68, 70, 54 | 258, 257, 256 |
| that, and the lookout pauses 10 ms in place of 40 | 65, 52, 49 | 258, 256, 252 |
| that lock, and 12 threads | 45, 45, 37 | 281, 281, 282 |
| all three | 38, 46, 31 | 280, 286, 280 |

We kept the shorter pause. It opens fewer documents at once, and leaves fewer calls to miss. It was better in five pairs of six, by about a tenth, and the voters' CPU did not move by more than 3%.
The generator keeps its 8 threads, so that the sealed and the clear runs compare.

**A starved generator does not recover quickly.** That is the 3,858 ms, and one run with our timers in it waited 5 s. The lookout is one goroutine among thousands. Once it lags, most calls miss, and each miss adds work.

## What we did not build

- A proof's check spends about a third of its time on inversions and roots, which could be shared, and on the issuer's key, which could be kept. That takes a VRF of our own in place of the library's.
- An HMAC and a counter mode on the stack would save a quarter of the allocations. They too would replace library cryptography with our own, for some 3% of the time.

A real member has a machine of its own, and at most a third of this load. [Between regions](../decisions/the-lookout.md#the-final-code-at-the-peak), with three generators, the sealed p99 was within about 1.2 times the clear one.
