package braid

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// askTCP tells whether a packet would leave a socket at once with none missing before it, and how many have
// been sent again. The kernel knows of a full window a round trip before the other side could say so.
func askTCP(socket syscall.RawConn) (free bool, resent uint32) {
	if socket == nil {
		return true, 0
	}
	var info *unix.TCPInfo
	var refused error
	if socket.Control(func(fd uintptr) { info, refused = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) != nil {
		return false, 0
	}
	if refused != nil {
		return true, 0
	}
	missing := info.Sacked > 0 || info.Lost > 0 || info.Retrans > 0
	return !missing && info.Notsent_bytes == 0 && info.Unacked < info.Snd_cwnd, info.Total_retrans
}
