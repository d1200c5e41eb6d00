package braid

import (
	"encoding/binary"
	"time"
)

const (
	// Reports go at reportTime while shards come, and otherwise at idleReportTime, to show that the link lives.
	reportTime     = 50 * time.Millisecond
	idleReportTime = 200 * time.Millisecond
	// headerBytes is what TLS, TCP and IP add to a packet.
	headerBytes = 74
	tlsBytes    = 22
	// The accepted chances that a block has to wait for TCP. A wait in the first lane could cause an election.
	controlRisk = 1e-6
	dataRisk    = 2e-5
	// packetsPerStrand in one round trip fit the window that TCP keeps when it loses one packet in a hundred.
	packetsPerStrand = 6
	backlogBytes     = 32 << 10
	// Packets on different strands may pass each other by this much.
	disorderTime = 20 * time.Millisecond
	// A block has at most one shard of parity, and one for each parityRate of the limit. On a very narrow link
	// the queue costs more time than a stall does.
	parityRate = 4e6 / 8
	// A lane is stuck once a block has not been reported this long after its round trip.
	stuckTime = 250 * time.Millisecond
	// A block that is missing this long may have been on a strand that has been closed.
	abandonTime = 1500 * time.Millisecond
	// Behind a backlog a block takes about this long to leave, however narrow the link.
	blockTime = 100 * time.Millisecond
	// wantMemory is for how long strands are kept after the traffic that needed them.
	wantMemory = time.Minute
)

// sender is the state of the one goroutine that writes to the strands.
type sender struct {
	braid      *Braid
	pacer      pacer
	cutters    [Lanes]cutter
	taken      [Lanes][]byte // the buffers that have been taken from the queues
	plain      [Lanes][]byte // what is left of those, in a lane that is cut from segments
	segments   [Lanes][]byte // the buffers for those
	shapes     [Lanes]shape
	turn       int    // among strands
	reportTurn int    // the same, for reports
	favoured   int    // among the lanes after the first
	packets    []byte // of the next write
	pacedUntil time.Duration
	proxied    bool
	bareAt     time.Duration // when bare blocks last emptied the lanes
	reportedAt time.Duration
	wanted     int
	wantedAt   time.Duration
	// Until unsureUntil the path may be overflowing, since a lane has had a backlog.
	unsureUntil time.Duration
}

func (b *Braid) send(roundTrip time.Duration) {
	s := &sender{braid: b, pacer: newPacer(roundTrip, b.losing)}
	for lane := range s.shapes {
		s.shapes[lane].parity = func(data int) int {
			stalled := s.pacer.stalled(b.Strands())
			if s.pacer.thrifty(b.now()) {
				return 1
			}
			if lane == 0 {
				return parityFor(data, stalled, controlRisk, 3)
			}
			return parityFor(data, stalled, dataRisk, min(maxParity, 3+data/4, 1+int(s.pacer.provenRate(b.now())/parityRate)))
		}
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for b.ctx.Err() == nil {
		now := b.now()
		wake := s.step(now)
		if wake <= now {
			continue
		}
		timer.Reset(wake - now)
		select {
		case <-timer.C:
		case <-b.work:
		case <-b.ctx.Done():
		}
	}
}

// step sends a shard, from the first lane if it has one, or some bare blocks. It returns when to step again.
func (s *sender) step(now time.Duration) (wake time.Duration) {
	s.pacer.setManners(Manners(s.braid.manners.Load()))
	if s.braid.adopted.Load() > 0 {
		s.pacer.adopt(float64(s.braid.adopted.Swap(0)))
	}
	if r := s.braid.reported.Swap(nil); r != nil {
		s.observe(now, r)
	}
	wake = s.report(now)
	if now < s.unsureUntil && now >= s.pacer.overflowUntil && !s.mayGoBare(&s.cutters[0]) {
		wake = min(wake, s.cutters[0].repeat(now))
	}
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
	if stuck := c.owedSince() < now-s.pacer.stuckAfter(now); stuck != q.stuck.Load() {
		q.stuck.Store(stuck)
	}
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
	strands := s.braid.Strands()
	timely := max(fewPieces, int(s.pacer.limit*blockTime.Seconds()/pieceBytes))
	s.shapes[lane].data = max(1, min(maxData, timely, (strands-reserved(lane, strands))*2/3))
	s.shapes[lane].gather = s.pacer.gathering(now)
	before := c.cut
	wake = c.prepare(now, s.shapes[lane])
	q.unsent.Add(-int64(c.cut - before))
	if len(c.due) == 0 {
		return wake
	}
	if lane > 0 { // the first lane counts against the limit, but never waits for it
		if len(c.uncut) > backlogBytes && s.pacer.searching(now) {
			s.unsureUntil = now + 2*s.pacer.roundTrip
		}
		if at := s.pacer.allowedAt(now); at > now {
			return max(at, now+gatherTime)
		}
	}
	block := c.due[0].block
	to := s.pick(now, lane, block)
	if to == nil {
		if len(c.uncut) > backlogBytes {
			s.want(now, 2*s.braid.Strands())
		}
		return now + gatherTime
	}
	to.carries[lane] = block
	next := c.pop(lane, now)
	s.add(now, next.append, lane == 0)
	s.write(now, to)
	return now
}

// add puts the packet that build appends into the next write, and counts it as sent.
func (s *sender) add(now time.Duration, build func([]byte) []byte, urgent bool) {
	start := len(s.packets)
	s.packets = build(append(s.packets, 0, 0))
	size := len(s.packets) - start
	binary.BigEndian.PutUint16(s.packets[start:], uint16(size-lengthSize))
	s.pacer.sent(now, size+headerBytes, urgent)
	s.braid.sentBytes.Add(uint64(size + headerBytes))
}

func (s *sender) write(now time.Duration, to *strand) {
	if now < s.pacedUntil && to.rate > 0 { // the kernel would hold the next packet back until then
		to.restUntil = now + time.Duration(float64(len(s.packets)+headerBytes)/to.rate*float64(time.Second))
	}
	if _, err := to.conn.Write(s.packets); err != nil {
		to.close()
	}
	s.packets = s.packets[:0]
}

// report sends one if it is due, and returns when the next is.
func (s *sender) report(now time.Duration) time.Duration {
	due := s.reportedAt + idleReportTime
	if s.braid.news.Load() {
		due = s.reportedAt + max(reportTime, 5*s.pacer.gathering(now))
	}
	if s.braid.pulse.Load() != nil {
		due = s.reportedAt + max(reportTime, 2*s.pacer.gathering(now))
	}
	if now < due {
		return due
	}
	to := s.pickIdle(now)
	if to == nil {
		return now + s.pacer.roundTrip/32 + gatherTime
	}
	s.want(now, int(s.pacer.perTrip/packetsPerStrand))
	r := s.braid.report()
	r.wanted, s.reportedAt = uint64(s.wanted), now
	if pulse := s.braid.pulse.Swap(nil); pulse != nil {
		r.pulse = *pulse
	}
	s.add(now, r.append, true)
	s.write(now, to)
	return now + reportTime
}

func (s *sender) want(now time.Duration, strands int) {
	useful := int(s.pacer.limit * s.pacer.roundTrip.Seconds() / pieceBytes / 2) // a handshake costs a narrow link much
	if strands = min(strands, useful, MaxStrands); strands >= s.wanted || now-s.wantedAt > wantMemory {
		s.wanted, s.wantedAt = strands, now
		s.braid.wanted.Store(int64(strands))
	}
}

func (s *sender) observe(now time.Duration, r *report) {
	if r.echo <= 0 || r.echo > now {
		return
	}
	if r.delay != noDelay {
		s.pacer.observe(now, r)
		s.pacer.followRoute(now, r)
	}
	s.braid.limit.Store(int64(s.pacer.limit))
	s.braid.lossy.Store(s.pacer.lossy(now))
	s.braid.tight.Store(now < s.pacer.tightUntil)
	s.braid.crowded.Store(now < s.pacer.overflowUntil)
	// A block is overdue when packets that left well after it have come. That of the first lane is sent again
	// at once, and so is a bare one after a loss. The others are large, and wait until TCP has had its try.
	most, left := reportedBlocks, r.echo-disorderTime
	if s.pacer.overflowing(now) {
		most, left = 1, left-abandonTime // until then TCP is at it, and a second copy would take the place of its own
	} else if s.pacer.thrifty(now) {
		most = 3
	}
	for lane := range s.cutters {
		c := &s.cutters[lane]
		missing := c.acknowledge(&r.lanes[lane], func(b *sentBlock) bool {
			late := b.sentAt < left-2*s.pacer.roundTrip
			return late || b.sentAt < left && (lane == 0 || b.bare() && !s.pacer.record.clean())
		}, most)
		s.braid.queues[lane].arrived.Store(c.first)
		if missing && s.pacer.record.clean() {
			s.pacer.record.lost() // beyond a proxy, where TCP does not see it
		}
	}
}
