package transport

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Unacknowledged returns how many bytes that were written to conn have yet to reach the other side, or the nearest proxy.
// It is zero if the system does not say.
func Unacknowledged(conn net.Conn) (bytes int) {
	control(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return bytes
}

// control calls ask with the socket under conn, if it has one that is open.
func control(conn net.Conn, ask func(fd int)) {
	if secured, ok := conn.(*tls.Conn); ok { // to a proxy
		conn = secured.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { ask(int(fd)) })
		}
	}
}
