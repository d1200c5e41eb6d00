package braid

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/transport/pace"
)

// A path that loses nothing needs no parity. There all that the lanes hold leaves at once, as bare blocks, in as few datagrams
// as it fills or in one write to a strand. The first loss then holds a lane up for a round trip, and ends that.
// See journal/decisions/between-regions.md.

const (
	// bareBytes fit in one record of TLS.
	bareBytes = 16 << 10
	// packetBytes is a full piece with its framing.
	packetBytes = pieceBytes + 20
)

// mayGoBare tells whether a lane is between blocks, on a path that needs no parity.
func (s *sender) mayGoBare(c *cutter) bool {
	return s.carrier.clean() && c.open == nil && len(c.due) == 0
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
		if at := s.pacer.AllowedAt(now); lane > 0 && at > now {
			wake = max(at, now+gatherTime)
			continue
		}
		ready[lane], waiting = true, waiting+len(c.uncut)
	}
	if waiting == 0 {
		return wake
	}
	if until := s.bareAt + s.bareGather(ready); waiting < pieceBytes && now < until {
		return min(wake, until)
	}
	room := s.carrier.pickForBare(now)
	if room == 0 && ready[0] { // every window is full, so the first lane takes the strands that are kept for it
		return min(now+gatherTime, s.stepLane(now, 0))
	} else if room == 0 {
		return now + gatherTime
	}
	room = min(room, max(packetBytes, int(s.pacer.Limit()*pace.BurstTime.Seconds())))
	if waiting <= room { // else the rest follows at once
		s.bareAt = now
	}
	for _, lane := range s.inTurn() {
		if most := room * pieceBytes / packetBytes; ready[lane] && most >= min(len(s.cutters[lane].uncut), pieceBytes/2) {
			room -= s.addBare(now, lane, most)
		}
	}
	s.favoured = (s.favoured + 1) % (Lanes - 1)
	return now
}

// bareGather returns for how long after a write small frames wait for company. On a wide link only those of the last
// lane do, which would otherwise be a packet for each write of a client.
func (s *sender) bareGather(ready [Lanes]bool) time.Duration {
	if gather := s.gathering(); gather > gatherTime {
		return gather
	}
	if slices.Contains(ready[:Lanes-1], true) {
		return 0
	}
	return gatherTime / 2
}

// addBare makes a block of up to most bytes of a lane, sends it, and returns how much room that has taken.
func (s *sender) addBare(now time.Duration, lane, most int) (taken int) {
	c := &s.cutters[lane]
	s.braid.queues[lane].unsent.Add(-int64(c.cutBare(now, most)))
	for len(c.due) > 0 {
		s.addShard(now, c)
		taken += len(s.packet)
	}
	return taken
}
