package datagram

import (
	"context"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// sendingFrom returns a socket, and a control message for it, whose datagrams leave from this end's address of a connection.
// The other end takes no others, and a machine may have several addresses.
func (s *Socket) sendingFrom(ctx context.Context, ends Ends) (_ *Socket, source []byte) {
	switch local := ends.Local.Unmap(); {
	case s.host.IsUnspecified() && local.Is4():
		return s, (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	case s.host.IsUnspecified():
		return s, (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
	case ends.Dialled && s.host != local: // the answers would not reach s
		if own, err := Listen(netip.AddrPortFrom(local, 0).String()); err == nil { // or else nothing passes, as behind a firewall
			go own.Run(ctx)
			return own, nil
		}
	}
	return s, nil
}
