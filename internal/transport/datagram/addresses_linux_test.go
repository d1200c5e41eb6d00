package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// The connection runs from 127.0.0.1, which the kernel chooses as the source, to 127.0.0.2.
func TestDatagramsPassBetweenMachinesWithSeveralAddresses(t *testing.T) {
	for _, listen := range [][2]string{{"127.0.0.3:0", "127.0.0.2:0"}, {":0", ":0"}, {"127.0.0.3:0", "0.0.0.0:0"}} {
		hosts := [2]netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}
		var sockets [2]*Socket
		for i := range sockets {
			var err error
			if sockets[i], err = Listen(listen[i]); err != nil {
				t.Fatal(err)
			}
			go sockets[i].Run(t.Context())
		}
		var channels [2]*Channel
		came := make(chan struct{}, 1)
		for i := range channels {
			remote := netip.AddrPortFrom(hosts[1-i], sockets[1-i].conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			channels[i] = sockets[i].Open(t.Context(), Ends{Local: hosts[i], Remote: remote, Dialled: i == 0}, func(uint64, []byte) { came <- struct{}{} })
		}
		for i, c := range channels {
			c.Send(nil)
			select {
			case <-came:
			case <-time.After(10 * time.Second):
				t.Errorf("listening on %v, nothing came from end %d", listen, i)
			}
		}
	}
}
