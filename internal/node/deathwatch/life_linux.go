package deathwatch

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// life is a robust futex, in memory that both processes share: see set_robust_list(2). A thread of the node
// holds it. Releasing it is the only sign that Linux gives of a death before it frees the memory.
type life struct {
	// The kernel's list of what the thread holds, with one entry.
	first, wordOffset, pending uintptr
	next                       uintptr
	word                       atomic.Uint32
}

// From linux/futex.h.
const (
	futexWait      = 0
	futexWaiters   = 1 << 31
	futexOwnerDied = 1 << 30
)

func mapLife(fd int) (*life, []byte, error) {
	memory, err := unix.Mmap(fd, 0, int(unsafe.Sizeof(life{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, os.NewSyscallError("mmap", err)
	}
	return (*life)(unsafe.Pointer(&memory[0])), memory, nil
}

// holdLife returns the memory of a life that a thread holds until letGo is called.
func holdLife() (page *os.File, letGo func(), err error) {
	fd, err := unix.MemfdCreate("life", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	page = os.NewFile(uintptr(fd), "life")
	held, done := make(chan error), make(chan struct{})
	if err = page.Truncate(int64(unsafe.Sizeof(life{}))); err == nil {
		go hold(fd, held, done)
		err = <-held
	}
	if err != nil {
		return nil, nil, errors.Join(err, page.Close())
	}
	return page, func() { close(done) }, nil
}

func hold(fd int, held chan<- error, done <-chan struct{}) {
	runtime.LockOSThread() // and never unlocked, so that the thread ends with this
	l, memory, err := mapLife(fd)
	if err != nil {
		held <- err
		return
	}
	defer func() { _ = unix.Munmap(memory) }()
	head, headSize := uintptr(unsafe.Pointer(l)), unsafe.Offsetof(l.next)
	l.first, l.next, l.wordOffset = head+headSize, head, unsafe.Offsetof(l.word)-headSize
	l.word.Store(uint32(unix.Gettid()) | futexWaiters)
	if _, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, head, headSize, 0); errno != 0 {
		held <- os.NewSyscallError("set_robust_list", errno)
		return
	}
	held <- nil
	<-done
	_, _, _ = unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, 0, headSize, 0) // the memory is about to go
}

func (l *life) awaitEnd() {
	for word := l.word.Load(); word&futexOwnerDied == 0; word = l.word.Load() {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&l.word)), futexWait, uintptr(word), 0, 0, 0)
	}
}
