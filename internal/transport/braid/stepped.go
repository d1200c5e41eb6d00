package braid

import (
	"context"
	"time"
)

// Stepped is a braid that mails, and has no goroutine and no clock of its own. So it can run in simulated time.
type Stepped struct {
	*Braid
	sender *sender
}

// NewStepped returns one whose clock is now, which must be past zero. Step stands in for Run, and Take for Deliver.
func NewStepped(now func() time.Duration, roundTrip time.Duration, post Post) Stepped {
	b := New(context.Background())
	b.now, b.post = now, post
	return Stepped{b, b.newSender(roundTrip)}
}

// Step sends all that may leave. It must be called after Send and ReceiveDatagram, and at the time that it returns.
func (s Stepped) Step() (wake time.Duration, err error) {
	return s.sender.sendDue(), context.Cause(s.ctx)
}

// Take appends the bytes of a lane that have come in order. Each frame follows its length, in 4 bytes.
func (s Stepped) Take(lane int, stream []byte) []byte {
	box := &s.in.inboxes[lane]
	stream, box.bytes = append(stream, box.bytes...), box.bytes[:0]
	box.consumed.Store(box.passed)
	return stream
}

// TakePulse returns the vital frame that has overtaken a stall, if any.
func (s Stepped) TakePulse() (frame string) {
	frame, s.in.pulse.frame = s.in.pulse.frame, ""
	return frame
}
