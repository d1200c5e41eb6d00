package braid

import (
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// askTCP returns a free state if the kernel will not say.
func askTCP(socket syscall.RawConn) tcpState {
	var info *unix.TCPInfo
	var refused error
	if socket != nil && socket.Control(func(fd uintptr) {
		info, refused = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	}) != nil {
		return tcpState{closed: true}
	}
	if info == nil || refused != nil {
		return tcpState{free: true}
	}
	missing := info.Sacked > 0 || info.Lost > 0 || info.Retrans > 0
	return tcpState{
		free:      !missing && info.Notsent_bytes == 0 && info.Unacked < info.Snd_cwnd,
		missing:   missing,
		timeouts:  int(info.Retransmits),
		paced:     !missing && info.Notsent_bytes > 2*info.Snd_mss && info.Unacked+2 < info.Snd_cwnd,
		rate:      float64(info.Pacing_rate),
		room:      int(info.Snd_cwnd) - int(info.Unacked),
		segment:   int(info.Snd_mss),
		idle:      info.Unacked == 0 && info.Notsent_bytes == 0,
		resent:    info.Total_retrans,
		needless:  info.Dsack_dups,
		roundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	}
}

// abort has a close reset the connection. An ordinary one would reach the other side only after what is stuck.
func abort(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { // if it fails, the other side finds out at its next write
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

func leaveBBR(socket syscall.RawConn) {
	if socket == nil {
		return
	}
	_ = socket.Control(func(fd uintptr) { // a failure costs only speed
		name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if err == nil && strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which any process may choose
		}
	})
}
