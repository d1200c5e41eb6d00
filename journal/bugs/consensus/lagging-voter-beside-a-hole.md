# A lagging voter and one with a hole made no majority

It has the cause, the fix and the test of [the snapshot that needed a commit](../storage/lost-state-after-accepted-loss.md).
