package braid

import (
	"time"

	"tidewater.example/tidewater/internal/wake"
)

// A path that overflows loses more than parity can mend, and a lane then stands still until the missing
// packets have been sent again. That can take seconds, and the other side would take this one for dead. So the newest
// frame that shows it alive, the pulse, also rides on the next report. Any one report that arrives delivers it.

const (
	maxPulseBytes = 1024
	// A pulse is handed over only if the first lane has stood still for this long. Otherwise it comes in its turn.
	stallTime = 75 * time.Millisecond
)

// pulseBox holds the newest pulse that has come, under the receiver's lock.
type pulseBox struct {
	frame  string
	filled wake.Signal
}

// SendVital is Send on the first lane, for a frame that may also overtake others, and so arrive twice.
func (b *Braid) SendVital(build func(buffer []byte) []byte) {
	b.Send(0, func(buffer []byte) []byte {
		start := len(buffer)
		if buffer = build(buffer); len(buffer)-start <= maxPulseBytes {
			pulse := string(buffer[start:])
			b.pulse.Store(&pulse)
		}
		return buffer
	})
}

func (r *receiver) takePulse(now time.Duration, frame string) {
	if frame != "" && now-r.inboxes[0].passedAt >= stallTime {
		r.pulse.frame = frame
		r.pulse.filled.Raise()
	}
}

// DeliverPulses is Deliver for the vital frames that overtake a stall.
func (b *Braid) DeliverPulses(handle func(frame []byte) error) {
	for {
		select {
		case <-b.in.pulse.filled:
		case <-b.ctx.Done():
			return
		}
		b.in.mu.Lock()
		frame := b.in.pulse.frame
		b.in.mu.Unlock()
		if err := handle([]byte(frame)); err != nil {
			b.fail(err)
		}
	}
}
