package consensus

import (
	"cmp"
	"slices"
	"time"
)

// What has been sent cannot be called back. On a narrow link every relay is late, and sending again would make them
// later still. So the leader sends again at once only on evidence of a loss. On a mere suspicion it waits the longer,
// the later entries have been arriving and the more often it has acted on one.

// routeMemory is for how many election timeouts the failure of a relay counts.
const routeMemory = 20

// route is what the leader knows of the way to a far follower.
type route struct {
	region  region        // nil if the follower is no voter, or is near a leader that needs no far one
	relayed bool          // in this term; from then on it keeps an append that comes too soon, and only a probe shows it a loss
	carrier *progress     // the relay of its last entries, or nil
	spent   int           // bytes sent since width was read
	width   Width         // of the link that carried those
	viaEnd  uint64        // the end of the last entries that went through a relay
	delay   time.Duration // by how much the last entries that it acknowledged took longer than the round trip

	// When a relay was first seen to have passed on the oldest entries that this follower lacks, and in which round.
	passedAt    time.Duration
	passedRound uint64
	missedAt    time.Duration // when a relay last failed it
	directUntil time.Duration

	// As a relay.
	received   uint64 // the number of the last append that it has had from the leader itself
	receivedAt time.Duration
	failedAt   time.Duration
	tardiness  time.Duration // by how much its answers to heartbeats take longer than the round trip, as a moving mean

	answers [4]time.Duration // how long the latest of those took, the newest first
}

// suspicion counts the resends that had no evidence.
type suspicion struct {
	count int
	at    time.Duration
}

// owedByRelay tells whether a follower has yet to acknowledge entries that went through a relay.
func (p *progress) owedByRelay() bool { return p.match < p.viaEnd }

// oldestOwed returns the first append that a follower has not acknowledged, or nil.
func (p *progress) oldestOwed() *sentAppend {
	if i := slices.IndexFunc(p.window, func(f sentAppend) bool { return f.end > p.match }); i >= 0 {
		return &p.window[i]
	}
	return nil
}

// silence is by how much a follower must have been heard less lately than a neighbour, to be taken for gone.
func (r *replicator) silence() time.Duration { return 5 * r.timing.Heartbeat / 2 }

func (r *replicator) silentFor(p *progress) (silent time.Duration) {
	heardAt := cmp.Or(p.heardAt, r.beganAt+p.link.roundTrip)
	for _, q := range p.region {
		silent = max(silent, q.heardAt-heardAt)
	}
	return silent
}

// watchRelay sends a follower again what its relay has failed to pass on.
func (r *replicator) watchRelay(p *progress) {
	if !p.owedByRelay() {
		return
	}
	f := p.oldestOwed()
	if f == nil || f.via == nil {
		return
	}
	relay := f.via
	switch {
	case relay.received >= f.number:
		if r.missed(p, f) {
			r.host.eventf("%s no longer relays: entries from position %d have not reached %s", relay.name, p.match, p.name)
			relay.failedAt = r.clock.now
			p.directUntil = max(p.directUntil, r.clock.now+r.timing.Heartbeat) // a commit may wait for it, and the next relay may fail too
			r.restartAt(p, p.match)
		}
	case !relay.link.up || r.suspects(p, f):
		r.host.eventf("%s no longer relays: entries from position %d have not reached it", relay.name, p.match)
		r.restartBehind(relay)
	}
}

// restartBehind steps back for the followers that wait for appends which a relay has not had.
// They may no longer be in its region.
func (r *replicator) restartBehind(relay *progress) {
	for _, q := range r.followers {
		if slices.ContainsFunc(q.window, func(f sentAppend) bool {
			return f.via == relay && f.end > q.match && f.number > relay.received
		}) {
			relay.failedAt = r.clock.now
			r.restartAt(q, q.match)
		}
	}
}

// missed tells whether a follower still lacks an append, well after its relay has had it. The answer must be to a
// later round, or it may merely have been long on its way. The second time, the fault may be its own links'.
func (r *replicator) missed(p *progress, f *sentAppend) bool {
	now, memory := r.clock.now, routeMemory*r.timing.ElectionTimeout
	if p.passedAt == 0 {
		p.passedAt, p.passedRound = now, r.round
	}
	if p.echoed <= p.passedRound || p.heardAt-p.passedAt < 4*r.timing.Heartbeat+p.delay && !r.heldUpBeyondRelay(p, f) {
		return false
	}
	if p.missedAt > 0 && now-p.missedAt < memory {
		p.directUntil = now + memory
	}
	p.missedAt = now
	return true
}

// heldUpBeyondRelay tells whether a commit is overdue while an idle follower has long waited for what reached its relay in good time.
// Over a delay that grows, its entries keep coming, each later than the last.
func (r *replicator) heldUpBeyondRelay(p *progress, f *sentAppend) bool {
	expected := max(slices.Max(p.answers[:]), slices.Max(f.via.answers[:])) + f.via.delay
	return r.says.has(Overdue) && p.traits.has(Idle) && !p.width.Crowded && p.heardAt-f.sentAt > expected+r.timing.ElectionTimeout
}

// suspects tells whether to give up an append that has not reached its relay: that is silent, or takes nothing,
// while the follower answers.
func (r *replicator) suspects(p *progress, f *sentAppend) bool {
	s, relay := &r.suspicion, f.via
	if r.clock.since(s.at) > routeMemory*r.timing.ElectionTimeout {
		s.count = 0
	}
	patience := func(least time.Duration) time.Duration {
		return patienceWith(relay, least)<<min(s.count, 4) + 2*p.delay
	}
	starved := p.heardAt - max(p.matchedAt, relay.receivedAt, f.sentAt+p.link.roundTrip)
	silent := r.silentFor(relay) > patience(r.silence()) && starved > 0
	// The bytes may be crawling, so that takes their time on a link of 1 Mbit/s.
	if !silent && starved <= patience(r.timing.ElectionTimeout)+8*time.Microsecond*time.Duration(f.bytes) {
		return false
	}
	s.count, s.at = s.count+1, r.clock.now
	return true
}
