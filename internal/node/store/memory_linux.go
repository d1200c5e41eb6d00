package store

import (
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OnHeap tells whether Stats.MemoryBytes counts against the limit of Go's collector.
const OnHeap = false

// arenaBytes is the address space that an arena reserves at a time.
const arenaBytes = 64 << 20

// arena lays tables' summaries side by side, so that they can share huge pages. On small pages a start spends most of
// its time on page faults, and a filter on finding its page. A huge page is free only once all its summaries are, so each
// tier, whose tables come and go together, has its own arena.
type arena struct {
	mutex sync.Mutex
	spare []byte
}

var arenas [bottomTier + 1]arena

// allocate returns aligned memory outside Go's heap, which would otherwise be allowed to grow by a multiple of it.
func allocate(tier, size int) ([]byte, error) {
	a, whole := &arenas[tier], roundUp(size, os.Getpagesize())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.spare) < whole {
		length := roundUp(whole, arenaBytes)
		start, err := unix.MmapPtr(-1, 0, nil, uintptr(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return nil, fmt.Errorf("reserving %d bytes for a filter: %w", size, err)
		}
		free(a.spare)
		a.spare = unsafe.Slice((*byte)(start), length)
		_ = unix.Madvise(a.spare, unix.MADV_HUGEPAGE) // Small pages work too.
	}
	memory := a.spare[:size:size]
	a.spare = a.spare[whole:]
	return memory, nil
}

func free(memory []byte) {
	if len(memory) > 0 {
		_ = unix.MunmapPtr(unsafe.Pointer(&memory[0]), uintptr(len(memory)))
	}
}
