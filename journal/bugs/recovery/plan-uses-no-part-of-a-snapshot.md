# A plan used a bucket's snapshot whole or not at all

**Found by** a model's review of [the join of damaged states](plan-joins-no-damaged-states.md).

**How it showed.** A range of the history was lost, and two snapshots each lacked another object. The base ended before the lost range, and the signers had to give both up.

**Cause.** The join could read only stores, and only a complete download gives one.

**Fix.** What is left of a snapshot is now a copy in [the common join](nodes-join-no-adjoining-pages.md) (`snapshot/damaged.go`). Each chunk of 64 KiB has a checksum, so a wrong bit costs one chunk.
Chunks end anywhere in a row, so the reader finds its place again by the last key that another copy has given. It does without the list of ranges, if that is damaged.

**My first version** lost the row that lies across two neighbouring chunks, if each snapshot lacked one of them. A bad chunk now first comes from any snapshot of the same root entry whose object has the same length.

**Looked at too.** A damaged snapshot cannot be replayed to a later size, and nor can a disk whose replay meets its own bad rows. Yet two members' copies are mostly of different ages.
If the join fails, the plan tries once more, and lets such copies stand in for the missing rows (`state/otherage.go`). It leaves out the rows that record a later position. That is right if the missing rows did not change in between, and the digest decides.

**Tests.** `TestSnapshotsThatLackDifferentRangesPastALoss` was the expected failure. Its neighbours have wrong bits within one object and in neighbouring chunks, a damaged list, a damaged disk, and snapshots of different ages.
Two snapshots that real nodes had written, each with two wrong bits, also joined, and one alone was refused.

**Cost.** A damaged snapshot is downloaded several times for each state that is tried. A plan now writes the base from the state that it has checked, and no longer reads the sources a second time.

Rows that had changed between the two ages [were joined later](plan-joins-no-rows-that-changed.md).
