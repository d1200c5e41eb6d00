# The repeat of an old write waits while no bucket gives its entry

**Found by** the first run of the fault scenario `real-buckets`.

**How it shows.** All five voters had dropped their first packs, and for 9 s no bucket gave them. In each of three runs, two or three writes waited 7 to 9 s, until a bucket was back.
The records of two runs were read: each late write was a repeat of one that had its receipt already, at a position in those packs. No write that made an entry was late.
In one of eight later runs, a write that conflicted with an old entry waited as long for its refusal. The test had excused only repeats until then.

**Cause.** A repeat is answered with the receipt of its first entry. A receipt holds that entry and its path, and only the entry shows that the write is a repeat and no conflict. No node could read it.

**Ruled out.** The client might have stayed with a node whose bucket was down, though another had the entry. With one of the five buckets left sound, at 300 writes a second, no write waited over 0.6 s.

**Why no node could do better.** No node can give a receipt for an entry of which no copy can be read. The call could end sooner as "unknown", but that is no receipt either, and its caller's timeout already does it.

**Fix.** Under [the rule of keepers](../../decisions/keepers.md) every majority has the entry on a disk.

**Tests.** `TestRealBuckets` has three keepers and no excuse, and its worst wait was 0.17 s. `TestOnlyBuckets` plays the scenario as it first failed, which now takes `shared_for_tests`, and keeps the old excuse. That excuses a repeat or conflict only if most nodes said that they could not read its entry, it never went 2 s without such an answer, and it ended within 2 s of the buckets' return.
Any other late answer, and any other broken promise, fails the test. `TestWhatDeadBucketsExcuse` holds the excuse to that. At first one node's word excused a wait of any length, as an independent reader found.

**Under load.** Two rounds at 1,000 writes a second had no lost write and no wrong answer. Only repeats and refusals were late, and the most memory seen was 441 MiB.
That run also broke `recovers`: a node whose bucket had lost 280 of the scenario's tiny packs took 106 s to become whole, and the suite allows 90. Why it refills under three packs a second was not measured.
