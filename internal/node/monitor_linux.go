package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/wake"
)

// Go's monitor thread wakes every 20 µs at first, and slows down to every 10 ms while it finds nothing to do. But it starts
// afresh whenever the whole process has been idle, as a follower is between any two rounds. Go does not take a process for
// idle while a goroutine is in a system call, so one sleeps in the kernel for as long as rounds keep coming.
// See journal/decisions/wake-ups.md.
const (
	// napTime is under the 10 ms after which the monitor would step in, and start afresh.
	napTime = 8 * time.Millisecond
	// napsPerSync is how many naps outlast the pause between two syncs of a node that is in use.
	napsPerSync = 16
	// nappingThreads is how much of GOMAXPROCS those naps take.
	nappingThreads = 1
)

// calmMonitor never returns.
func calmMonitor(synced wake.Signal) {
	var last time.Time
	for range synced {
		if time.Since(last) < napsPerSync*napTime {
			for range napsPerSync {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(napTime))), nil) // a signal only shortens it
				runtime.Gosched()
			}
		}
		last = time.Now()
	}
}
