package load

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// sharpenSleep ties the goroutine to a thread whose sleeps the kernel does not round up, and returns
// the function that unties it.
func sharpenSleep() func() {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // if refused, sleeps run up to 50 µs late, and Result.LateP99 shows it
	return runtime.UnlockOSThread
}

// sleep may return early. Go's own timers wake an idle process only at whole milliseconds, which is as
// long as the waits that are being measured.
func sleep(d time.Duration) {
	span := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&span, nil)
}
