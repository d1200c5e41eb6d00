//go:build !linux

package node

import "golang.org/x/sys/unix"

func freeBytes(volume *unix.Statfs_t) float64 { return float64(volume.Bavail) * float64(volume.Bsize) }
