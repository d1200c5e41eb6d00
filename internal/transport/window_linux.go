package transport

import (
	"errors"
	"net"
	"syscall"
)

// windowBytes is 300 Mbit/s on a link of 100 ms. It is a limit, and takes no memory until it is used.
const windowBytes = 4 << 20

// openWindow lets the other side speed up from its first round trip.
//
// Linux begins with a receive buffer of 128 KiB, and enlarges it only some round trips after it has
// filled. A sender that uses BBR takes that pause for the limit of the link, and then needs seconds to
// find the real one: just when a new leader has a backlog to send.
//
// SO_RCVBUF would switch the kernel's own tuning off, and is cut to net.core.rmem_max, often 208 KiB.
// Raising SO_RCVLOWAT enlarges the buffer and leaves tuning on, and lowering it again shrinks nothing.
func openWindow(conn net.Conn) error {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var restored error
	err = raw.Control(func(fd uintptr) {
		if syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, windowBytes) == nil {
			restored = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, 1)
		}
	})
	return errors.Join(err, restored)
}
