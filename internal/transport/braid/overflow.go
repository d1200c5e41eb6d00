package braid

import "time"

// Every packet that an overflowing path drops, TCP sends again until it arrives, whether or not it is still
// needed. A hundred strands that each owe a few packets keep a narrow path full for seconds by themselves. So a
// link stops at the first report of an overflow, without waiting for its round to end or for TCP to notice, and
// from then on what TCP sends again counts against the limit.

const markTime = 2 * time.Millisecond

// A tally remembers how much had been sent at each moment that the other side has yet to report on.
type tally struct {
	marks   []mark
	sent    uint64
	packet  float64 // the usual size of late
	settled mark    // as of the report below
	report  report
}

type mark struct {
	at   time.Duration
	sent uint64 // before then
}

func (t *tally) add(now time.Duration, bytes int) {
	const mostMarks = 4096
	if n := len(t.marks); n == 0 || now-t.marks[n-1].at >= markTime && n < mostMarks {
		t.marks = append(t.marks, mark{now, t.sent})
	}
	t.sent += uint64(bytes)
	t.packet += (float64(bytes) - t.packet) / 16
}

// settle returns the rates at which bytes left and arrived since the last report, or zeros if they were too few to tell.
func (t *tally) settle(r *report) (left, arrived float64) {
	const leastBytes = 4 * pieceBytes
	from, last := t.settled, t.report
	for len(t.marks) > 0 && t.marks[0].at <= r.echo {
		t.settled, t.marks = t.marks[0], t.marks[1:]
	}
	t.report = *r
	if t.settled.sent-from.sent < leastBytes || r.received < last.received || r.stamp <= last.stamp || last.stamp == 0 {
		return 0, 0
	}
	span := (r.stamp - last.stamp).Seconds()
	return float64(t.settled.sent-from.sent) / span, float64(r.received-last.received) / span
}

// brake cuts the limit if a report shows a queue, and that much of what was sent has not arrived. A busy
// process at the other end looks the same, so TCP must be missing packets too.
func (p *pacer) brake(now time.Duration, r *report) {
	left, arrived := p.tally.settle(r)
	if r.delay-p.base > 2*shortQueue && arrived < 0.6*left && now >= p.settledAt && p.losing() {
		width := max(arrived, left/4)
		if p.queuedAt > 0 && now-p.queuedAt < widthMemory && p.limit > 1.1*p.width {
			width = max(width, p.peak) // it has only risen too far, and what arrives in an overflow is much less than fits
		}
		p.overflowed(now)
		p.cut(now, width, 0.8, 2)
		p.peak = p.width
	}
}

// resent takes the packets that TCP has sent again, and those that have proved needless. They hold the others up for at most a round.
func (p *pacer) resent(now time.Duration, packets, needless int) {
	p.round.resent, p.round.needless = p.round.resent+packets, p.round.needless+needless
	p.record.resent(now, packets, needless)
	if packets > 0 && p.overflowing(now) {
		cost := time.Duration(float64(packets) * p.tally.packet / p.limit * float64(time.Second))
		p.paidUntil = max(p.paidUntil, min(max(p.paidUntil, now)+cost, now+2*leastRound))
	}
}

// overflowing tells whether a path that has overflowed still has a long queue.
func (p *pacer) overflowing(now time.Duration) bool {
	return now < p.overflowUntil && p.lastDelay-p.base > 2*shortQueue
}
