package consensus

import (
	"cmp"
	"slices"
	"time"
)

// A far region's receipts wait for its relay twice: for the entries, and for the signatures of the leader's region. Those
// signatures in turn wait for any relay among the leader's neighbours. So the leader leaves a relay whose machine is
// short of time, and feeds its neighbours itself while its uplink has room. See journal/decisions/hops-between-regions.md.

const (
	// tardinessBeats is about how many heartbeats a follower's tardiness is the mean of.
	tardinessBeats = 32
	// mostTardiness bounds what one answer counts for, so that a single pause changes no relay.
	mostTardiness = 20 * time.Millisecond
	// A relay is left once it is half as tardy again as a neighbour, and this much more. Relaying itself adds less.
	tardinessMargin = 2 * time.Millisecond
	// uplinkMemory is for how long the neighbours share a relay after a sign that the uplink is full. Trying again costs
	// a narrow uplink a queue.
	uplinkMemory = 5 * time.Minute
)

// sentBeat is a round of heartbeats.
type sentBeat struct {
	round uint64
	at    time.Duration
}

// timeAnswer takes the round that an ack echoes. Heartbeats and acks pass no relay, so their times show each machine by itself.
func (r *replicator) timeAnswer(p *progress, round uint64) {
	if round <= p.echoed {
		return
	}
	i := slices.IndexFunc(r.beats[:], func(beat sentBeat) bool { return beat.round <= round })
	if i < 0 { // it is older than all of them
		p.noteAnswer(r.clock.since(r.beats[len(r.beats)-1].at))
	} else if p.echoed < r.beats[i].round {
		p.noteAnswer(r.clock.since(r.beats[i].at))
		p.tardiness += (min(max(0, p.answers[0]-p.link.roundTrip), mostTardiness) - p.tardiness) / tardinessBeats
	}
	p.echoed = round
}

// noteAnswer lets the first answer of a term stand for the earlier ones, or a follower that is slow from the start would pass for quick.
func (p *progress) noteAnswer(took time.Duration) {
	for i := len(p.answers) - 1; i > 0; i-- {
		p.answers[i] = cmp.Or(p.answers[i-1], took)
	}
	p.answers[0] = took
}

// reviewRelays runs at each heartbeat.
func (r *replicator) reviewRelays(surging, crowded bool) {
	prompt := func(p *progress) bool { return p.took < 2*r.timing.Heartbeat }
	switch {
	case surging || r.clock.since(r.beganAt) < 2*r.timing.Ping: // a new leader is likely to meet a backlog
		r.homeSharesUntil = max(r.homeSharesUntil, r.clock.now+2*r.timing.Ping)
	case crowded || len(r.home) > 1 && !slices.ContainsFunc(r.home, prompt):
		r.homeSharesUntil = r.clock.now + uplinkMemory
	default:
		r.leaveTardyRelays()
	}
	// A surge makes every voter tardy, but a starved relay far more so. It would hold up all the voters behind it.
	if surging && !crowded {
		r.leaveTardyRelays()
	}
}

func (r *replicator) leaveTardyRelays() {
	for _, p := range r.followers {
		if len(p.region) > 1 && p.region[0] == p {
			r.leaveTardyRelay(p.region)
		}
	}
}

func (r *replicator) leaveTardyRelay(group region) {
	relay := r.pickRelay(group)
	if relay != nil && slices.ContainsFunc(group, func(q *progress) bool {
		return relay.tardiness > q.tardiness*3/2+tardinessMargin && q.next == relay.next && r.canRelay(q)
	}) {
		relay.failedAt = r.clock.now
	}
}

// pickRelay returns the first of those that failed longest ago, or never. So the choice stands until the relay fails or is left.
// It returns nil if each gets a copy of its own.
func (r *replicator) pickRelay(party []*progress) (relay *progress) {
	if len(party) <= 1 || r.clock.now >= r.homeSharesUntil && slices.Contains(r.home, party[0]) {
		return nil
	}
	for _, p := range party {
		if (relay == nil || p.failedAt < relay.failedAt) && r.canRelay(p) {
			relay = p
		}
	}
	return relay
}

func (r *replicator) canRelay(p *progress) bool {
	return p.refusal == NotRefused && r.present(p) && !r.slowerThanNeighbour(p)
}

// slowerThanNeighbour tells whether a follower's acks are suddenly much longer under way than a neighbour's, or each of its latest
// answers has taken much longer than any of the neighbour's. One late answer may only have met a lost packet.
// A full pipe delays them alike. Only new messages take another way, so nothing is sent twice.
func (r *replicator) slowerThanNeighbour(p *progress) bool {
	quickest := cmp.Or(slices.Min(p.answers[:]), r.clock.since(r.beganAt)) // it may be heard by way of a relay, and owe its first answer still
	return slices.ContainsFunc(p.region, func(q *progress) bool {
		sudden := p.link.longerBack() > q.link.longerBack()+r.silence()
		lasting := q.answers[0] > 0 && quickest > slices.Max(q.answers[:])+r.silence()
		return (sudden || lasting) && q.refusal == NotRefused && r.present(q)
	})
}

// present tells whether a far follower is connected, and has been heard about as lately as its neighbours. When
// all of them are silent, another relay would do no better. Early in a term it goes by the answers to pings.
func (r *replicator) present(p *progress) bool {
	return p.link.up && (p.heardAt > 0 || r.peers.inTouch(p.name)) &&
		r.silentFor(p) <= patienceWith(p, r.silence())
}
