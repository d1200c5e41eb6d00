package braid

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

const (
	oneWay      = 40 * time.Millisecond
	troubleFrom = 2 * time.Second
)

// A farStrand hands its packets to another braid after oneWay, and never loses one.
type farStrand struct {
	net.Conn
	to *Braid
}

func (s farStrand) Write(p []byte) (int, error) {
	packets := bytes.Clone(p)
	time.AfterFunc(oneWay, func() {
		for len(packets) > 0 {
			end := lengthSize + int(binary.BigEndian.Uint16(packets))
			if err := s.to.receive(packets[lengthSize:end], headerBytes); err != nil {
				s.to.fail(err)
			}
			packets = packets[end:]
		}
	})
	return len(p), nil
}

// behindFirewall sends 1.6 Mbit/s for 6 s of simulated time. From troubleFrom on, a firewall decides on each datagram by its size.
// It returns the worst wait of a frame, and whether the sender ends on datagrams.
func behindFirewall(t *testing.T, passes func(size int) bool) (worst time.Duration, mails bool) {
	bubble.Run(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		began, ends := time.Now(), [2]*Braid{New(ctx), New(ctx)}
		for i, b := range ends {
			sent, other := uint64(0), ends[1-i]
			b.Mail(func(payload []byte) uint64 {
				sent++
				if number, payload := sent, bytes.Clone(payload); i == 1 || time.Since(began) < troubleFrom || passes(len(payload)) {
					time.AfterFunc(oneWay, func() { other.ReceiveDatagram(number, payload) })
				}
				return sent
			})
			for range 4 {
				b.change(func(strands []*strand) []*strand { return append(strands, newStrand(farStrand{to: other})) })
			}
			running.Go(func() { _ = b.Run(2 * oneWay) })
		}
		const frames, gap, size = 600, 10 * time.Millisecond, 2000
		came := 0
		wait := func() time.Duration { return time.Since(began) - time.Duration(came)*gap }
		running.Go(func() {
			ends[1].Deliver(1, size, func(frame []byte) error {
				if !bytes.Equal(frame, bytes.Repeat([]byte{byte(came)}, size)) {
					t.Errorf("frame %d is not the one that was sent", came)
				}
				worst = max(worst, wait())
				came++
				return nil
			})
		})
		for n := range frames {
			ends[0].Send(1, func(buffer []byte) []byte { return append(buffer, bytes.Repeat([]byte{byte(n)}, size)...) })
			time.Sleep(gap)
		}
		stop()
		running.Wait()
		worst, mails = max(worst, wait()), ends[0].Mails()
	})
	return worst, mails
}

// limitedTo passes so many bytes a second, with a burst of three datagrams.
func limitedTo(rate float64) func(size int) bool {
	var allowance float64
	var last time.Time
	return func(size int) bool {
		allowance, last = min(allowance+rate*time.Since(last).Seconds(), 3*datagramBytes), time.Now()
		if allowance < float64(size) {
			return false
		}
		allowance -= float64(size)
		return true
	}
}

func TestALinkKeepsToDatagramsOnALossyLine(t *testing.T) {
	count := 0
	if worst, mails := behindFirewall(t, func(int) bool { count++; return count%20 > 0 }); worst > time.Second || !mails {
		t.Errorf("a frame waited %v; datagrams are still sent: %t", worst, mails)
	}
}

func TestAFirewallThatAllowsTooFewDatagrams(t *testing.T) {
	for _, rate := range []float64{10e3, 20e3, 40e3, 150e3} {
		if worst, _ := behindFirewall(t, limitedTo(rate)); worst > 2*time.Second {
			t.Errorf("at %.0f bytes a second a frame waited %v, although the strands had room", rate, worst)
		}
	}
}

func TestAFirewallThatBeginsToDropLargeDatagrams(t *testing.T) {
	if worst, _ := behindFirewall(t, func(size int) bool { return size <= 576 }); worst > time.Second {
		t.Errorf("a frame waited %v", worst)
	}
}
