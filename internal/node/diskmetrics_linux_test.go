package node

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInBlocksAndNotInTransfers(t *testing.T) {
	if free := freeBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); free != 40960 {
		t.Errorf("10 blocks of 4 KiB make %v bytes", free)
	}
}
