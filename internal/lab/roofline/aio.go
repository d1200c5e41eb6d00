//go:build linux

package roofline

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readQueue reads many blocks with two system calls, through Linux's native asynchronous I/O.
type readQueue struct {
	context  uintptr
	requests []*ioRequest
	events   []ioEvent
}

// ioRequest is the kernel's struct iocb, on a little-endian machine.
type ioRequest struct {
	_              [2]uint64
	_              [2]uint16 // the operation, where 0 is a read, and its priority
	fd             uint32
	buffer, length uint64
	offset         int64
	_              [2]uint64
}

// ioEvent is the kernel's struct io_event.
type ioEvent struct {
	_         [2]uint64
	result, _ int64
}

// newReadQueue needs a buffer from pages, since the kernel keeps its address.
func newReadQueue(file *os.File, buffer []byte, depth int) (*readQueue, error) {
	q := &readQueue{events: make([]ioEvent, depth)}
	for i := range depth {
		address := uint64(uintptr(unsafe.Pointer(&buffer[i*blockBytes])))
		q.requests = append(q.requests, &ioRequest{fd: uint32(file.Fd()), buffer: address, length: blockBytes})
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	return q, nil
}

// read fills the queue with reads at the offsets that next gives, and waits for all of them.
func (q *readQueue) read(next func() int64) error {
	for _, request := range q.requests {
		request.offset = next()
	}
	left, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(q.requests)), uintptr(unsafe.Pointer(&q.requests[0])))
	if errno != 0 || int(left) != len(q.requests) {
		return fmt.Errorf("io_submit took %d of %d reads: %w", int(left), len(q.requests), errno)
	}
	for left > 0 {
		got, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, left, left, uintptr(unsafe.Pointer(&q.events[0])), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			return fmt.Errorf("io_getevents: %w", errno)
		}
		for _, event := range q.events[:got] {
			if event.result != blockBytes {
				return fmt.Errorf("a read of %d bytes gave %d", blockBytes, event.result)
			}
		}
		left -= got
	}
	return nil
}

func (q *readQueue) close() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) }
