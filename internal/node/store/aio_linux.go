package store

import (
	"context"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// Linux's asynchronous I/O takes half the processor time of goroutines that block. Unlike io_uring, containers allow it.
const (
	queueDepth = 128
	maxQueues  = 32
)

// inFlight bounds the reads of all queues together. More would make no disk faster, and a sync of the ledger would wait
// behind them all: a node that replays or catches up has thousands to make at once.
var inFlight = semaphore.NewWeighted(2 * queueDepth)

// control is the kernel's struct iocb, on a little-endian machine. Its operation, 0, is a read.
type control struct {
	request         uint64
	_               [12]byte
	fd              uint32
	address, length uint64
	offset          int64
	_               [16]byte
}

// completion is the kernel's struct io_event.
type completion struct {
	request uint64
	_       uint64
	result  int64
	_       int64
}

// queue is a context of the kernel's. Ending one takes milliseconds, so the process keeps them for all its stores.
type queue struct {
	context     uintptr
	controls    [queueDepth]control // the kernel copies one when it is submitted
	pointers    [queueDepth]*control
	completions [queueDepth]completion
}

var (
	idleQueues  = make(chan *queue, maxQueues)
	queuesAsked atomic.Int64
)

// takeQueue returns nil if all are in use, or the kernel gives none.
func takeQueue() *queue {
	select {
	case q := <-idleQueues:
		return q
	default:
	}
	if queuesAsked.Add(1) > maxQueues {
		return nil
	}
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	for i := range q.controls {
		q.pointers[i] = &q.controls[i]
	}
	return q
}

// readAsynchronously marks the reads that succeed. None is under way when it returns.
func readAsynchronously(requests []request) {
	most := int64(min(len(requests), queueDepth))
	_ = inFlight.Acquire(context.Background(), most) // only a context's end fails it
	defer inFlight.Release(most)
	q := takeQueue()
	if q == nil {
		return
	}
	for next, flying := 0, 0; next < len(requests) || flying > 0; {
		if count := min(len(requests)-next, queueDepth-flying); count > 0 {
			taken := q.submit(requests, next, count)
			next, flying = next+max(taken, 1), flying+taken // a read that is refused is left out
			if taken < count {
				continue
			}
		}
		least := flying
		if next < len(requests) { // keep the queue at least half full
			least = (flying + 1) / 2
		}
		got, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, uintptr(least), queueDepth, uintptr(unsafe.Pointer(&q.completions)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // which waits for the reads
			return
		}
		for _, c := range q.completions[:got] {
			r := &requests[c.request]
			r.done = c.result == int64(len(r.into))
		}
		flying -= int(got)
	}
	idleQueues <- q
}

// submit returns how many of the reads the kernel has taken.
func (q *queue) submit(requests []request, first, count int) int {
	for i, r := range requests[first : first+count] {
		q.controls[i] = control{
			request: uint64(first + i), fd: uint32(r.table.native.direct), offset: int64(r.page) * pageBytes,
			address: uint64(uintptr(unsafe.Pointer(&r.into[0]))), length: uint64(len(r.into)),
		}
	}
	taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(count), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return 0
	}
	return int(taken)
}
