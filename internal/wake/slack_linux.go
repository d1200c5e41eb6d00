package wake

import (
	"sync"
	"syscall"
	"time"
)

// Slacken lets Linux end every thread's sleeps 400 microseconds late. Go's monitor thread naps for 20 at a time while any
// sync is under way, and with the usual slack that is a quarter of a quiet node's work. Only a thread itself can
// set its slack, and that one runs none of our code, so all get it, and the others undo it with Sharpen.
// In a build with cgo it fails, and the node is then only slower.
var Slacken = sync.OnceFunc(func() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(400*time.Microsecond), 0)
})

// Sharpen makes the present thread's sleeps exact. A thread naps for 3 microseconds before it takes over a goroutine
// that a busy one has woken, and Go wakes no other thread meanwhile.
func Sharpen() { _, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 1, 0) }
