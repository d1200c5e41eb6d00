package pace

import (
	"math"
	"time"
)

const (
	// delayMemory is for how long the least delay is trusted. Routes change, and the two clocks drift.
	delayMemory = 30 * time.Second
	// A link that sends less than it may is unlikely to be what makes a queue, and a busy machine shows short ones that are
	// not the path's. So it heeds only a queue of longQueue that is still growing.
	longQueue = 80 * time.Millisecond
	// lossMargin is the share of packets, beyond the usual, that may be lost for good without a cut.
	lossMargin = 0.03
)

// usual is the delay and the loss that the path has however little the link sends.
type usual struct {
	delay floor
	loss  float64

	sound    float64       // the latest packets in a row of which none was lost
	soundFor time.Duration // how long those took
	excess   float64       // packets lately lost beyond the usual share and its margin
	wasLossy bool          // the last sample added to that
	queue    time.Duration // that the last sample showed
	onset    time.Duration // the first of the long queues in a row, or zero
}

// noteRun forgets a usual loss that has ceased.
func (u *usual) noteRun(s sample) {
	if u.sound, u.soundFor = u.sound+s.packets(), u.soundFor+s.arriving; s.lost > 0 {
		u.sound, u.soundFor = 0, 0
	} else if u.ceased(u.loss) {
		u.loss = 0
	}
}

// ceased tells whether more packets in a row have arrived than chance would let through a path with the given loss.
func (u *usual) ceased(loss float64) bool { return u.sound*loss > 5 }

// exceededBy tells whether a sample has fared worse than usual, as has the one before. One alone may show a pause or an outage.
func (u *usual) exceededBy(s sample, shortQueue time.Duration) bool {
	queue := s.delay - u.delay.least
	if queue < longQueue {
		u.onset = 0
	} else if u.onset == 0 {
		u.onset = queue
	}
	queued := s.pressed() && min(queue, u.queue) > shortQueue || u.onset > 0 && min(queue, u.queue) > u.onset+shortQueue
	u.queue = queue
	return u.losesMore(s) || queued
}

func (u *usual) losesMore(s sample) bool {
	const learningPackets = 2000
	chance := 3 + 12*math.Sqrt(u.loss) // packets
	more := (s.loss() - 1.25*u.loss - lossMargin) * s.packets()
	u.excess = max(0, u.excess+max(-chance, min(more, chance*2/3)))
	lossy := u.wasLossy && more > 0 && u.excess > chance || u.excess > 2*chance
	if u.wasLossy = more > 0; u.excess == 0 && (!s.pressed() || u.loss > lossMargin) {
		u.loss += (s.loss() - u.loss) * min(0.1, s.packets()/learningPackets)
		u.loss = max(0, min(u.loss, mostLoss))
	}
	return lossy
}

// A floor is the least of the values of the last one or two spans.
type floor struct {
	least, next time.Duration // of both spans, and of the later one
	ends        time.Duration
}

func (f *floor) note(now, value, span time.Duration) {
	if f.ends == 0 {
		f.next = value
	}
	if now >= f.ends {
		f.least, f.next, f.ends = f.next, value, now+span
	}
	f.least, f.next = min(f.least, value), min(f.next, value)
}

func (f *floor) lift(by time.Duration) { f.least, f.next = f.least+by, f.next+by }
