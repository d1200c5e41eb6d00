// Package daemon lets a node or a gateway outlive its surroundings: stray signals, a log that nobody
// reads, and the limits of its process.
package daemon

import (
	"math"
	"os/signal"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// IgnoreStraySignals keeps the process running when the reader of its log exits, when its terminal closes,
// and when it logs to a terminal from the background.
func IgnoreStraySignals() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGTTOU) }

// FileLimit returns how many files and sockets the process may have open.
func FileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// UsableMemory returns the bytes that the process can plan on under the limit of its container or
// service, which are nine tenths of it. With no limit, that is more than any machine has.
func UsableMemory() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(limit, math.MaxInt64) / 10 * 9)
}

// MachineMemory is UsableMemory, but no more than the machine has. It is 0 if that is unknown.
func MachineMemory() int64 {
	total, _ := memlimit.FromSystem()
	return int64(min(total, uint64(UsableMemory())))
}
