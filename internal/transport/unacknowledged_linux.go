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
	if secured, ok := conn.(*tls.Conn); ok { // to a proxy
		conn = secured.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		}
	}
	return bytes
}
