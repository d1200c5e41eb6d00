# A billion entries

The largest ledger so far had 300 million entries. This page is about a run on a billion, and what had to be mended for it.

## The generator

On ten cores it made 480,000 entries a second, and its main goroutine was never idle. A fifth of that goroutine's time went to hashing and appending entries, which another goroutine now does.
An eighth went to a search that only requests without a serial need, and they now have one, as the SDK's do. Together these gave 670,000 a second, in one run each. We did not time them apart.

## Ten years of files

[A patch](a-billion-entries.patch) makes packs of 128 entries and tables of 512 rows. Ten million entries then gave real nodes 77,000 packs and 18,000 to 21,000 tables, on ext4.

A start took 40 to 49 s, since it [synced every file in turn](../bugs/disks/start-syncs-every-file.md).
