package node

import (
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late Linux may end a thread's sleep. Go's monitor thread naps for 20 microseconds at a time while any
// sync is under way, and with the usual slack that is a quarter of a quiet node's work. Go's own timers are coarser than this.
const timerSlack = 400 * time.Microsecond

// slackenTimers fails in a build with cgo, which cannot reach its other threads.
var slackenTimers = sync.OnceValue(func() syscall.Errno {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	return errno
})

// slackened is set in the environment of a program that PrepareProcess has begun again.
const slackened = "TIDEWATER_TIMERS_SLACKENED"

// PrepareProcess gives a build with cgo, which is Go's default, the timer slack that saves a sixth of a node's work. It sets that of
// this thread and begins the program again, so that all threads inherit it. Call it on the main thread, before the program has done anything.
func PrepareProcess() {
	if slackenTimers() != syscall.ENOTSUP || os.Getenv(slackened) != "" {
		return
	}
	if self, err := os.Executable(); err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		_ = syscall.Exec(self, os.Args, append(os.Environ(), slackened+"=1")) // if this fails, the node is only slower
	}
}
