package braid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

func TestCompressedLanesCarryTheSameFramesInFewerBytes(t *testing.T) {
	from, to := New(t.Context()), New(t.Context())
	for _, b := range []*Braid{from, to} {
		b.Compress()
		go func() { _ = b.Run(time.Millisecond) }()
	}
	for range 16 {
		near, far := net.Pipe()
		go from.Carry(near)
		go to.Carry(far)
	}
	random, plain := rand.New(rand.NewPCG(1, 2)), 0
	for lane := range Lanes {
		var frames [][]byte
		for i := range 60 {
			frame := randomBytes(random, random.IntN(1<<random.IntN(17)))
			if i%3 == 0 && lane > 0 {
				frame = bytes.Repeat(randomBytes(random, 50), random.IntN(4000))
			}
			frames, plain = append(frames, frame), plain+len(frame)
			from.Send(lane, func(b []byte) []byte { return append(b, frame...) })
		}
		came := make(chan []byte, len(frames))
		go to.Deliver(lane, 1<<20, func(frame []byte) error { came <- frame; return nil })
		for i, frame := range frames {
			if !bytes.Equal(<-came, frame) {
				t.Fatalf("frame %d of lane %d has changed", i, lane)
			}
		}
		if unsent := from.Unsent(lane); unsent != 0 {
			t.Errorf("lane %d counts %d bytes as unsent", lane, unsent)
		}
	}
	if sent := from.SentBytes(); sent > uint64(plain/2) {
		t.Errorf("%d bytes of frames took %d", plain, sent)
	}
}

func TestASegmentThatHoldsTooMuchIsRefused(t *testing.T) {
	if _, err := io.ReadAll(&segmentReader{in: bytes.NewReader(appendSegment(nil, make([]byte, 1<<20)))}); !errors.Is(err, errMalformed) {
		t.Errorf("it gives %v", err)
	}
}

func FuzzSegments(f *testing.F) {
	f.Add(appendSegment(appendSegment(nil, []byte("short")), make([]byte, maxSegmentBytes)))
	f.Add(binary.BigEndian.AppendUint16(make([]byte, 2*leastCompressed), compressedFlag))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = io.Copy(io.Discard, &segmentReader{in: bytes.NewReader(input)})
		part := input[:min(len(input), maxSegmentBytes)]
		if read, err := io.ReadAll(&segmentReader{in: bytes.NewReader(appendSegment(nil, part))}); err != nil || !bytes.Equal(read, part) {
			t.Errorf("%x reads as %x: %v", part, read, err)
		}
	})
}
