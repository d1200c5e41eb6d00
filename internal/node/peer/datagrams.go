package peer

import (
	"crypto/tls"
	"net"
	"time"

	"tidewater.example/tidewater/internal/transport/datagram"
)

// ListenForDatagrams opens the UDP port by which long links send where they can. It must be called before Run, which closes it.
func (m *Mesh) ListenForDatagrams(address string) (err error) {
	m.socket, err = datagram.Listen(address)
	return err
}

// openChannel lets a link's braid send datagrams. None is sent unless the link is long.
func (l *link) openChannel(socket *datagram.Socket, conn *tls.Conn) {
	ends := datagram.Ends{
		Secret: [datagram.SecretSize]byte(secretOf(conn, "datagrams", datagram.SecretSize)),
		Local:  conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr(),
		Remote: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Dialled: l.dialled,
	}
	l.braid.Mail(socket.Open(l.ctx, ends, func(number uint64, payload []byte) {
		if l.braid.ReceiveDatagram(number, payload); !l.braided() {
			l.weave()
			l.moveToBraid()
		}
	}).Send)
	if l.mayMail = true; l.distance.long() {
		l.weave()
	}
}

// awaitsDatagram tells whether the answer to a new link's first datagram may still be on its way.
func (l *link) awaitsDatagram() bool {
	return l.mayMail && time.Since(l.began) < 2*l.distance.roundTrip()+tick
}

// reliesOnDatagrams is called at each tick. It tells whether the link sends datagrams, or has only just lost a run of them on
// a full path. It needs the mesh's lock.
func (l *link) reliesOnDatagrams() bool {
	if l.braid.Mails() {
		l.mailedAt = time.Now()
		return true
	}
	return l.braid.Crowded() && time.Since(l.mailedAt) < 3*time.Second
}
