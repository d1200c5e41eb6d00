package pipeline

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// niceStep gives a thread three times the share of a core that another gets.
const niceStep = 5

// takePriority gives the calling goroutine a thread of its own with a higher priority, if the process may have one. Near the
// top rate the turn's holder otherwise waits for a core for a third of the time, and all other threads wait for it.
// The thread ends with the goroutine. See journal/decisions/the-leaders-turn.md.
func takePriority() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NICE, &limit) != nil || limit.Cur == 0 && os.Geteuid() != 0 {
		return // a sandbox may kill a process for trying
	}
	runtime.LockOSThread()
	inverse, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()) // the kernel gives 20 less the nice value
	if err != nil || unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-inverse-niceStep) != nil {
		runtime.UnlockOSThread()
	}
}
