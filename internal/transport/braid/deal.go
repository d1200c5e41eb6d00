package braid

import (
	"time"

	"tidewater.example/tidewater/internal/budget"
)

const (
	// headerBytes is what TLS, TCP and IP add to a packet.
	headerBytes = 74
	tlsBytes    = 22
	// packetsPerStrand in one round trip fit the window that TCP keeps when it loses one packet in a hundred.
	packetsPerStrand = 6
	backlogBytes     = 32 << 10
	// wantMemory is for how long strands are kept after the traffic that needed them.
	wantMemory = time.Minute
	// A write fills at most the window that TCP starts with, since it goes back to that unseen when it has been idle.
	barePackets = 10
	// The queue discipline fq paces a connection: it lets a millisecond's worth leave at once,
	// and holds the next back. Once that has been seen, a write is no larger, and its strand then rests.
	pacedBurst   = time.Millisecond
	pacingMemory = 10 * time.Minute
	// Packets on different strands may pass each other by this much.
	disorderTime = 20 * time.Millisecond
	// A block that is missing this long may have been on a strand that has been closed.
	abandonTime = budget.CrowdedResend
)

// A dealer is the carrier that deals packets out over the strands.
type dealer struct {
	*sender
	record      record
	firstTrip   time.Duration
	to          *strand
	packets     []byte // of the next write
	turn        int    // among strands
	reportTurn  int    // the same, for reports
	pacedUntil  time.Duration
	proxied     bool
	losingUntil time.Duration // TCP has lately missed a packet
	usualBytes  int           // of a packet, lately
	// The packets that were sent in the last round trip, and in the one that ends at tripEnds.
	lastTrip, thisTrip int
	tripEnds           time.Duration
	wanted             int
	wantedAt           time.Duration
}

// reserved returns how many of the first strands a lane may not use. Reports have some to themselves, so that they
// find one with no lost packet before them. The first lane has more, for when the others have filled every window.
func reserved(lane, strands int) int {
	if lane == 0 {
		return min(6, strands/5)
	}
	return min(8, strands/4+1, strands/2)
}

func (d *dealer) clean() bool { return d.record.clean() && !d.proxied }

func (d *dealer) mostPieces(lane int) int {
	strands := d.braid.Strands()
	return min(maxData, (strands-reserved(lane, strands))*2/3)
}

func (d *dealer) perTrip() int { return max(d.lastTrip, d.thisTrip) }

// risk returns the chance that a strand is waiting for a lost packet, unknown to the sender.
func (d *dealer) risk() float64 {
	const tripsToMend = 1.3
	return min(0.4, max(d.record.share, usualLoss)*(1+tripsToMend*float64(d.perTrip())/float64(max(1, d.braid.Strands()))))
}

func (d *dealer) pickForShard(now time.Duration, shard leaving) bool {
	lane := shard.block.lane
	if !d.pick(now, lane, shard.block) && d.braid.Unsent(lane) > backlogBytes {
		d.want(now, 2*d.braid.Strands())
	}
	return d.to != nil
}

// pick takes the next strand in turn on which a packet would leave at once, if there is one. It avoids those that
// carry the given block, if it can.
func (d *dealer) pick(now time.Duration, lane int, block *sentBlock) bool {
	d.flush(now)
	strands := *d.braid.strands.Load()
	first := reserved(lane, len(strands))
	for _, shared := range []bool{false, true} {
		for range strands {
			d.turn = (d.turn + 1) % len(strands)
			next := strands[d.turn]
			if d.turn < first || now < next.restUntil || !shared && block != nil && next.carries[lane] == block {
				continue
			}
			if d.ask(now, next).free {
				d.to = next
				return true
			}
			next.restUntil = now + d.pacer.RoundTrip()/32
		}
	}
	return false
}

// pickForReport prefers a strand with nothing in flight, since any of that may have been lost.
// It takes them in turn, since one that has stalled beyond a proxy is always idle.
func (d *dealer) pickForReport(now time.Duration) bool {
	d.flush(now)
	strands := *d.braid.strands.Load()
	for range strands {
		d.reportTurn = (d.reportTurn + 1) % len(strands)
		if next := strands[d.reportTurn]; now >= next.restUntil && d.ask(now, next).idle {
			d.to = next
			return true
		}
	}
	return d.pick(now, 0, nil)
}

// pickForBare takes the first strand on which packets would leave at once. So a few strands carry all, and TCP widens their windows.
func (d *dealer) pickForBare(now time.Duration) (room int) {
	d.flush(now)
	strands := *d.braid.strands.Load()
	for _, next := range strands[reserved(1, len(strands)):] {
		if now < next.restUntil {
			continue
		}
		tcp := d.ask(now, next)
		if d.proxied {
			return 0
		}
		if tcp.free {
			packets := min(tcp.room, barePackets)
			if d.to = next; now < d.pacedUntil && tcp.segment > 0 {
				packets = min(packets, max(1, int(tcp.rate*pacedBurst.Seconds())/tcp.segment))
			}
			return max(packetBytes, min(packets*tcp.segment-tlsBytes, bareBytes))
		}
		next.restUntil = now + d.pacer.RoundTrip()/32
	}
	if d.braid.Unsent(1)+d.braid.Unsent(2) > backlogBytes {
		d.want(now, 2*len(strands))
	}
	return 0
}

func (d *dealer) add(now time.Duration, packet []byte, shard leaving) (wireBytes int) {
	if d.packets = append(d.packets, packet...); shard.block != nil {
		d.to.carries[shard.block.lane], shard.block.dealt = shard.block, true
	}
	d.endTrip(now)
	d.thisTrip++
	d.record.sent()
	wireBytes = len(packet) + headerBytes
	d.usualBytes += (wireBytes - d.usualBytes) / 16
	return wireBytes
}

func (d *dealer) endTrip(now time.Duration) {
	if now >= d.tripEnds {
		d.lastTrip, d.thisTrip, d.tripEnds = d.thisTrip, 0, now+d.pacer.RoundTrip()
	}
}

func (d *dealer) flush(now time.Duration) {
	if to := d.to; len(d.packets) > 0 {
		if now < d.pacedUntil && to.rate > 0 { // the kernel would hold the next packet back until then
			to.restUntil = now + time.Duration(float64(len(d.packets)+headerBytes)/to.rate*float64(time.Second))
		}
		if _, err := to.conn.Write(d.packets); err != nil {
			to.close()
		}
	}
	d.to, d.packets = nil, d.packets[:0]
}

// strandsWanted returns how many the last minute's traffic calls for.
func (d *dealer) strandsWanted(now time.Duration) int {
	d.endTrip(now)
	d.want(now, d.perTrip()/packetsPerStrand)
	return d.wanted
}

func (d *dealer) want(now time.Duration, strands int) {
	useful := int(d.pacer.Limit() * d.pacer.RoundTrip().Seconds() / pieceBytes / 2) // a handshake costs a narrow link much
	if strands = min(strands, useful, MaxStrands); strands >= d.wanted || now-d.wantedAt > wantMemory {
		d.wanted, d.wantedAt = strands, now
		d.braid.wanted.Store(int64(strands))
	}
}

func (d *dealer) ask(now time.Duration, of *strand) tcpState {
	tcp := askTCP(of.socket)
	if tcp.timeouts >= mostTimeouts {
		abort(of.socket)
		tcp = tcpState{closed: true}
	}
	if tcp.closed { // perhaps by another, which its reader cannot see
		of.close()
		return tcp
	}
	d.proxied = tcp.roundTrip <= d.firstTrip/2 // the kernel sees neither the losses nor the window beyond a proxy
	if of.rate = tcp.rate; tcp.paced {
		d.pacedUntil = now + pacingMemory
	}
	if tcp.missing || tcp.resent > of.resent {
		d.losingUntil = now + time.Second
	}
	resent, crowded := int(tcp.resent-min(tcp.resent, of.resent)), d.pacer.Crowded(now)
	if d.record.resent(now, resent, int(tcp.needless-min(tcp.needless, of.needless))); crowded {
		d.pacer.Charge(now, resent*d.usualBytes)
		d.record.share = min(d.record.share, 0.01) // more parity would keep the path full
	}
	of.resent, of.needless = max(tcp.resent, of.resent), max(tcp.needless, of.needless)
	return tcp
}

// observe sends the blocks again that a report shows to be overdue: packets that left well after them have come. One of
// the first lane goes at once, and so does a bare one after a loss. The others are large, and wait until TCP has had its try.
func (d *dealer) observe(now time.Duration, r *report) {
	most, left := reportedBlocks, r.echo-disorderTime
	if d.carrier == d && d.pacer.Crowded(now) {
		most, left = 1, left-abandonTime // until then TCP is at it, and a second copy would take the place of its own
	} else if d.carrier == d && d.thrifty() {
		most = 3
	}
	for lane := range d.cutters {
		missing := d.cutters[lane].sendOverdue(&r.lanes[lane], func(b *sentBlock) bool {
			prompt := lane == 0 || b.bare() && !d.record.clean() || d.carrier != d
			return b.dealt && (b.sentAt < left-2*d.pacer.RoundTrip() || b.sentAt < left && prompt)
		}, most)
		if missing && d.record.clean() {
			d.record.lost() // beyond a proxy, where TCP does not see it
		}
	}
}
