package braid

import (
	"slices"
	"time"
)

// Dealing packets over strands costs a system call, a wake-up and an acknowledgement for each, and parity on top. A path
// that loses nothing needs none of it. There all that the lanes hold leaves at once, as bare blocks with no parity, in
// one write to the first strand whose window has room. The first loss then holds the link up for a round trip, and ends
// that. See journal/decisions/between-regions.md.

const (
	// A path is clean once it has carried firstProof packets with none lost. One that loses a packet in 1,000 passes
	// that test once in 60 tries. After any loss it takes laterProof, and four times as many after each that caused a wait.
	firstProof   = 1 << 12
	laterProof   = 1 << 16
	longestProof = 1 << 24
	// doubtTime is enough to hear, on every strand, which resends were needless.
	doubtTime = 3 * time.Second
	// A write fills at most the window that TCP starts with, since it goes back to that unseen when it has been idle.
	barePackets = 10
	// The queue discipline fq paces a connection: it lets a millisecond's worth leave at once,
	// and holds the next back. Once that has been seen, a write is no larger, and its strand then rests.
	pacedBurst   = time.Millisecond
	pacingMemory = 10 * time.Minute
	// bareBytes fit in one record of TLS.
	bareBytes = 16 << 10
	// packetBytes is a full piece with its framing.
	packetBytes = pieceBytes + 20
)

// A record is what a path has shown of its losses.
type record struct {
	sound int // packets since the last loss
	proof int // how many it takes, if more than firstProof
	doubt doubt
}

// A doubt is a run of resends that may yet all prove needless, as after a pause.
type doubt struct {
	packets      int
	until        time.Duration
	sound, proof int // before the first
}

func (r *record) clean() bool { return r.sound >= max(firstProof, r.proof) }

func (r *record) lost() {
	if r.clean() {
		r.proof *= 4
	}
	r.sound, r.proof = 0, max(laterProof, min(r.proof, longestProof))
}

// resent counts TCP's resends as a loss, and takes that back if the other side gets them all twice.
func (r *record) resent(now time.Duration, packets, needless int) {
	d := &r.doubt
	if packets > 0 {
		if d.packets == 0 || now >= d.until {
			*d = doubt{until: now + doubtTime, sound: r.sound, proof: r.proof}
		}
		d.packets += packets
		r.lost()
	}
	if needless > 0 && d.packets > 0 && now < d.until {
		if d.packets = max(0, d.packets-needless); d.packets == 0 {
			r.sound, r.proof = r.sound+d.sound, d.proof
		}
	}
}

// mayGoBare tells whether a lane is between blocks, on a path that needs no parity.
func (s *sender) mayGoBare(c *cutter) bool {
	return s.pacer.record.clean() && !s.proxied && c.open == nil && len(c.due) == 0
}

// stepBare makes one write for all lanes that may go bare, and returns when to step again.
func (s *sender) stepBare(now time.Duration) (wake time.Duration) {
	var ready [Lanes]bool
	wake, waiting := never, 0
	for lane := range s.cutters {
		c := &s.cutters[lane]
		if !s.mayGoBare(c) || !c.mayCut() {
			continue
		}
		if at := s.pacer.allowedAt(now); lane > 0 && at > now {
			wake = max(at, now+gatherTime)
			continue
		}
		ready[lane], waiting = true, waiting+len(c.uncut)
	}
	if waiting == 0 {
		return wake
	}
	if until := s.bareAt + s.bareGather(now, ready); waiting < pieceBytes && now < until {
		return min(wake, until)
	}
	to, room := s.pickRoomy(now)
	if to == nil {
		return s.withoutRoom(now, ready[0], waiting)
	}
	room = min(room, max(packetBytes, int(s.pacer.limit*burstTime.Seconds())))
	for _, lane := range s.inTurn() {
		if most := (room - len(s.packets)) * pieceBytes / packetBytes; ready[lane] && most >= min(len(s.cutters[lane].uncut), pieceBytes/2) {
			s.addBare(now, to, lane, most)
		}
	}
	s.favoured = (s.favoured + 1) % (Lanes - 1)
	if waiting <= room { // else the rest follows at once
		s.bareAt = now
	}
	s.write(now, to)
	return now
}

// bareGather returns for how long after a write small frames wait for company. On a wide link only those of the last
// lane do, which would otherwise be a packet for each write of a client.
func (s *sender) bareGather(now time.Duration, ready [Lanes]bool) time.Duration {
	if gather := s.pacer.gathering(now); gather > gatherTime {
		return gather
	}
	if slices.Contains(ready[:Lanes-1], true) {
		return 0
	}
	return gatherTime / 2
}

// addBare makes a block of up to most bytes of a lane, and adds it to the next write.
func (s *sender) addBare(now time.Duration, to *strand, lane, most int) {
	c := &s.cutters[lane]
	s.braid.queues[lane].unsent.Add(-int64(c.cutBare(now, most)))
	to.carries[lane] = c.due[0].block
	for len(c.due) > 0 {
		next := c.pop(lane, now)
		s.add(now, next.append, lane == 0)
	}
}

// withoutRoom is for when every window is full. The first lane then takes the strands that are kept for it.
func (s *sender) withoutRoom(now time.Duration, urgent bool, waiting int) (wake time.Duration) {
	if waiting > backlogBytes {
		s.want(now, 2*s.braid.Strands())
	}
	if wake = now + gatherTime; urgent {
		wake = min(wake, s.stepLane(now, 0))
	}
	return wake
}

// pickRoomy returns the first strand on which packets would leave at once, and how many bytes. So a few strands
// carry all, and TCP widens their windows.
func (s *sender) pickRoomy(now time.Duration) (to *strand, room int) {
	strands := *s.braid.strands.Load()
	for _, next := range strands[reserved(1, len(strands)):] {
		if now < next.restUntil {
			continue
		}
		tcp := s.ask(now, next)
		if s.proxied {
			return nil, 0
		}
		if tcp.free {
			packets := min(tcp.room, barePackets)
			if now < s.pacedUntil && tcp.segment > 0 {
				packets = min(packets, max(1, int(tcp.rate*pacedBurst.Seconds())/tcp.segment))
			}
			return next, max(packetBytes, min(packets*tcp.segment-tlsBytes, bareBytes))
		}
		next.restUntil = now + s.pacer.roundTrip/32
	}
	return nil, 0
}
