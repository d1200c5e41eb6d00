package join

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tripsOf asks the kernel, which times every acknowledgement.
func tripsOf(conn net.Conn) (present, least time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0, 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed connection fails its next write.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				present, least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
			}
		})
	}
	return present, least
}
