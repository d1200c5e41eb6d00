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
	taken      [Lanes][]byte // the buffers that the cutters are cutting
	shapes     [Lanes]shape
	turn       int // among strands
	favoured   int // among the lanes after the first
	packet     []byte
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
			return parityFor(data, stalled, dataRisk, min(maxParity, 3+data/4, 1+int(s.pacer.limit/parityRate)))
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

// step sends at most one shard, from the first lane if it has one, and returns when to step again.
func (s *sender) step(now time.Duration) (wake time.Duration) {
	s.pacer.setManners(Manners(s.braid.manners.Load()))
	if r := s.braid.reported.Swap(nil); r != nil {
		s.observe(now, r)
	}
	wake = s.report(now)
	if now < s.unsureUntil && now >= s.pacer.overflowUntil {
		wake = min(wake, s.cutters[0].repeat(now))
	}
	for i := range Lanes {
		lane := i
		if i > 0 {
			lane = 1 + (i+s.favoured)%(Lanes-1)
		}
		if wake = min(wake, s.stepLane(now, lane)); wake <= now {
			s.favoured = (s.favoured + i) % (Lanes - 1)
			break
		}
	}
	return wake
}

func (s *sender) stepLane(now time.Duration, lane int) (wake time.Duration) {
	c, q := &s.cutters[lane], &s.braid.queues[lane]
	if len(c.uncut) < pieceBytes && q.unsent.Load() > int64(len(c.uncut)) {
		s.taken[lane] = q.take(c.uncut, s.taken[lane])
		c.uncut = s.taken[lane]
	}
	if stuck := c.owedSince() < now-s.pacer.roundTrip-stuckTime; stuck != q.stuck.Load() {
		q.stuck.Store(stuck)
	}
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
	s.write(now, to, next.append(append(s.packet[:0], 0, 0)), lane == 0)
	return now
}

func (s *sender) write(now time.Duration, to *strand, packet []byte, urgent bool) {
	s.packet = packet
	binary.BigEndian.PutUint16(packet, uint16(len(packet)-lengthSize))
	if _, err := to.conn.Write(packet); err != nil {
		to.close()
	}
	s.pacer.sent(now, len(packet)+headerBytes, urgent)
	s.braid.sentBytes.Add(uint64(len(packet) + headerBytes))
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
	s.write(now, to, r.append(append(s.packet[:0], 0, 0)), true)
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
	}
	s.braid.limit.Store(int64(s.pacer.limit))
	s.braid.lossy.Store(s.pacer.badLine(now))
	s.braid.crowded.Store(now < s.pacer.overflowUntil)
	// A block is overdue when packets that left well after it have come. That of the first lane is sent again
	// at once. The others are large, and wait until TCP has had its try.
	patience, most := disorderTime, reportedBlocks
	if s.pacer.overflowing(now) {
		most = 0 // TCP is at it, and a second copy would take the place of its own
	} else if s.pacer.thrifty(now) {
		most = 3
	}
	for lane := range s.cutters {
		s.cutters[lane].acknowledge(&r.lanes[lane], r.echo-patience, most)
		patience = disorderTime + 2*s.pacer.roundTrip
	}
}
