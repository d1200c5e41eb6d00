package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep may return early. Go's own timers wake an idle process only at whole milliseconds, which is as
// long as the waits that are being measured.
//
// The slack is set anew each time, for whichever thread runs the goroutine. Tying that to one thread would
// make every wait for a lock cost two switches of threads: see journal/decisions/client-cost.md.
func sleep(d time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // if refused, sleeps run up to 50 µs late, and Result.LateP99 shows it
	span := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&span, nil)
}
