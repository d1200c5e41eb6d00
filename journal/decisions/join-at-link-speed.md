# A join at the speed of the link

A node that joins under load should take its snapshot at 90 MB/s on a link of 1 Gbit/s, and at 200 MB/s or more with no limit. Its history should come as fast. The others' p99 may rise by half meanwhile.

## What held it back

**The history** came at 11 MB/s from two busy sources, counted as the packs store it. A source took its packs apart and sent the plain entries, which are over twice the bytes, at 12 MiB/s.
The joiner made a synced pack of each reply of 256 KiB, about a hundred for each segment, and one goroutine then merged those and removed them.

**The snapshot** was bound by the sources' pacer, at 48 MiB/s each. A joiner has only two to four sources in its own region.

## What changed

- A source sends the records of its packs as they are, in replies of 512 KiB that follow one another with no further request. The joiner proves each reply, and adds it to one pack for the segment.
- A source may send four times as much again while its connection's round trip shows no queue, and may spend a 16th of its processors on reading.
- The joiner catches up before it begins a long history, and leaves a quarter of its cores to commits.

The joiner encodes the entries again, though that is a fifth of its work. To store a source's bytes would let a liar pad each record to 4 MB, or plant wrong roots of its quarters, which only a later receipt would meet.
