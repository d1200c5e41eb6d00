package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// replicator keeps a leader's followers supplied with entries, certificates and heartbeats, for one term. It decides
// who is sent what, when and by which way. No safety rule rests on it, but that only voters see uncommitted entries.
type replicator struct {
	host    host
	log     Log
	clock   *clock
	peers   *peers
	timing  Timing
	limits  Limits
	term    uint64
	beganAt time.Duration
	head
	sparing

	followers []*progress // in the directory's order, so that a seed replays exactly
	byName    map[string]*progress
	regions   []region
	suspicion suspicion
	appends   uint64 // how many it has sent, which numbers them
	epoch     uint64 // rises whenever any follower's stream steps back
	// Every direct append carries the round, and every ack the highest that its sender has seen. A new
	// round is a heartbeat, and also what a read waits for.
	round uint64
	says  Traits       // of itself, in the heartbeats
	beats [16]sentBeat // the latest, the newest first

	home            region        // its neighbours, if every commit needs a far voter too
	homeSharesUntil time.Duration // they share a relay until then
}

// head is what a leader has to give out.
type head struct {
	voterEnd    uint64 // the end of its last root entry, or of what it shows ahead of the next
	commit      uint64
	certificate *entry.Certificate
	linger      time.Duration // newsWait, or 0 while the lead is being passed
	patience    time.Duration // how long commit may stand still before the spares are fed too
}

// host is all that a replicator asks of the core.
type host interface {
	send(to string, m *Message)
	fetch(f Fetch)
	readsFor(follower string) bool
	eventf(format string, args ...any)
	treeAt(size uint64) (merkle.Hash, error)
	awaitsSnapshot(p *progress) bool
}

func (c *Core) newReplicator() replicator {
	return replicator{host: c, log: c.log, clock: &c.clock, peers: &c.peers, timing: c.timing, limits: c.limits, term: c.term, beganAt: c.clock.now, epoch: 1}
}

func (c *Core) head() head {
	h := head{voterEnd: max(c.leading.sealed, c.leading.shown), commit: c.commit, certificate: c.certificate}
	if c.leading.passing == nil {
		h.linger, h.patience = newsWait, c.rootInterval()+stallRounds*c.timing.RootInterval+c.reach
	}
	return h
}

func (c *Core) fetch(f Fetch) {
	c.effects.Fetch = append(c.effects.Fetch, c.reading.beginLoad(f, c.clock.now))
}

// Fetched takes the answer to one of Effects.Fetch.
func (c *Core) Fetched(now Now, f Fetch, loaded Loaded) {
	c.reading.endLoad(f.number)
	if c.clock.advance(now); f.supplied {
		c.supplyFetched(f, loaded)
	} else if c.leading != nil {
		c.leading.fetched(c.head(), f, loaded)
	}
}

// Awaits tells the leader that a client of the named node waits for all that the log holds now to commit. saves says
// whether any of that is its own. A client that only waits for a denial leaves a spare one, since the SDK checks each
// refusal at a second node, and a few refusals a second would leave no spares.
func (c *Core) Awaits(name string, saves bool) {
	if c.leading == nil {
		return
	}
	if p := c.leading.byName[name]; p != nil && saves {
		c.leading.await(p, c.log.Size(), true)
	} else if p != nil {
		p.awaited = max(p.awaited, c.log.Size())
	}
}

// beat begins a round for which every follower gets a heartbeat, and makes up for what may have been lost.
func (r *replicator) beat(says Traits) {
	r.round, r.says = r.round+1, says
	copy(r.beats[1:], r.beats[:])
	r.beats[0] = sentBeat{r.round, r.clock.now}
	for _, p := range r.followers {
		if p.beatDue = true; p.width.narrow() && r.clock.since(p.mendedAt) < r.timing.ElectionTimeout {
			continue // all that is probably still on its way
		}
		p.certified, p.mendedAt = p.commit, r.clock.now
		p.probeDue = p.probeDue || p.said < p.next && (r.clock.since(p.sentAt) >= r.timing.Heartbeat/2 || p.relayed || r.stuck(p))
	}
}

// stuck tells whether a follower has long taken nothing of what it is sent. Any node that passes for a relay can have it keep
// the appends after a loss, which it would otherwise reject.
func (r *replicator) stuck(p *progress) bool {
	f := p.oldestOwed()
	return f != nil && r.clock.since(max(f.sentAt, p.matchedAt)) > 2*r.timing.Heartbeat+p.link.roundTrip
}
