package consensus

import (
	"slices"
)

// A byte crosses between two regions once. The leader sends a far region one copy of each message, and a relay there
// passes it on as it came, under the leader's term and name. A relay keeps nothing and never feeds from its own log,
// so the leader may pick another for any message. Heartbeats and acks stay on the direct links.

const (
	// A follower takes what is sent to its region until it has this many windows in flight. Otherwise the
	// voters' windows would open at different moments, and each would be sent its own copy.
	windowsWhileSharing = 2
	// joinLag is by how many entries a follower may trail a neighbour, and be brought up to it before both go on.
	joinLag = 32 * manyEntries
)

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

// sendTogether sends one message to some followers of a region. It tells sent of each, and of its relay if it has one.
func (r *replicator) sendTogether(party []*progress, m *Message, sent func(p, via *progress)) {
	relay := r.pickRelay(carriersFor(party, m))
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
	if len(onward) > 0 || slices.Contains(party, relay) {
		first := *m
		first.Onward = onward
		if r.host.send(relay.name, &first); slices.Contains(party, relay) {
			sent(relay, nil)
		}
	}
}

// carriersFor returns who could relay a message. For a far party that includes the neighbours that have had these entries, so that
// one link carries all of a region's. A second link would not know how full the path is, and both would be cut for the overflow.
func carriersFor(party []*progress, m *Message) []*progress {
	p := party[0]
	if len(party) >= len(p.region) || len(m.Entries) == 0 || p.link.roundTrip < leastFarTrip {
		return party
	}
	return partyOf(p, func(q *progress) bool { return q.next >= m.end() })
}

// shares tells whether a follower can take what is sent to a neighbour.
func (r *replicator) shares(p *progress) bool {
	return p.link.up && !p.supplied() && p.windowBytes < windowsWhileSharing*r.windowFor(p) && r.clock.now >= p.pausedUntil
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
		if behind && q.next+joinLag >= p.next && r.shares(q) && r.present(q) {
			last = q
		}
	}
	return last
}
