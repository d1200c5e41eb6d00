package pace

import "time"

// A Report is what the other side says of the packets that have reached it.
type Report struct {
	Stamp     time.Duration // when it left, by the other side's clock
	Echo      time.Duration // the newest stamp that has come
	Delay     time.Duration // the least of arrival less stamp since the last report; it includes the clocks' offset
	FullDelay time.Duration // the same among full packets, or zero if none has come
	Received  uint64        // bytes in all
	// Lossless says that the bytes which are missing are only held up, as far as the carrier knows.
	Lossless bool
}

// A sample is how a run of packets has fared.
type sample struct {
	from              time.Duration // they left after this
	leaving, arriving time.Duration // how long they took to
	allowed           time.Duration // how long they would have taken to leave at the limit
	sent, arrived     float64       // bytes
	lost              float64       // bytes; negative if packets came that had been missing
	squares           float64       // of the packets' sizes
	delay             time.Duration // as in the last report
}

func (s sample) sentRate() float64    { return s.sent / s.leaving.Seconds() }
func (s sample) arrivedRate() float64 { return s.arrived / s.arriving.Seconds() }

func (s sample) loss() float64 { return s.lost / s.sent }

// packets returns how many packets of one size would tell as much. A few small ones beside large ones tell little.
func (s sample) packets() float64 { return s.sent * s.sent / s.squares }

// pressed tells whether the link sent about all that it was allowed to.
func (s sample) pressed() bool { return s.allowed > s.leaving*4/5 }

// then returns the sample of both runs together.
func (s sample) then(next sample) sample {
	return sample{
		s.from, s.leaving + next.leaving, s.arriving + next.arriving, s.allowed + next.allowed,
		s.sent + next.sent, s.arrived + next.arrived, s.lost + next.lost, s.squares + next.squares, next.delay,
	}
}

// A meter matches reports with what had been sent.
type meter struct {
	total   totals
	running []totals // of the packets that no report covers yet
	settled totals   // where the last sample ended
	report  Report   // that ended it
	covered totals   // by the newest report
}

// totals holds the sums over a packet and all before it.
type totals struct {
	stamp, allowed time.Duration
	bytes, squares uint64
}

func (m *meter) add(stamp time.Duration, bytes int, allowed time.Duration) {
	const mostRunning = 1 << 16
	t := &m.total
	*t = totals{stamp, t.allowed + allowed, t.bytes + uint64(bytes), t.squares + uint64(bytes*bytes)}
	if len(m.running) < mostRunning {
		m.running = append(m.running, *t)
	}
}

// settle returns the sample that a report completes, if any.
func (m *meter) settle(r Report) (s sample, ok bool) {
	const leastBytes, leastTime, longestTime = 12 << 10, 40 * time.Millisecond, 180 * time.Millisecond
	for len(m.running) > 0 && m.running[0].stamp <= r.Echo {
		m.covered, m.running = m.running[0], m.running[1:]
	}
	from, to, last := m.settled, m.covered, m.report
	s = sample{
		from: from.stamp, leaving: to.stamp - from.stamp, arriving: r.Stamp - last.Stamp, allowed: to.allowed - from.allowed,
		sent: float64(to.bytes - from.bytes), arrived: float64(r.Received - last.Received), squares: float64(to.squares - from.squares),
		delay: r.Delay,
	}
	if !r.Lossless {
		s.lost = s.sent - s.arrived
	}
	if s.sent == 0 || last != (Report{}) && (s.arriving < leastTime || s.arriving < longestTime && s.sent < leastBytes) {
		return s, false
	}
	m.settled, m.report = to, r
	return s, last != Report{} && r.Received >= last.Received
}
