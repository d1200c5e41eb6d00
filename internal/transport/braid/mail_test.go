package braid

import (
	"bytes"
	"testing"
	"time"
)

// mailing returns a braid that has sent a frame, with what it has posted. Its clock moves on at each reading.
func mailing(t testing.TB) (b Stepped, posted *[][]byte) {
	now, posted := time.Second, new([][]byte)
	b = NewStepped(func() time.Duration { now += 100 * time.Microsecond; return now }, 0, func(payload []byte) uint64 {
		*posted = append(*posted, bytes.Clone(payload))
		return uint64(len(*posted))
	})
	b.ReceiveDatagram(1, nil)
	b.Send(1, func(buffer []byte) []byte { return append(buffer, "a frame"...) })
	if _, err := b.Step(); err != nil {
		t.Fatal(err)
	}
	return b, posted
}

func TestADatagramThatComesAgainIsDropped(t *testing.T) {
	_, posted := mailing(t)
	b, payload := New(t.Context()), (*posted)[1]
	b.ReceiveDatagram(2, payload)
	once := b.ReceivedBytes()
	b.ReceiveDatagram(2, payload)
	b.ReceiveDatagram(3+mostCovered, nil)
	if b.ReceiveDatagram(2, payload); once == 0 || b.ReceivedBytes() != once {
		t.Errorf("%d bytes became %d", once, b.ReceivedBytes())
	}
}

// FuzzDatagrams gives a sender two datagrams of a dishonest peer.
func FuzzDatagrams(f *testing.F) {
	_, posted := mailing(f)
	lost := (&report{stamp: 2 * time.Second, echo: time.Second + 100*time.Microsecond, datagrams: arrivals{3, 3, "\x06"}}).append(nil)
	f.Add((*posted)[1], append([]byte{0, byte(len(lost))}, lost...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b, _ := mailing(t)
		for i, payload := range [][]byte{first, second} {
			b.ReceiveDatagram(uint64(2+i), payload)
			if _, err := b.Step(); err == nil && b.Limit() <= 0 {
				t.Fatalf("the limit is %d", b.Limit())
			}
		}
	})
}
