# An archive file that is put back is not used if its index is gone (open)

**Found by** a model that read [the fix for files that are put back](bug-archive-put-back-stays-lost.md).

**How it shows.** A file of entries is away for one start, and its index is deleted. The node writes on. With the file back, its entries are on disk, but still count as a hole. That matters only if no other node or export has them.

**Cause.** Reclaiming a hole goes by the old index. An index is rebuilt from the entries only for a file that has no hole. No fix was tried.

**Test.** `TestAnArchiveFileIsPutBackWithoutItsIndex` is expected to fail.
