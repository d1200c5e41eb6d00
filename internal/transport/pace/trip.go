package pace

import "time"

// longestTrip is more than a path between regions takes. A longer delay is a queue.
const longestTrip = 400 * time.Millisecond

// A trip follows the round trip of the empty path. The clocks' offset is in the delay of each way, and not in their sum.
type trip struct {
	first, length time.Duration
	back          floor         // the delay of the reports themselves
	late          time.Duration // by how much the last one exceeded that
}

func (t *trip) note(now time.Duration, r Report, there time.Duration) {
	t.back.note(now, now-r.Stamp, 500*time.Millisecond)
	t.length = max(t.first, min(there+t.back.least, longestTrip))
	t.late = min(now-r.Stamp-t.back.least, longestTrip)
}

// RoundTrip returns that of the empty path.
func (p *Pacer) RoundTrip() time.Duration { return p.trip.length }

// Lateness returns how much longer than usual the last report took on its own way.
func (p *Pacer) Lateness() time.Duration { return p.trip.late }
