package peer

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// A link is long from this round trip on. Below it, one connection mends a loss fast enough.
	longTrip = 10 * time.Millisecond
	// The round trip is the least of the last keptSamples, so that a busy moment does not pass for distance.
	// It is known after firstSamples.
	firstSamples = 8
	keptSamples  = 16
	// A ping that travelled with more than this may have waited behind it, so it cannot raise the round trip.
	calmBytes = 64 << 10
	pingSize  = 24
)

// distance measures a link's round trip by its pings. The kernel's own figure would end at the nearest proxy.
// A ping holds the sender's time, the time in the last ping that it got, and how long ago it got it.
type distance struct {
	mu             sync.Mutex
	theirs, cameAt time.Duration
	traffic        uint64 // when the last ping came
	samples        []time.Duration
	// On a starved machine every link would pass for long, and the handshakes of their strands would starve it more. So a sample
	// shows no length if ownDelay, which is this process's wait for a processor, could explain it.
	ownDelay time.Duration
	lacking  int // how many clearly long samples in a row it takes to make up for the last such
}

func (d *distance) appendPing(b []byte, now time.Duration) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range []time.Duration{now, d.theirs, now - d.cameAt} {
		b = binary.BigEndian.AppendUint64(b, uint64(t))
	}
	return b
}

func (d *distance) takePing(ping []byte, now time.Duration, traffic uint64) error {
	if len(ping) != pingSize {
		return errors.New("it sent a malformed ping")
	}
	field := func(i int) time.Duration { return time.Duration(binary.BigEndian.Uint64(ping[8*i:])) }
	d.mu.Lock()
	defer d.mu.Unlock()
	calm := traffic-d.traffic <= calmBytes
	d.theirs, d.cameAt, d.traffic = field(0), now, traffic
	if field(1) <= 0 {
		return nil
	}
	sample := max(time.Microsecond, min(now-field(1)-field(2), time.Minute))
	if d.lacking = max(0, d.lacking-1); longTrip <= sample && sample < longTrip+d.ownDelay {
		d.lacking = firstSamples
	}
	if calm || len(d.samples) < firstSamples || sample < slices.Min(d.samples) {
		d.samples = append(d.samples[max(0, len(d.samples)+1-keptSamples):], sample)
	}
	return nil
}

func (d *distance) known() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.samples) >= firstSamples
}

func (d *distance) allowFor(ownDelay time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ownDelay = ownDelay
}

func (d *distance) long() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.samples) >= firstSamples && slices.Min(d.samples) >= longTrip && d.lacking == 0
}

// roundTrip returns zero before the first answer.
func (d *distance) roundTrip() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.samples) == 0 {
		return 0
	}
	return slices.Min(d.samples)
}
