package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"
)

// A tap is a channel whose datagrams the test gets, and the channel for which they are meant.
type tap struct {
	wire         *net.UDPConn
	near, far    *Channel
	farSocket    *Socket
	from         netip.AddrPort
	got          []string
	latestNumber uint64
}

func newTap(t testing.TB) *tap {
	near, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = near.conn.Close() })
	p := &tap{wire: near.conn, farSocket: new(Socket), from: near.conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	var secret [SecretSize]byte
	for i := range secret {
		secret[i] = byte(i)
	}
	p.near = near.Open(t.Context(), Ends{secret, p.from.Addr(), p.from, true}, func(uint64, []byte) { t.Error("a channel took its own datagram") })
	p.far = p.farSocket.Open(t.Context(), Ends{secret, p.from.Addr(), p.from, false}, func(number uint64, payload []byte) {
		p.got, p.latestNumber = append(p.got, string(payload)), number
	})
	return p
}

func (p *tap) sealed(t testing.TB, payload string) []byte {
	p.near.Send([]byte(payload))
	packet := make([]byte, maxSize)
	_ = p.wire.SetReadDeadline(time.Now().Add(30 * time.Second))
	size, err := p.wire.Read(packet)
	if err != nil {
		t.Fatal(err)
	}
	return packet[:size]
}

func TestOnlyAnUnchangedDatagramFromTheRightHostIsTaken(t *testing.T) {
	p := newTap(t)
	packet := p.sealed(t, "a secret")
	for i := range packet {
		changed := bytes.Clone(packet)
		changed[i] ^= 1
		p.farSocket.take(changed, p.from)
		p.farSocket.take(bytes.Clone(packet[:i]), p.from)
	}
	p.farSocket.take(bytes.Clone(packet), netip.MustParseAddrPort("127.0.0.2:1"))
	p.near.take(bytes.Clone(packet), p.from)
	if len(p.got) > 0 || p.far.to.Load() != nil || bytes.Contains(packet, []byte("secret")) {
		t.Fatalf("it took %q, and answers to %v", p.got, p.far.to.Load())
	}
	if p.farSocket.take(bytes.Clone(packet), p.from); len(p.got) != 1 || p.got[0] != "a secret" {
		t.Fatalf("it took %q", p.got)
	}
	moved := netip.AddrPortFrom(p.from.Addr(), 1)
	if p.farSocket.take(packet, moved); *p.far.to.Load() != p.from {
		t.Error("a replay has moved its answers to another port")
	}
	if p.farSocket.take(p.sealed(t, "more"), moved); *p.far.to.Load() != moved {
		t.Error("its answers do not follow the sender to another port")
	}
}

func TestDatagramsPassEachOtherAtAChangeOfKey(t *testing.T) {
	p := newTap(t)
	p.near.sent = datagramsPerKey - 2
	last, first := p.sealed(t, "last"), p.sealed(t, "first")
	p.farSocket.take(first, p.from)
	if p.farSocket.take(last, p.from); len(p.got) != 2 || p.latestNumber != datagramsPerKey-1 {
		t.Errorf("it took %q", p.got)
	}
}

func FuzzDatagram(f *testing.F) {
	p := newTap(f)
	f.Add(p.sealed(f, "sent"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		p.got = nil
		if p.farSocket.take(bytes.Clone(packet), p.from); len(p.got) > 0 && p.got[0] != "sent" {
			t.Fatalf("it took %q", p.got)
		}
	})
}
