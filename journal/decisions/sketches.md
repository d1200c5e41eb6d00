# Sketches: the rules run ahead, and a thin sequencer places them

This replaces the drafts of [the cost of a write](cost-of-a-write.md). Entries, rows and digests are unchanged under every version of `apply`.

## The problem

One goroutine on the leader judged every write, made its entry and hashed it into the tree. On Zen 3 that goroutine took 5.2 µs for a single write and 2.6 in a batch, which capped a leader near
190,000 and 380,000 writes/s on any number of cores. The targets were 1.5 and 0.8 µs. With twelve voters on one machine the limit is the total CPU, so a design that adds work to gain parallelism loses.

## The designs

| design | verdict |
|---|---|
| Lanes by key, each with its own versions and store | Not built. A prototype with no leader and no writes across lanes had gained 1.6 times with four lanes, and nothing in CPU. A row holds its write's position, which depends on the refusals in all other lanes, so every lane would need a second pass and a barrier for each batch. A presentation names up to 102 documents, and a reference is a row too. |
| Run ahead at a guessed position | Not built. A leader prepares many batches at once and orders them as they finish, so the guess would nearly always be wrong. |
| Keep the drafts, and add one for each kind of document | Not built. A draft was a second copy of a rule's ending, and in order it still looked its row up in three tables. |
| **Run ahead with blanks for the position, and validate in order** | Chosen. The rules run once, on the core that has just fetched the rows, and no goroutine is added. |

## How it works

A position enters a row only as a varint: itself, or twice its distance from the last event. So the rules of trade are no longer given one. They leave a *sketch* (`rules.Sketch`), which is their answer and the new
rows with up to three blanks each. They may only ask whether the time is after some moment, and each answer narrows the span of time in which the sketch holds. A rule cannot depend on anything else by mistake, because it has nothing else.

In order, a node checks three things: the roster is the same, the time is within that span, and no row that was read has a later version. The last is one comparison of the bucket's head with the one
that was seen at the fetch. It then writes the filled-in versions straight into the log of versions. If a check fails, the same function makes a new sketch from the rows at the tip. Governance always runs in order.

- **Refusals and conflicts are sketched too,** so their wording has left the ordered goroutine. A turn no longer measures that work, so each is charged 2 µs.
- **A write that names a row of an earlier write in its batch is not sketched.** So a hot key costs no second run. With the registry's traffic, 1 to 2% of writes are judged in order at the top rate, and 0.1% in rounds of 30.
- **Rows are now fetched from the log as well as from the store.** A draft was impossible for any row that had changed in the last 100 ms. After a rollback a place in the log may hold another version, so such a row then counts as stale.
- **Those rows are not all of one moment.** A drawing can be seen as live beside a bill that is free already, and the rules panic at that. So a panic ahead only drops the sketch. A real fault comes up again in order.
- **Pages of history and bystanders' rows cannot exist yet,** and are no longer looked up. Those were the only reads of the store in order.

## What each change gained

`BenchmarkDrain` gives the median round's time in order for each write, in µs, without the root entry. It ran on 14 cores of a shared Zen 5, and each row compares one change with the build just before it.
Separate runs there differ by a fifth, so the last two rows come from switching the change on and off in alternate rounds of one run.

| change | leader, singles | leader, batches | follower, singles | follower, batches | runs |
|---|---|---|---|---|---|
| sketches in place of drafts (6ebd0d9) | 2.37 → 1.89 | 1.75 → 1.18 | 1.22 → 1.01 | 1.20 → 0.55 | 1 |
| the sequencer only reads what was prepared (b13dbe9) | 1.82 → 1.27 | 1.21 → 1.12 | 1.04 → 0.85 | 0.68 → 0.67 | 2 |
| leaves and tree leave the sequencer (38ff392), if helpers take them all; with the next row | 1.11 → 0.69 | 1.00 → 0.68 | | | 2 |
| the log's next lines are fetched together | | 0 to 0.06 less | | the same | 2 |
| buckets are claimed together | | 0.74 → 0.61 | | 0.58 → 0.54 | 2 |

A lone write's time in order went from 1.8 to 1.3 µs on the leader, and from 1.1 to 0.5 on a follower. With every write on one bill (`BenchmarkHotKey`) it is 0.65 to 0.70 µs, as before.

**Sketches move work, and save none that we could measure.** With twelve voters on 32 Zen 3 threads, at 130,000 writes/s in batches, the nodes took 164–168 µs a write against 162–194 just before that change, in three runs each.
A lone write's median wait was 2.7–3.1 ms against 2.9–3.2.

**We guessed that the rules were the cost. Half of it was cache misses.** With the rules gone, a real leader still took 2.9 µs to judge a single write, spread over every line that read something which another core had written.
Now one pass reads all of a batch's arrays, so that the misses overlap. The signature's 300 bytes lie apart, the key is looked up ahead, outcomes go to the machine's own memory, and a batch is cleared by its next user.

**Reading a bucket ahead was not enough.** The core that had fetched the row still shared the line, and Go's atomic store is an exchange, which waits for it alone. Each line of the index now has seven buckets and a spare word.
A plain store to that word takes the line, many such stores overlap, and nobody reads the word, so there is no race.

**A leader's leaves cannot be hashed ahead,** since an entry begins with its time. To date a batch when it is prepared fails just when it matters: under load a root entry with a later date passes every batch that waits.
Coarser ledger time would cure that, and we would not change the meaning of a date for 0.15 µs. So the tree trails the entries until the end of the step, and whole bundles go to helpers. A small step hands nothing over.
On a 32-thread machine with three voters and a busy host, the leader's whole serial time went from 1.7–2.2 to 1.5–2.1 µs in batches, and from 3.9–4.4 to 3.5–3.8 for singles, in three runs each. The nodes' CPU was the same
in batches, and 5% higher for singles, in runs whose host was busier. Where all cores are busy, helpers get only a fifth of that work, and the sequencer takes the rest back.

**Helpers came too late even on idle cores,** since a wake-up takes about as long as a step. So a worker that has just queued its batch now takes the waiting shares of the tree and the digest, which are of 32 writes.
By `tidewater_ordered_seconds_total`, with seven voters on 32 Zen 3 threads, that took batches from 2.54 and 2.32 µs to 2.40 and 2.19, and singles from 5.95 and 5.14 to 5.07 and 4.83. A third pair went the other way (3.3 to 4.4, and 5.9 to 6.5), while the
new build waited six times as long for its host. With twelve voters at 25,000/s it was 18.7–20.0 against 18.1–18.5. The CPU was the same. These times are by the clock, so they include waits, and the gain is near the noise.

Two costs on real leaders were not in the benchmark. A map of the last 32,000 settled requests took 0.30 µs for each, and is now a ring with 64 KB of buckets. Commit parsed each long entry again to weigh it, for 0.09 to 0.19 µs,
and that is now done as it is appended. That change first cost 0.2 µs at the peak rate, since it parsed root entries as writes and built three error messages for each.

## Not kept

| attempt | result |
|---|---|
| A reader that moves an offset and not a slice, a table for names, and a varint loop of our own | `BenchmarkAhead` gave 641–669 ns against 654–697. With warm caches the leaf, parsing and rules take 0.67 µs together, and in a real node about twice that. The profile is flat, and no function of ours has 0.1 µs. |
| SHA-256 with our own padding, reading the state through `AppendBinary` | 123 against 155 ns for a node, or about 0.13 µs for a write. It would make the verifier rest on how the standard library lays out a saved hash. Several hashes at once would gain more, and need assembly. |
| No reading of the clock after a small sketch | It would save 0.05 µs, but `TestNoRequestOutlastsItsTurn` fails: a turn would no longer measure every write. |
| Shares of 256 writes for the digest, not 64 | Followers of one network: 0.13 µs less CPU, and 0.14 more in order. |
| One read of a round's entries for all followers | 0.12 against 0.18 µs with twelve voters. Followers differ in their limits, so most reads were not shared. |
| A follower's subtrees hashed ahead | Not built. It would move 0.2 µs and save none, and no follower is bound by its ordered goroutine. |

## Where that leaves a leader

Seven voters and their clients ran on 32 Zen 3 threads at about their top rate, for 5 s, three times in turn. The figures are the ordered goroutine's CPU in a profile of the leader, in µs for each write that the run saved.
The new build is 6d9cccc, which also has the new digest and a cheaper store, and lacks the workers' help. The parts are means, and the totals are ranges.

| | batches of 64: 37537ab | now | singles: 37537ab | now |
|---|---|---|---|---|
| judging and appending, which once included the tree | 2.21 | 0.97 | 3.13 | 1.89 |
| leaves and tree that no helper took | | 0.34 | | 0.48 |
| the digest that no helper took | 0.39 | 0.17 | 0.91 | 0.18 |
| rounds: signing, certificates, sending | 0.47 | 0.35 | 1.15 | 1.30 |
| **all** | **2.9–3.3** | **1.7–1.9** | **4.9–5.5** | **3.7–4.0** |
| thousand writes/s | 205–231 | 290–339 | 109 | 116–123 |

**So the targets of 0.8 and 1.5 µs are missed, and so is half of the old time.** The ratios are 0.60 and 0.74. The goroutine is now 43 to 61% busy when that machine is full, so the total CPU is the limit there. Rounds follow each other as fast as
they can, so their part should shrink when the goroutine does become the limit, but we have no run that shows it. What remains of judging is mostly the cache lines of a write, about 25 for a single one, that cross from one core to another.

By the sampled heap profiles of three voters with single writes, a follower now allocates 0.9 KB in 0.5 objects for a write, and a leader 1.9 KB in 5, against 4.0 KB in 7 and 4.6 KB in 11. Most of that gain is the new digest's, and not of this work. The rules allocate only for lists of bills, banks and payments, and for denials.

## How it is checked

`TestSketchesGiveTheResultOfOneGoroutine` runs a machine whose sketches wait through other writes, repeats, a vote, expiring credits, rollbacks and the store's progress. Its twin reads every row and runs every rule in order.
Outcomes, digests and entries must be equal, under each version. We removed the checks of the roster, of the time, of rollbacks and of a second fetch, one at a time, and the test failed each time.
The twins share the rules, so `TestReleasedVersionsOfTheRulesAreFrozen` holds those to the digests of 37537ab. An export of 452,000 entries that 37537ab had made also passed this build's audit, in the same time as its own.
