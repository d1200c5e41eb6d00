package consensus

import "tidewater.example/tidewater/merkle"

// maxEpoch is far past any that a leader reaches, and leaves room to go on from there.
const maxEpoch = 1 << 62

// acknowledged moves a follower's window on, or steps back if it has rejected an append.
func (r *replicator) acknowledged(p *progress, m *Message) {
	if m.Epoch >= p.epoch && m.Epoch < maxEpoch {
		r.epoch = max(r.epoch, m.Epoch) // a dishonest relay may have made it up, and the follower reports no lower one
		r.onRejection(p, m)
	}
	if m.Direct && p.supplied() { // it holds a tail that only the leader may have it drop
		p.supply.supplier, p.supply.restsTo = nil, r.clock.now+2*r.timing.Heartbeat+p.link.roundTrip
	}
	if m.Number > p.received {
		p.received, p.receivedAt = m.Number, r.clock.now
	}
	if m.Size > p.match {
		if f := p.oldestOwed(); f != nil {
			// An ack that sat out a partition says nothing of how late entries come now.
			p.delay = max(0, r.clock.since(max(f.sentAt, p.backAt))-p.link.roundTrip)
		}
		for _, f := range p.window {
			if p.match < f.end && f.end <= m.Size {
				p.delivered += f.bytes
				p.flow.add(r.clock.now, f.bytes)
			}
		}
		p.match, p.matchedAt, p.passedAt = m.Size, r.clock.now, 0
	}
	r.timeAnswer(p, m.Round)
	if p.said = m.Size; m.Stored > p.stored {
		p.stored, p.storedAt = m.Stored, r.clock.now
	}
	if p.match > p.next {
		r.restartAt(p, p.match)
	}
	for len(p.window) > 0 && p.window[0].end <= p.stored {
		p.windowBytes -= p.window[0].bytes
		p.carried = min(p.carried+p.window[0].bytes, r.limits.WindowBytes)
		p.took += (r.clock.since(p.window[0].sentAt) - p.took) / 8
		p.window = p.window[1:]
	}
	p.arrived = 0
	for i := 0; i < len(p.window) && p.window[i].end <= p.match; i++ {
		p.arrived += p.window[i].bytes
	}
}

func (r *replicator) onRejection(p *progress, m *Message) {
	switch {
	case m.Refusal != NotRefused:
		p.pausedUntil = r.clock.now + r.timing.Heartbeat
		fallthrough
	case m.Direct:
		p.directUntil = max(p.directUntil, r.clock.now+2*r.timing.Heartbeat+p.link.roundTrip)
	}
	// Unlike in Raft this may lower the record: the node may have come back with less.
	p.match, p.stored = m.Size, m.Stored
	r.resend(p)
}

// resend steps back to what a follower is known to hold. If it missed entries as a relay, so did its neighbours.
func (r *replicator) resend(p *progress) {
	r.restartAt(p, p.match)
	r.restartBehind(p)
}

// restartAt never steps back before the genesis, which every node holds: an append at position 0 would pass for a
// heartbeat. The match of a follower that has not been heard is 0.
func (r *replicator) restartAt(p *progress, size uint64) {
	r.epoch++
	p.epoch, p.next, p.nextTree, p.certified = r.epoch, max(size, 1), merkle.Hash{}, p.commit
	p.window, p.windowBytes, p.arrived = nil, 0, 0
	p.fetching, p.failedLoads = false, 0
	p.viaEnd, p.passedAt = 0, 0
}

// relinked is for a new connection to a follower. Messages on the last one may have been lost.
func (r *replicator) relinked(p *progress) {
	p.beatDue, p.probeDue, p.certified, p.carried = true, true, p.commit, 0
	// It may be back from installing a snapshot, and must get to say so before it is sent for another.
	p.failedLoads = min(p.failedLoads, 1)
	if len(p.window) > 0 && p.heardAt > 0 && r.log.Size()-p.next >= manyEntries {
		// What was in flight is probably lost, and the follower would check all that came after
		// the gap before it rejected it.
		p.match = p.stored
		r.resend(p)
	}
}
