// Package datagram sends sealed UDP packets between two processes that already share a TLS connection.
//
// A datagram is the 4 bytes that name its channel, its number as a varint, and its payload, sealed with AES-256-GCM.
// The name and the keys for each direction come from a secret of the connection, and the number is the nonce. Nothing is ever
// sent in answer to a packet that does not open, or to any host but that at the other end of the connection.
package datagram

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	nameSize = 4
	// SecretSize is the size of a channel's secret.
	SecretSize = nameSize + 2*keySize
	maxSize    = 1500
	// bufferBytes is asked of the kernel, which may give less. It holds what comes while the process is kept waiting.
	bufferBytes = 4 << 20
)

// A Socket is one UDP port, with any number of channels. It is safe for concurrent use.
type Socket struct {
	conn     *net.UDPConn
	host     netip.Addr // on which it listens
	channels sync.Map   // by name
}

// Listen opens the port, which stays open until Run returns.
func Listen(address string) (*Socket, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	s := &Socket{conn: conn.(*net.UDPConn), host: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()}
	_, _ = s.conn.SetReadBuffer(bufferBytes), s.conn.SetWriteBuffer(bufferBytes) // a smaller one loses packets, as a path may
	return s, nil
}

// Run hands datagrams to their channels until ctx ends.
func (s *Socket) Run(ctx context.Context) {
	defer s.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = s.conn.SetReadDeadline(time.Now()) })()
	for packet := make([]byte, maxSize); ctx.Err() == nil; {
		if size, from, err := s.conn.ReadFromUDPAddrPort(packet); err == nil {
			s.take(packet[:size], from)
		}
	}
}

func (s *Socket) take(packet []byte, from netip.AddrPort) {
	if len(packet) < nameSize {
		return
	}
	if c, ok := s.channels.Load([nameSize]byte(packet)); ok {
		c.(*Channel).take(packet, from)
	}
}

// Ends describes the connection beside which a channel runs.
type Ends struct {
	Secret [SecretSize]byte // known to both ends alone, and used for no other channel
	Local  netip.Addr
	Remote netip.AddrPort
	// Dialled says that this end made the connection. It sends to the port that it dialled. The other end answers to
	// wherever its datagrams come from, so they pass an address translator.
	Dialled bool
}

// A Channel carries the datagrams of one connection. They may be lost, repeated or reordered, but not forged or read.
type Channel struct {
	socket     *Socket
	source     []byte // a control message that sets the address from which it sends, or nil
	name       [nameSize]byte
	seal, open keys
	host       netip.Addr
	dialled    bool
	to         atomic.Pointer[netip.AddrPort]
	receive    func(number uint64, payload []byte)
	newest     uint64 // that has come
	sent       uint64
	packet     []byte
}

// Open starts a channel, which lasts until ctx ends. receive gets each payload, which it must not keep, and must not wait.
func (s *Socket) Open(ctx context.Context, ends Ends, receive func(number uint64, payload []byte)) *Channel {
	s, source := s.sendingFrom(ctx, ends)
	c := &Channel{socket: s, source: source, name: [nameSize]byte(ends.Secret[:]), host: ends.Remote.Addr().Unmap(), dialled: ends.Dialled, receive: receive}
	c.seal.secret, c.open.secret = ends.Secret[nameSize:][:keySize], ends.Secret[nameSize+keySize:]
	if ends.Dialled {
		c.seal, c.open = c.open, c.seal
		c.to.Store(new(netip.AddrPortFrom(c.host, ends.Remote.Port())))
	}
	s.channels.LoadOrStore(c.name, c) // if another has the same name, this one hears nothing, as behind a firewall
	context.AfterFunc(ctx, func() { s.channels.CompareAndDelete(c.name, c) })
	return c
}

// Send sends a payload, or loses it, and returns its number. Numbers count from 1. One goroutine at a time may call it.
func (c *Channel) Send(payload []byte) (number uint64) {
	c.sent++
	if to := c.to.Load(); to != nil {
		c.packet = binary.AppendUvarint(append(c.packet[:0], c.name[:]...), c.sent)
		key, nonce := c.seal.of(c.sent)
		c.packet = key.Seal(c.packet, nonce, payload, nil)
		_, _, _ = c.socket.conn.WriteMsgUDPAddrPort(c.packet, c.source, *to) // as good as lost on the way
	}
	return c.sent
}

func (c *Channel) take(packet []byte, from netip.AddrPort) {
	number, size := binary.Uvarint(packet[nameSize:])
	if size <= 0 || from.Addr().Unmap() != c.host {
		return
	}
	sealed := packet[nameSize+size:]
	key, nonce := c.open.of(number)
	payload, err := key.Open(sealed[:0], nonce, sealed, nil)
	if err != nil {
		return
	}
	if to := c.to.Load(); !c.dialled && number > c.newest && (to == nil || *to != from) {
		c.to.Store(new(from))
	}
	c.newest = max(c.newest, number)
	c.receive(number, payload)
}
