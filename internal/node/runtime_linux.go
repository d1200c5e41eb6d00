package node

import (
	"sync"
	"syscall"
	"time"
)

// timerSlack is how late Linux may end a thread's sleep. Go's monitor thread naps for 20 microseconds at a time while any
// sync is under way, and with the usual slack that is a quarter of a quiet node's work. Go's own timers are coarser than this.
const timerSlack = 400 * time.Microsecond

// slackenTimers fails in a build with cgo, which is then only slower.
var slackenTimers = sync.OnceFunc(func() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
})
