package braid

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func randomBytes(r *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// drain returns the packets that a cutter has for the given time.
func drain(c *cutter, now time.Duration, s shape) (packets [][]byte) {
	for c.prepare(now, s) <= now {
		next := c.pop(now)
		packets = append(packets, next.append(nil))
	}
	return packets
}

func sentBefore(t time.Duration) func(*sentBlock) bool {
	return func(b *sentBlock) bool { return b.sentAt < t }
}

func feed(t *testing.T, a *assembler, packet []byte, got *[]byte) {
	t.Helper()
	s, err := parseShard(slices.Clone(packet))
	if err == nil {
		err = a.add(s, func(piece []byte) { *got = append(*got, piece...) })
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnyShardsAsManyAsThePiecesRebuildABlock(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		data, parity := 1+r.IntN(maxData), 1+r.IntN(maxParity)
		s := shape{data, func(int) int { return parity }, gatherTime}
		var c cutter
		var want, got []byte
		var packets [][]byte
		for range data { // pieces of uneven length, all within one block's time
			c.uncut, c.gatherUntil = randomBytes(r, 1+r.IntN(pieceBytes)), 0
			want = append(want, c.uncut...)
			packets = append(packets, drain(&c, 0, s)...)
		}
		r.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
		var a assembler
		for _, packet := range packets[:data] {
			feed(t, &a, packet, &got)
		}
		if len(packets) != data+parity || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: %d of %d shards gave %d bytes of %d, or other ones", seed, data, len(packets), len(got), len(want))
		}
	}
}

func TestALaneSurvivesLossRepeatsAndDisorder(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 2))
		loss, s := r.Float64()/2, shape{1 + r.IntN(maxData), func(int) int { return 1 + r.IntN(4) }, gatherTime}
		var c cutter
		var a assembler
		var want, got []byte
		arrivals := map[int][][]byte{}
		for ms := 0; ms < 100 || len(got) < len(want) || len(c.blocks) > 0; ms++ {
			now := time.Duration(ms) * time.Millisecond
			if ms < 100 && r.IntN(3) > 0 {
				frame := randomBytes(r, 1+r.IntN(1<<r.IntN(15)))
				want, c.uncut = append(want, frame...), append(c.uncut, frame...)
			}
			if len(c.due) == 0 && c.open == nil && c.mayCut() && seed%2 == 1 {
				c.cutBare(now, 1+r.IntN(bareBytes))
			}
			for _, packet := range drain(&c, now, s) {
				for range 1 + r.IntN(8)/7 {
					if at := ms + r.IntN(40); r.Float64() >= loss {
						arrivals[at] = append(arrivals[at], packet)
					}
				}
			}
			for _, packet := range arrivals[ms] {
				feed(t, &a, packet, &got)
			}
			if p := a.progress(uint64(len(got))); ms%10 == 0 {
				c.acknowledge(&p)
				c.sendOverdue(&p, sentBefore(now-20*time.Millisecond), reportedBlocks)
			}
			if ms > 5000 {
				t.Fatalf("seed %d: stuck at %d bytes of %d", seed, len(got), len(want))
			}
		}
		if !bytes.Equal(got, want) || a.held != 0 || len(a.blocks) != 0 {
			t.Fatalf("seed %d: got %d bytes of %d, or other ones, and still holds %d", seed, len(got), len(want), a.held)
		}
	}
}

func TestALaneStopsAtItsWindow(t *testing.T) {
	c, s := cutter{uncut: make([]byte, windowBytes+10*pieceBytes)}, shape{maxData, func(int) int { return 1 }, gatherTime}
	if drain(&c, 0, s); len(c.uncut) < 9*pieceBytes {
		t.Fatalf("with nothing consumed, it sent %d bytes", c.cut)
	}
	c.acknowledge(&progress{consumed: c.cut})
	if drain(&c, time.Second, s); len(c.uncut) > 0 {
		t.Fatalf("with all consumed, it holds back %d bytes", len(c.uncut))
	}
}

func TestParityFollowsTheChanceOfAStall(t *testing.T) {
	for _, test := range []struct {
		data          int
		stalled, risk float64
		want          int
	}{
		{1, 0.009, 1e-4, 1}, // both of two are stalled 8.1 times in 100,000
		{1, 0.011, 1e-4, 2},
		{20, 0.01, 1e-4, 3},
		{20, 0.4, 1e-4, maxParity},
	} {
		if got := parityFor(test.data, test.stalled, test.risk, maxParity); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}

// FuzzPackets takes packets that each follow a byte with their length.
func FuzzPackets(f *testing.F) {
	c := cutter{uncut: []byte("a frame")}
	s := shape{1, func(int) int { return 2 }, gatherTime}
	packets := append(drain(&c, 0, s), (&report{stamp: time.Second, echo: time.Millisecond, wanted: 9}).append(nil))
	for from := range packets {
		var all []byte
		for _, packet := range packets[from:] {
			all = append(append(all, byte(len(packet))), packet...)
		}
		f.Add(all)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		b := New(t.Context())
		for len(input) > 1 && input[0] > 0 && int(input[0]) < len(input) {
			packet := input[1 : 1+int(input[0])]
			input = input[1+len(packet):]
			if s, err := parseShard(packet); err == nil {
				if again, err := parseShard(s.append(nil)); err != nil || !reflect.DeepEqual(s, again) {
					t.Fatalf("%+v came back as %+v (%v)", s, again, err)
				}
			}
			if r, err := parseReport(packet); err == nil {
				if again, err := parseReport(r.append(nil)); err != nil || r != again {
					t.Fatalf("%+v came back as %+v (%v)", r, again, err)
				}
				c.acknowledge(&r.lanes[1])
				c.sendOverdue(&r.lanes[1], sentBefore(r.echo), reportedBlocks)
			}
			if b.receive(packet, headerBytes) != nil {
				return
			}
		}
	})
}
