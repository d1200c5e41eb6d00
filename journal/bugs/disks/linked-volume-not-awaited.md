# A late volume behind a link was taken for an empty disk

**Found by.** An independent test of disks and volumes on real processes, by a model.

**How it showed.** With `data` a link to a bare mount point, a node began anew there and advanced its counter. Once the volumes were mounted, two of three reported `old-disk`.

**Cause.** The node asked whether the link and its target were on different mounts, which they may be with or without the volume.

**Fix.** `data.volumes` lists every mount point between a link's target and the folders that it shares with the link, and the node waits while one is missing (`datadir/links.go`). That covers a folder below a mount point.
It also notes where the device changes, since a sandbox may make a mount of a bare folder; no test covers that part. With a list from 0.2.0, it waits if the target is empty and no mount point.

**Test.** `TestAVolumeBehindALinkIsWaitedFor`, for each of the four parts.

**Cost.** More words in `data.volumes`, which 0.2.0 ignores. A linked folder that is emptied just before the first start on this release waits until that file is removed.
