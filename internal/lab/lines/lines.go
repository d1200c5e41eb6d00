// Package lines runs the real code of long links, with its pacing, parity and resending, over modelled pipes in simulated time.
// Its tests hold that code to times and shares that no busy machine can spoil, and the simulator runs whole networks on it.
// The links send datagrams. Their strands are not modelled, since those are mostly the kernel's TCP.
package lines

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/transport/braid"
)

// Mbit is a megabit a second, in bytes a second.
const Mbit = 1e6 / 8

// headerBytes is what the seal, UDP and IP add to a datagram.
const headerBytes = 51

// A World is the simulated time and chance in which lines run.
type World struct {
	Now    func() time.Duration
	After  func(delay time.Duration, happen func())
	Random *rand.Rand
}

// Quality is what a pipe does to packets. It may be changed at any time.
type Quality struct {
	Delay, Jitter time.Duration // one way; packets stay in order
	Width         float64       // bytes a second, or 0 for any
	Queue         time.Duration // a packet that would wait longer is dropped
	Policed       bool          // a packet that would wait less passes at once
	Loss          float64       // the share that is lost by chance; at 1 the pipe is dead
}

// A Pipe is one direction of a path, which any number of links may share.
type Pipe struct {
	Quality
	Carried, Dropped int           // bytes
	LongestQueue     time.Duration // that a packet has waited in
	freeAt, lastDue  time.Duration
}

// Carry calls arrive when a packet of the given size has passed, or never.
func (p *Pipe) Carry(w World, size int, arrive func()) {
	now := w.Now()
	left := now
	if p.Width > 0 {
		if p.freeAt-now > p.Queue {
			p.Dropped += size
			return
		}
		if p.freeAt = max(p.freeAt, now) + time.Duration(float64(size)/p.Width*float64(time.Second)); !p.Policed {
			left, p.LongestQueue = p.freeAt, max(p.LongestQueue, p.freeAt-now)
		}
	}
	if p.Carried += size; p.Loss > 0 && w.Random.Float64() < p.Loss {
		return
	}
	p.lastDue = max(p.lastDue, left+p.Delay+time.Duration(w.Random.Int64N(int64(p.Jitter)+1)))
	w.After(p.lastDue-now, arrive)
}

// An End is one end of a link.
type End struct {
	braid.Stepped
	// Receive gets each frame.
	Receive func(lane int, frame []byte)

	world   World
	epoch   time.Duration // the world's time at which this end's clock showed zero
	wakeAt  time.Duration
	streams [braid.Lanes][]byte
	closed  bool
}

// Link returns the ends of a new link, whose first sends through there and the second through back.
func Link(w World, there, back *Pipe) (near, far *End) {
	near, far = new(End), new(End)
	near.start(w, far, there, there.Delay+back.Delay)
	far.start(w, near, back, there.Delay+back.Delay)
	return near, far
}

func (e *End) start(w World, other *End, pipe *Pipe, roundTrip time.Duration) {
	e.world, e.wakeAt, e.epoch = w, -1, w.Now()-time.Second-time.Duration(w.Random.IntN(1000))*time.Millisecond
	var sent uint64
	e.Stepped = braid.NewStepped(func() time.Duration { return w.Now() - e.epoch }, roundTrip, func(payload []byte) uint64 {
		sent++
		number, payload := sent, bytes.Clone(payload)
		pipe.Carry(w, len(payload)+headerBytes, func() { other.take(number, payload) })
		return number
	})
	e.wake(w.Now())
}

// Close ends this end without a word to the other.
func (e *End) Close() { e.closed = true }

// Send queues a frame.
func (e *End) Send(lane int, frame []byte) {
	e.Stepped.Send(lane, func(b []byte) []byte { return append(b, frame...) })
	e.wake(e.world.Now())
}

// SendVital queues a frame of the first lane that may also overtake others.
func (e *End) SendVital(frame []byte) {
	e.Stepped.SendVital(func(b []byte) []byte { return append(b, frame...) })
	e.wake(e.world.Now())
}

func (e *End) wake(at time.Duration) {
	if e.wakeAt >= 0 && e.wakeAt <= at {
		return
	}
	e.wakeAt = at
	e.world.After(at-e.world.Now(), func() {
		if e.wakeAt != at || e.closed {
			return
		}
		next, err := e.Step()
		if err != nil {
			panic(err)
		}
		e.wakeAt = -1
		e.wake(next + e.epoch)
	})
}

func (e *End) take(number uint64, payload []byte) {
	const lengthSize = 4
	if e.closed {
		return
	}
	e.ReceiveDatagram(number, payload)
	e.wake(e.world.Now())
	if pulse := e.TakePulse(); pulse != "" {
		e.Receive(0, []byte(pulse))
	}
	for lane := range e.streams {
		stream := e.Take(lane, e.streams[lane])
		for len(stream) >= lengthSize && len(stream) >= lengthSize+int(binary.BigEndian.Uint32(stream)) {
			end := lengthSize + int(binary.BigEndian.Uint32(stream))
			e.Receive(lane, stream[lengthSize:end:end])
			stream = stream[end:]
		}
		e.streams[lane] = stream
	}
}
