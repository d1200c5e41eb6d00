package node

import "golang.org/x/sys/unix"

// freeBytes counts in Frsize. Bsize is only the preferred size of a transfer, which virtiofs gives as 1 MiB.
func freeBytes(volume *unix.Statfs_t) float64 { return float64(volume.Bavail) * float64(volume.Frsize) }
