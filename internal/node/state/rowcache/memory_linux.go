package rowcache

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// reserve returns zeroed memory that costs nothing until it is touched. It lies outside Go's heap,
// which would otherwise be allowed to grow by a multiple of it.
func reserve(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving %d bytes for the row cache: %w", size, err)
	}
	// The first touch of a huge page takes milliseconds, with a shard locked. Soon every user of the cache waits for it.
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	return memory, nil
}

// discard gives back the pages, and leaves the addresses valid.
func discard(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }

func free(memory []byte) { _ = unix.Munmap(memory) }

// OnHeap tells whether a cache counts against the limit of Go's collector.
const OnHeap = false
