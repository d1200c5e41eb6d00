package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/placement"
)

// Entries that the links to a majority cannot carry would only wait in a queue, where nobody can be told "busy" any
// more. So a leader with a far majority goes by what those links take. A narrow link to a minority holds nobody back.

// gaugeInterval is how often the links are asked.
const gaugeInterval = 2 * time.Millisecond

// Width is what the lane for entries to a node takes.
type Width struct {
	Room    int  // bytes that would not wait long
	Rate    int  // the link's limit, in bytes a second
	Crowded bool // its path has lately been full, in either direction
	Short   bool // it is one connection with no limit, and the fields above say nothing
	// Trickled grows by the bytes of each message from that node that has yet to arrive whole.
	Trickled uint64
}

// narrow tells whether a certificate with each heartbeat would take a share of the link that matters.
func (w Width) narrow() bool { return w.Rate > 0 && w.Rate < 8e6/8 }

// heldDown tells whether a full path has cut the link to less than the peak load needs.
func (w Width) heldDown() bool { return w.Crowded || w.Rate > 0 && w.Rate < 36e6/8 }

var unlimited = Width{Room: math.MaxInt32, Rate: math.MaxInt32}

// gauge is the width of the way to a majority.
type gauge struct {
	known  bool
	at     time.Duration
	rate   int
	until  uint64 // the count of appended bytes at which it has no room
	fullAt uint64 // and that at which its short links are full; 0 if unknown
}

// Gauge asks for the width of the links to far followers, if that is due. It may be called before any Ready.
func (c *Core) Gauge(now Now, ask func(name string) Width) {
	c.gaugeLeader(now, ask)
	l := c.leading
	if l == nil || now.Elapsed-l.gauge.at < gaugeInterval {
		return
	}
	l.gauge = gauge{at: now.Elapsed}
	for _, p := range l.followers {
		p.width, p.spent, p.wasNear = unlimited, 0, p.wasNear || p.seemsNear()
		if carrier := cmp.Or(p.carrier, p); p.link.roundTrip >= leastFarTrip {
			p.width = ask(carrier.name)
		}
		if !p.voter { // no commit waits for it, so its link bounds only its own feed
			p.width = Width{Room: p.width.Room, Rate: p.width.Rate, Short: p.width.Short}
		}
	}
	if headroom, ok := c.ofMajority(c.headroomOf); ok {
		l.gauge.fullAt = l.sealedBytes + uint64(headroom)
	}
	// A path that overflows can hold up every pong. The reach is then 0, though the majority is no nearer.
	if c.reach < leastFarTrip && (c.reach > 0 || !c.inCrowd()) {
		return
	}
	if room, ok := c.ofMajority(c.roomFor); ok {
		if c.stuckInCrowd() {
			room = 0
		}
		l.gauge.known, l.gauge.until = true, l.sealedBytes+uint64(room)
		l.gauge.rate, _ = c.ofMajority(func(p *progress) int { return cmp.Or(p.width.Rate, unlimited.Rate) })
	}
}

const (
	// The leader takes what the links carry in a round trip and usualQueue. A write on a busy key waits for several commits in
	// a row, and each for that queue. And if the path narrows to a third, the queue is three times as long.
	usualQueue = 150 * time.Millisecond
	// It takes nothing while an entry has waited in them for longestQueue, or is going to.
	longestQueue = 400 * time.Millisecond
)

// stuckInCrowd tells whether commit is late behind a path that overflows. Entries may be arriving while the signatures
// on their way back are not.
func (c *Core) stuckInCrowd() bool {
	l := c.leading
	return c.commitWait() > c.reach+longestQueue &&
		slices.ContainsFunc(l.followers, func(p *progress) bool { return p.width.Crowded && p.width.narrow() })
}

// inCrowd tells whether the path to some far voter has lately overflowed.
func (c *Core) inCrowd() bool {
	return slices.ContainsFunc(c.leading.followers, func(p *progress) bool { return p.width.Crowded })
}

// roomFor returns how many more bytes of entries the link to a follower takes. The lane of a wide link holds only some
// milliseconds of them, which is less than the leader must have in preparation. So its room counts only once it has none.
func (c *Core) roomFor(p *progress) int {
	if p.width.heldDown() || p.width.Room == 0 {
		return min(p.width.Room, c.roomAhead(p))
	}
	return c.roomAhead(p)
}

// roomAhead bounds what is on its way to a follower by its acks. The lane's own room would not do, since a new relay's is empty.
func (c *Core) roomAhead(p *progress) int {
	t := &c.tail
	had := t.through(p.match)
	if had == len(t.checkpoints) || p.width.Rate == 0 || p.width == unlimited {
		return unlimited.Room
	}
	owed := t.checkpoints[had]
	// Once a queue shows, the acks tell how long the newest entry will wait in it. The link's limit lags when its path has narrowed.
	queued, ahead := c.clock.since(max(owed.at, c.leading.beganAt))-p.link.roundTrip, int(t.appended-owed.appended)
	if queued > longestQueue || queued > usualQueue && ahead > p.flow.lately(c.clock.now)*int((p.link.roundTrip+longestQueue)/flowPeriod) {
		return 0
	}
	rate := float64(p.width.Rate) * 2 / 3 // the rest is parity and headers
	if !p.width.heldDown() {
		// The limit counts compressed bytes, and rises only once they have passed. So entries can arrive much faster.
		rate = max(rate, float64(p.flow.lately(c.clock.now))/flowPeriod.Seconds())
	}
	return max(0, int(rate*(p.link.roundTrip+usualQueue).Seconds())-ahead)
}

// laneFull tells whether a follower's next entries would only queue. They wait in the log instead, from where they can still
// take another way, and go with more in one message.
func (p *progress) laneFull() bool {
	return p.width.Rate > 0 && len(p.window) > 0 && p.spent >= p.width.Room
}

// fitting bounds the size of a message by the room in a narrow lane. One of the full size could take it twenty seconds.
func (p *progress) fitting(bytes int) int {
	if p.width.narrow() {
		return min(bytes, max(p.width.Room, firstPackets))
	}
	return bytes
}

// patienceWith lengthens the wait for a follower behind a path that overflows.
func patienceWith(p *progress, usual time.Duration) time.Duration {
	return placement.Patience(usual, p.width.Crowded)
}

// ofMajority returns the most that the links to some quorum all have.
func (c *Core) ofMajority(amount func(*progress) int) (most int, ok bool) {
	l := c.leading
	amounts := make([]int, 0, 32)
	for _, p := range l.followers {
		amounts = append(amounts, amount(p))
	}
	slices.Sort(amounts)
	for _, least := range slices.Backward(slices.Compact(amounts)) {
		if quorum(l.roster, func(name string) bool {
			p := l.byName[name]
			return p == nil || p.link.up && amount(p) >= least
		}) {
			return least, true
		}
	}
	return 0, false
}

// room returns how many more bytes of entries the way to a majority takes.
func (c *Core) room() int {
	if l := c.leading; l != nil && l.gauge.known {
		return int(l.gauge.until - min(l.gauge.until, c.tail.appended))
	}
	return unlimited.Room
}

// affordableInterval is the time between root entries at which they, their signatures and their certificates
// take an eighth of the way to a majority.
func (c *Core) affordableInterval() time.Duration {
	const roundBytes, voterBytes, share, longest = 600, 130, 8, 100 * time.Millisecond
	l := c.leading
	if !l.gauge.known {
		return 0
	}
	bytes := roundBytes + voterBytes*len(l.followers)
	return min(longest, share*time.Duration(bytes)*time.Second/time.Duration(l.gauge.rate))
}

// choked tells whether entries are queueing on their way to a region. It would have no use for signatures over newer ones.
func (r region) choked() bool {
	return !slices.ContainsFunc(r, func(p *progress) bool { return p.width.Room > 0 || p.width.Rate == 0 })
}
