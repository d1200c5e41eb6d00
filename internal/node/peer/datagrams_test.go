package peer

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

// newMailingPair returns a far pair whose proxy also passes datagrams of up to largest bytes.
func newMailingPair(t *testing.T, largest *atomic.Int32) *farPair {
	return newFarPair(t, func(p *farPair, address, proxy string) {
		between, err := net.ListenPacket("udp", proxy)
		if err = errors.Join(err, p.two.ListenForDatagrams(address), p.one.ListenForDatagrams("127.0.0.1:0")); err != nil {
			t.Skipf("another program has a UDP port with the number of a free TCP port: %v", err)
		}
		t.Cleanup(func() { _ = between.Close() })
		two, _ := net.ResolveUDPAddr("udp", address)
		go func() {
			var one net.Addr
			for packet := make([]byte, 2000); ; {
				size, from, err := between.ReadFrom(packet)
				if err != nil {
					return
				}
				to := one
				if from.String() != address {
					one, to = from, two
				}
				if size <= int(largest.Load()) {
					_, _ = between.WriteTo(packet[:size], to)
				}
			}
		}()
	})
}

func TestALinkLosesNothingAsItsDatagramsStopAndPassAgain(t *testing.T) {
	effort.Long(t)
	const all, small, none = 1500, 1000, 0
	var largest atomic.Int32
	largest.Store(all)
	p := newMailingPair(t, &largest)
	l := p.one.linkTo("n2")
	eventually(t, "datagrams and spare strands", func() bool { return l.braid.Mails() && l.braid.Strands() >= spareStrands })
	sent := uint32(0)
	for _, size := range []int32{all, none, all, small, all} {
		largest.Store(size)
		eventually(t, "the other carrier", func() bool {
			p.send(sent, Control, Replicate, Forward)
			sent++
			return l.braid.Mails() == (size == all)
		})
		p.await(t, sent, Control, Replicate, Forward)
	}
	if p.got.changes.Load() != 1 {
		t.Errorf("the link changed %d times", p.got.changes.Load()-1)
	}
}

func TestALinkWhoseDatagramsNeverPassUsesStrands(t *testing.T) {
	effort.Medium(t)
	p := newMailingPair(t, new(atomic.Int32))
	eventually(t, "a braid", p.braided)
	for n := range uint32(100) {
		p.send(n, Control, Replicate)
		time.Sleep(time.Millisecond)
	}
	if p.await(t, 100, Control, Replicate); p.one.Paths()[0].Datagrams {
		t.Error("it sends datagrams")
	}
}
