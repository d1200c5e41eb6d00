# Nothing warned that a volume under the data folder was filling

Found by an independent test of deployments, by a model. With the archive on a volume of its own, the node reported 72 GB free until a
majority stopped for want of space. The metric read only the disk under `data/`.

`tidewater_disk_free_bytes` now has a series for each folder that may be a volume, and for the platform's, and so has the new
`tidewater_disk_free_inodes`. The least of them would not do: a small volume that stays as it is would hide the trend of a large one.
`TidewaterDiskFilling` watches all, and fires once for a node. `TestEveryPartThatMayBeAVolumeIsWatched` failed before, and
deploy/alerts_test.yml has a case.

**Cost.** The metric has a label, `part`, so a query that sums it must pick one. Operators need the new alerts.yml.
