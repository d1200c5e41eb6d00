package rowcache

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reserve returns zeroed memory that costs nothing until it is touched. It lies outside Go's heap,
// which would otherwise be allowed to grow by a multiple of it.
func reserve(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving %d bytes for the row cache: %w", size, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only saves address translations
	return memory, nil
}

// populate has pages mapped, by a write that changes nothing whoever else is writing. MADV_POPULATE_WRITE
// would hold the lock of the whole address space meanwhile, and stop the heap from growing.
func populate(memory []byte) {
	for at := 0; at < len(memory); at += pageBytes {
		atomic.AddUint32((*uint32)(unsafe.Pointer(&memory[at])), 0)
	}
}

// discard gives back the pages, and leaves the addresses valid.
func discard(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }

func free(memory []byte) { _ = unix.Munmap(memory) }
