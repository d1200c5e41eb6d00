package sig

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// allocate puts a large table on huge pages, where Linux allows them, since half the wait for an addend is
// otherwise for the address of its page. Outside Go's heap it also gives the collector no reason to let that grow.
func (t *table) allocate(count int) {
	if size := count * int(unsafe.Sizeof(addend{})); size > 2*hugePageBytes {
		// Linux aligns only a whole number of huge pages. The last is left small, or most of it would be wasted.
		whole := size &^ (hugePageBytes - 1)
		if memory, err := unix.Mmap(-1, 0, whole+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err == nil {
			_ = unix.Madvise(memory[:whole], unix.MADV_HUGEPAGE)
			runtime.AddCleanup(t, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
			t.multiples = unsafe.Slice((*addend)(unsafe.Pointer(&memory[0])), count)
			return
		}
	}
	t.multiples = make([]addend, count)
}
