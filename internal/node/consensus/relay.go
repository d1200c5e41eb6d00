package consensus

import (
	"cmp"
	"slices"
	"time"
)

// A byte crosses between two regions once. The leader sends a far region one copy of each message, and a relay there
// passes it on as it came, under the leader's term and name. A relay keeps nothing and never feeds from its own log,
// so the leader may pick another for any message. Heartbeats and acks stay on the direct links.

const (
	// A follower takes what is sent to its region until it has this many windows in flight. Otherwise the
	// voters' windows would open at different moments, and each would be sent its own copy.
	windowsWhileSharing = 2
	// joinGap is by how many entries a follower may trail a neighbour, and be brought up to it before both go on.
	joinGap = 32 * manyEntries
	// directTimeouts is for how many election timeouts a follower is fed directly once two relays have failed it.
	directTimeouts = 20
)

// route is what the leader knows of the way to a far follower.
type route struct {
	region      region        // nil if the follower is near, or no voter
	via         *progress     // the relay of the last entries that had one
	viaEnd      uint64        // the end of those
	passedAt    time.Duration // since when that relay has held more than the follower, which has taken nothing since
	missedAt    time.Duration // when a relay last failed it
	failedAt    time.Duration // when it last failed as a relay
	directUntil time.Duration
}

// PassOn returns what the receiver of a message must send at once, before it checks or applies anything.
func (m *Message) PassOn(from string) []Envelope {
	if len(m.Onward) == 0 {
		return nil
	}
	passed := *m
	passed.Origin, passed.Onward = from, nil
	envelopes := make([]Envelope, len(m.Onward))
	for i, name := range m.Onward {
		envelopes[i] = Envelope{name, &passed}
	}
	return envelopes
}

// owedByRelay tells whether a follower has yet to acknowledge entries that went through a relay.
func (p *progress) owedByRelay() bool { return p.via != nil && p.match < p.viaEnd }

// sendTogether sends one message to some followers of a region. It tells sent of each, and of its relay if it has one.
func (r *replicator) sendTogether(party []*progress, m *Message, sent func(p, via *progress)) {
	relay := r.pickRelay(party)
	var onward []string
	for _, p := range party {
		switch {
		case p == relay:
		case relay == nil || r.clock.now < p.directUntil:
			r.host.send(p.name, m)
			sent(p, nil)
		default:
			onward = append(onward, p.name)
			sent(p, relay)
		}
	}
	if relay != nil {
		first := *m
		first.Onward = onward
		r.host.send(relay.name, &first)
		sent(relay, nil)
	}
}

// pickRelay returns the first of those that failed longest ago, or never. So the choice stands until the relay fails.
func (r *replicator) pickRelay(party []*progress) (relay *progress) {
	if len(party) == 1 {
		return nil
	}
	for _, p := range party {
		if (relay == nil || p.failedAt < relay.failedAt) && p.refusal == NotRefused && r.present(p) {
			relay = p
		}
	}
	return relay
}

// present tells whether a far follower is connected, and has been heard about as lately as its neighbours. When
// all of them are silent, another relay would do no better. Early in a term it goes by the answers to pings.
func (r *replicator) present(p *progress) bool {
	heardAt := cmp.Or(p.heardAt, r.beganAt+p.link.roundTrip)
	return p.link.up && (p.heardAt > 0 || r.host.inTouch(p.name)) &&
		!slices.ContainsFunc(p.region, func(q *progress) bool { return q.heardAt-heardAt > 5*r.timing.Heartbeat/2 })
}

// shares tells whether a follower can take what is sent to a neighbour.
func (r *replicator) shares(p *progress) bool {
	return p.link.up && p.windowBytes < windowsWhileSharing*r.limits.WindowBytes && r.clock.now >= p.pausedUntil
}

// partyOf returns a follower, and those of its region that pass the test.
func partyOf(p *progress, joins func(q *progress) bool) []*progress {
	if p.region == nil {
		return []*progress{p}
	}
	return slices.DeleteFunc(slices.Clone(p.region), func(q *progress) bool { return q != p && !joins(q) })
}

// hindmost returns whom to feed when a follower is due entries: a neighbour that is a little behind, or else itself.
func (r *replicator) hindmost(p *progress) *progress {
	last := p
	for _, q := range p.region {
		behind := q.next < last.next || q.next == last.next && q.fetching
		if behind && q.next+joinGap >= p.next && r.shares(q) && r.present(q) {
			last = q
		}
	}
	return last
}

// watchRelay sends a follower again what its relay has failed to pass on.
func (r *replicator) watchRelay(p *progress) {
	if !p.owedByRelay() {
		return
	}
	if p.passedAt == 0 && p.via.match > p.match {
		p.passedAt = r.clock.now
	}
	switch {
	case !p.via.link.up || !r.present(p.via) && p.heardAt-p.matchedAt > 2*r.timing.Heartbeat: // one that is only busy still passes on
		p.via.failedAt = r.clock.now
	case r.starvedByRelay(p):
		r.blameRelay(p)
	default:
		return
	}
	r.host.eventf("%s no longer relays to %s: entries from position %d have not arrived", p.via.name, p.name, p.match)
	r.restartAt(p, p.match)
}

// starvedByRelay tells whether a follower answers, but takes nothing. Being late is not enough: on a narrow link or in a
// drain all are late, and sending again would make it worse. It waits longer if the relay itself has nothing more.
func (r *replicator) starvedByRelay(p *progress) bool {
	i := slices.IndexFunc(p.window, func(f flight) bool { return f.end > p.match })
	return p.passedAt > 0 && p.heardAt-p.passedAt > gapPatience(r.timing) ||
		i >= 0 && p.heardAt-max(p.matchedAt, p.window[i].sentAt+p.link.roundTrip) > r.timing.ElectionTimeout
}

// blameRelay is for a follower that has missed relayed entries. The second time, the fault may be its own links'.
func (r *replicator) blameRelay(p *progress) {
	now, memory := r.clock.now, directTimeouts*r.timing.ElectionTimeout
	if p.missedAt > 0 && now-p.missedAt < memory {
		p.directUntil = now + memory
	}
	p.missedAt, p.via.failedAt = now, now
}
