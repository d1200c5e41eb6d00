# A linked export fills the disk of a node with a bucket, and the node stops

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A node had a bucket, a link to an export, and a disk too small for the old history. It moved to another bucket as the manual says.
It copied the whole history from the export, stopped with "no space left on device", and did so again at the next start. Buckets that lost their packs had the same effect, also through `node fill`.

**Cause.** The keeper holds back the holes that the bucket is about to fill, or for which there is no room. A pass that fetched nothing for that reason counted as stalled, so the next turned to the export.
`FillFrom` copied every hole, and asked nobody.

**Fix.** An export is taken as a peer's history is: newest first, and only what the keeper wants. It gives no full pack to a node with `keep_bytes` whose disk is nearly full. That last rule also binds `node fill`, which has no keeper.
A node that keeps everything has no such limit, since a disk that is nine tenths full must still mend its damage.

**A first attempt** asked for each chunk, but `gives` joined the chunks again. So the copy began at the oldest, and its pieces crossed from one pack into the next. The test caught that.

**Where else.** `FillRemoteFrom` and the keeper's own copies of scarce packs had the guard already.

**Test.** `TestAnExportDoesNotFillADiskThatHasNoRoomForTheHistory` failed before the fix.

**Cost.** `node fill` may leave holes on a small disk, and says so. A running node with the link goes on as it drops packs.

**Not explained.** The move held in ten runs of ten on real nodes. In one, the last pack took a minute where the whole move usually takes 4 s. Another ended with 36 MiB less free room.
Neither kept its logs, and neither showed again in the eight runs that printed more of them.
