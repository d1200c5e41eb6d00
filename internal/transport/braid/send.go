package braid

import (
	"encoding/binary"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/transport/pace"
)

const (
	// Reports go at reportTime while shards come, and otherwise at idleReportTime, to show that the link lives.
	reportTime     = 50 * time.Millisecond
	idleReportTime = 200 * time.Millisecond
	// The accepted chances that a block has to be sent again. A wait in the first lane could cause an election.
	controlRisk = 1e-6
	dataRisk    = 2e-5
	// usualLoss is the share of lost packets that parity allows for even on a path that has lost none.
	usualLoss = 0.001
	// A lane is stuck once a block has not been reported this long after its round trip.
	stuckTime = budget.LateBlock
	// Behind a backlog a block takes about this long to leave, however narrow the link.
	blockTime = 100 * time.Millisecond
	// A link is thrifty under thriftRate.
	thriftRate = 1.5e6 / 8
)

// A carrier takes packets to the other side: a mailer in datagrams, or a dealer on strands.
type carrier interface {
	// Each of these finds a way on which packets would leave at once, and tells whether there is one, or for how many bytes.
	pickForShard(now time.Duration, shard leaving) bool
	pickForReport(now time.Duration) bool
	pickForBare(now time.Duration) (room int)
	// add sends a packet that way, at the latest at the next flush. The shard is zero for a report.
	add(now time.Duration, packet []byte, shard leaving) (wireBytes int)
	flush(now time.Duration)
	// clean tells whether blocks need no parity.
	clean() bool
	// risk returns the chance that a shard does not arrive in its time.
	risk() float64
	// mostPieces returns how many a block may have.
	mostPieces(lane int) int
}

// sender is the state of the one goroutine that sends.
type sender struct {
	braid      *Braid
	pacer      *pace.Pacer
	carrier    carrier // one of the next two
	dealer     *dealer
	mailer     *mailer // nil if the other side takes no datagrams
	cutters    [Lanes]cutter
	taken      [Lanes][]byte // the buffers that have been taken from the queues
	plain      [Lanes][]byte // what is left of those, in a lane that is cut from segments
	segments   [Lanes][]byte // the buffers for those
	shapes     [Lanes]shape
	favoured   int           // among the lanes after the first
	packet     []byte        // the last that was made
	bareAt     time.Duration // when bare blocks last emptied the lanes
	reportedAt time.Duration

	toldOfCrowd, sawGaps bool // by the last report that came, and that left
	alarmedUntil         time.Duration
}

func (b *Braid) newSender(roundTrip time.Duration) *sender {
	s := &sender{braid: b, pacer: pace.New(roundTrip)}
	s.dealer = &dealer{sender: s, firstTrip: roundTrip}
	if s.carrier = s.dealer; b.post != nil {
		s.mailer = &mailer{sender: s, post: b.post, largeLost: mostLargeLost}
	}
	for lane := range s.shapes {
		s.cutters[lane].lane = lane
		s.shapes[lane].parity = func(data int) int { return s.parity(lane, data) }
	}
	return s
}

func (s *sender) parity(lane, data int) int {
	lost := int(2 * s.pacer.Loss() * float64(data))
	switch backlog := float64(s.braid.Unsent(lane)) > s.pacer.Limit()*s.pacer.RoundTrip().Seconds()/2; {
	case s.thrifty() || backlog: // the queue costs more time than a loss does
		return min(maxParity, 1+lost/2)
	case lane == 0:
		return parityFor(data, s.carrier.risk(), controlRisk, min(maxParity, 3+lost))
	}
	return parityFor(data, s.carrier.risk(), dataRisk, min(maxParity, 3+data/4+lost))
}

// thrifty tells whether the first lane must do with as few packets as it can. It never waits for the limit, and
// a handful of links' heartbeats and pings with all their parity would fill a path of 1 Mbit/s by themselves.
func (s *sender) thrifty() bool { return s.pacer.Limit() < thriftRate }

// gathering returns for how long small frames are gathered. On a narrow link their headers and parity would
// otherwise take much of it.
func (s *sender) gathering() time.Duration {
	const wide = 60e6 / 8
	if s.thrifty() {
		return thriftyGather
	}
	return max(gatherTime, min(time.Duration(float64(gatherTime)*wide/s.pacer.Limit()), longestGather))
}

// sendDue sends all that may leave, and returns when more may, short of new frames or a report.
func (s *sender) sendDue() (wake time.Duration) {
	for s.braid.ctx.Err() == nil {
		now := s.braid.now()
		if wake = s.step(now); wake > now {
			s.carrier.flush(now)
			return wake
		}
	}
	return never
}

// chooseCarrier takes datagrams while they pass, or have passed and there is no strand. It returns when to choose again.
func (s *sender) chooseCarrier(now time.Duration) (wake time.Duration) {
	if s.mailer == nil {
		return never
	}
	mails := s.mailer.passes(now) && now >= s.mailer.shunning.until || s.mailer.passesUntil > 0 && s.braid.Strands() == 0
	if mails != (s.carrier == s.mailer) {
		s.carrier.flush(now)
		if mails {
			s.carrier, s.dealer.wanted = s.mailer, 0
		} else {
			s.carrier = s.dealer
			s.mailer.giveUp()
			s.dealer.record.sound = max(s.dealer.record.sound, firstProof) // on a few strands, parity would be most of what they carry
		}
		s.pacer.Disregard(now)
		s.braid.mails.Store(mails)
	}
	return s.mailer.probe(now)
}

// step sends a shard, from the first lane if it has one, or some bare blocks. It returns when to step again.
func (s *sender) step(now time.Duration) (wake time.Duration) {
	s.pacer.Yield(s.braid.yields.Load())
	if other := s.braid.adopted.Swap(nil); other != nil {
		s.pacer.Adopt(now, float64(other.Limit()), other.crowded.Load())
	}
	if r := s.braid.reported.Swap(nil); r != nil {
		s.observe(now, r)
	}
	s.braid.limit.Store(int64(s.pacer.Limit()))
	s.braid.crowded.Store(s.pacer.Crowded(now))
	s.braid.crowdedBack.Store(s.toldOfCrowd || now < s.alarmedUntil)
	wake = min(s.chooseCarrier(now), s.report(now))
	for lane := range Lanes {
		s.refill(now, lane)
	}
	for i, lane := range s.inTurn() {
		if s.mayGoBare(&s.cutters[lane]) {
			continue
		}
		if wake = min(wake, s.stepLane(now, lane)); wake <= now {
			s.favoured = (s.favoured + i) % (Lanes - 1)
			break
		}
	}
	return min(wake, s.stepBare(now))
}

// inTurn returns the first lane, and then the others as they are favoured.
func (s *sender) inTurn() (lanes [Lanes]int) {
	for i := 1; i < Lanes; i++ {
		lanes[i] = 1 + (i+s.favoured)%(Lanes-1)
	}
	return lanes
}

// refill gives a lane's cutter the frames that have been queued, and notes whether the lane is stuck.
func (s *sender) refill(now time.Duration, lane int) {
	c, q := &s.cutters[lane], &s.braid.queues[lane]
	switch {
	case len(c.uncut) >= bareBytes || q.unsent.Load() <= int64(len(c.uncut)):
	case s.braid.segmented(lane):
		s.addSegment(lane)
	default:
		s.taken[lane] = q.take(c.uncut, s.taken[lane])
		c.uncut = s.taken[lane]
	}
	if stuck := c.owedSince() < now-s.stuckAfter(now); stuck != q.stuck.Load() {
		q.stuck.Store(stuck)
	}
}

// stuckAfter is for how long a block may go unreported. Reports that are late on their own way say nothing against the
// block's, and the round trip takes a second to show that. On a crowded path they are late for the blocks.
func (s *sender) stuckAfter(now time.Duration) time.Duration {
	if s.pacer.Crowded(now) {
		return s.pacer.RoundTrip() + stuckTime
	}
	return s.pacer.RoundTrip() + stuckTime + s.pacer.Lateness()
}

// addSegment makes only one, so that the first lane never waits long for the processor.
func (s *sender) addSegment(lane int) {
	c, q := &s.cutters[lane], &s.braid.queues[lane]
	if len(s.plain[lane]) == 0 {
		s.taken[lane] = q.take(nil, s.taken[lane])
		s.plain[lane] = s.taken[lane]
	}
	size := min(len(s.plain[lane]), maxSegmentBytes)
	s.segments[lane] = appendSegment(append(s.segments[lane][:0], c.uncut...), s.plain[lane][:size])
	q.unsent.Add(int64(len(s.segments[lane]) - len(c.uncut) - size))
	c.uncut, s.plain[lane] = s.segments[lane], s.plain[lane][size:]
}

func (s *sender) stepLane(now time.Duration, lane int) (wake time.Duration) {
	c, q := &s.cutters[lane], &s.braid.queues[lane]
	timely := max(fewPieces, int(s.pacer.Limit()*blockTime.Seconds()/pieceBytes))
	s.shapes[lane].data = max(1, min(timely, s.carrier.mostPieces(lane)))
	s.shapes[lane].gather = s.gathering()
	before := c.cut
	wake = c.prepare(now, s.shapes[lane])
	q.unsent.Add(-int64(c.cut - before))
	if len(c.due) == 0 {
		return wake
	}
	if at := s.pacer.AllowedAt(now); lane > 0 && at > now { // the first lane counts against the limit, but never waits for it
		return max(at, now+gatherTime)
	}
	if !s.carrier.pickForShard(now, c.due[0]) {
		return now + gatherTime
	}
	s.addShard(now, c)
	return now
}

// addShard sends the first shard that is due in a lane.
func (s *sender) addShard(now time.Duration, c *cutter) {
	leaving := c.due[0]
	next := c.pop(s.pacer.Stamp(now))
	s.add(now, next.append, leaving)
}

// add gives the carrier the packet that build appends, and counts it as sent.
func (s *sender) add(now time.Duration, build func([]byte) []byte, shard leaving) {
	s.packet = build(append(s.packet[:0], 0, 0))
	binary.BigEndian.PutUint16(s.packet, uint16(len(s.packet)-lengthSize))
	size := s.carrier.add(now, s.packet, shard)
	s.pacer.Sent(now, size, shard.block == nil || shard.block.lane == 0)
	s.braid.sentBytes.Add(uint64(size))
}

// report sends one if it is due, and returns when the next is.
func (s *sender) report(now time.Duration) time.Duration {
	due := s.reportedAt + idleReportTime
	if s.braid.news.Load() || s.braid.pulse.Load() != nil {
		due = s.reportedAt + max(reportTime, 2*s.gathering())
	}
	if s.braid.pulse.Load() != nil && s.cutters[0].owedSince() < now-s.pacer.RoundTrip()-3*reportTime {
		due = s.reportedAt + reportTime // the first lane stands still, so only pulses show this side alive
	}
	if now < due {
		return due
	}
	if !s.carrier.pickForReport(now) {
		return now + s.pacer.RoundTrip()/32 + gatherTime
	}
	r := s.braid.report()
	r.stamp, r.wanted, s.reportedAt = s.pacer.Stamp(now), uint64(s.dealer.strandsWanted(now)), now
	s.noteGaps(now, &r.datagrams)
	if s.pacer.Crowded(now) {
		r.crowded = 1
	}
	if pulse := s.braid.pulse.Swap(nil); pulse != nil && len(*pulse)+len(r.datagrams.missing) <= maxPulseBytes {
		r.pulse = *pulse
	}
	s.add(now, r.append, leaving{})
	return now + reportTime
}

// noteGaps takes the way back for crowded as soon as datagrams go missing on it. The other side needs a round trip or two
// longer to say so, and by then a leader would have given its relay up, and sent everything once more.
func (s *sender) noteGaps(now time.Duration, a *arrivals) {
	const several = 4
	gaps := a.latelyMissing() >= several
	if gaps && !s.sawGaps {
		s.alarmedUntil = now + time.Second
	}
	s.sawGaps = gaps
}

func (s *sender) observe(now time.Duration, r *report) {
	if r.echo < 0 || r.echo >= s.pacer.Stamp(now) {
		return
	}
	if r.delay != noDelay {
		s.braid.trip.Store(int64(r.delay + now - r.stamp))               // the clocks' offset cancels out
		lossless := s.carrier == s.dealer && now >= s.dealer.losingUntil // a strand that stalls beyond a proxy says nothing of the width
		s.pacer.Observe(now, pace.Report{Lossless: lossless, Stamp: r.stamp, Echo: r.echo, Delay: r.delay, FullDelay: r.fullDelay, Received: r.received})
	}
	s.toldOfCrowd = r.crowded > 0
	for lane := range s.cutters {
		s.cutters[lane].acknowledge(&r.lanes[lane])
		s.braid.queues[lane].arrived.Store(s.cutters[lane].first)
	}
	if s.dealer.observe(now, r); s.mailer != nil {
		s.mailer.observe(now, r)
	}
}
