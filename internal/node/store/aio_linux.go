package store

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux's asynchronous I/O takes half the processor time of goroutines that block. Unlike io_uring, containers allow it.
//
// One goroutine makes the reads of the whole process. Callers that waited in the kernel would each keep one of Go's
// processors from other work, and each would ring the disk for a few reads, where this one rings for all that wait.
const (
	// queueDepth bounds the reads at the disk. More would make none faster, and a sync of the ledger would wait
	// behind them all: a node that replays or catches up has thousands to make at once.
	queueDepth = 256
	// New reads wait for at most so many others to end, and at most so long.
	mostAwaited = 32
	longestWait = 2 * time.Millisecond
)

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

// job is the reads of one caller.
type job struct {
	requests []*request
	next     int // the first that has not been submitted
	left     int // that have not ended
	ended    sync.WaitGroup
}

// kernelRead is a read that the kernel has.
type kernelRead struct {
	job     *job
	request *request
}

// queue is the process's context in the kernel, which it keeps, since ending one takes milliseconds.
type queue struct {
	mutex   sync.Mutex
	arrived []*job
	serving bool

	// Only the goroutine that serves uses the rest.
	context     uintptr // 0 once it has failed
	jobs        []*job  // oldest first
	kernelReads [queueDepth]kernelRead
	spare       []uint64            // indexes into kernelReads
	controls    [queueDepth]control // the kernel copies one when it is submitted
	pointers    [queueDepth]*control
	completions [queueDepth]completion
}

var theQueue = sync.OnceValue(func() *queue {
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	for i := range q.controls {
		q.pointers[i], q.spare = &q.controls[i], append(q.spare, uint64(i))
	}
	return q
})

// readAsynchronously marks the reads that succeed. None is under way when it returns.
func readAsynchronously(requests []*request) {
	q := theQueue()
	if q == nil {
		return
	}
	j := &job{requests: requests, left: len(requests)}
	j.ended.Add(len(requests))
	q.mutex.Lock()
	if q.arrived = append(q.arrived, j); !q.serving {
		q.serving = true
		go q.serve()
	}
	q.mutex.Unlock()
	j.ended.Wait()
}

func (q *queue) serve() {
	for q.takeJobs() {
		q.submit()
		if flying := queueDepth - len(q.spare); flying > 0 {
			q.await(max(1, min(flying, q.jobs[0].left, mostAwaited)))
		}
	}
}

// takeJobs tells whether there is any work. If not, the next caller starts another goroutine.
func (q *queue) takeJobs() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = slices.DeleteFunc(append(q.jobs, q.arrived...), func(j *job) bool { return j.left == 0 })
	clear(q.arrived)
	q.arrived, q.serving = q.arrived[:0], len(q.jobs) > 0
	return q.serving
}

// submit gives the kernel as many reads as there is room for. One that it refuses ends undone.
func (q *queue) submit() {
	count := 0
	for _, j := range q.jobs {
		for ; j.next < len(j.requests) && len(q.spare) > 0; j.next, count = j.next+1, count+1 {
			r, index := j.requests[j.next], q.spare[len(q.spare)-1]
			q.kernelReads[index], q.spare = kernelRead{j, r}, q.spare[:len(q.spare)-1]
			q.controls[count] = control{
				request: index, fd: uint32(r.file.native.direct), offset: int64(r.page) * pageBytes,
				address: uint64(uintptr(unsafe.Pointer(&r.into[0]))), length: uint64(len(r.into)),
			}
		}
	}
	for first := 0; first < count; {
		taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(count-first), uintptr(unsafe.Pointer(&q.pointers[first])))
		if errno != 0 || taken == 0 {
			q.end(q.controls[first].request, -1)
			taken = 1
		}
		first += int(taken)
	}
}

func (q *queue) await(least int) {
	timeout := unix.NsecToTimespec(int64(longestWait))
	got, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, uintptr(least), queueDepth,
		uintptr(unsafe.Pointer(&q.completions)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == 0 {
		for _, c := range q.completions[:got] {
			q.end(c.request, c.result)
		}
	} else if errno != unix.EINTR {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // which waits for the reads; all later ones are refused
		q.context = 0
		for index, f := range q.kernelReads {
			if f.job != nil {
				q.end(uint64(index), -1)
			}
		}
	}
}

func (q *queue) end(index uint64, result int64) {
	f := q.kernelReads[index]
	q.kernelReads[index], q.spare = kernelRead{}, append(q.spare, index)
	f.request.done = result == int64(len(f.request.into))
	f.job.left--
	f.job.ended.Done()
}
