package node

import "golang.org/x/sys/unix"

// widenDescriptorTable has Linux make room for descriptors now. Otherwise it doubles the table whenever that is full, and
// each time the caller waits about 30 ms, which may be in the reading of a write's rows.
func widenDescriptorTable() {
	const room = 8192
	if high, err := unix.FcntlInt(2, unix.F_DUPFD_CLOEXEC, room-1); err == nil { // It fails under a lower limit, which is harmless.
		_ = unix.Close(high)
	}
}
