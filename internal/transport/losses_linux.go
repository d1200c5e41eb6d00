package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// LossesOn returns false if the system does not say, or while TCP is timing out: that may be a path that carries nothing.
func LossesOn(conn net.Conn) (losses Losses, known bool) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Retransmits == 0 {
			losses, known = Losses{Packets: info.Data_segs_out + info.Data_segs_in, Resent: info.Total_retrans, Disorder: info.Rcv_ooopack}, true
		}
	})
	return losses, known
}
