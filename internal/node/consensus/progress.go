package consensus

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// progress is the leader's record of another node. It can be stale or too hopeful without harm to
// safety, since only signatures commit.
type progress struct {
	name    string
	link    *link
	voter   bool // of the sets at the leader's tip
	retired bool // by the roster at the leader's tip

	// What it has said.
	match, stored, commit uint64
	said                  uint64        // the size in its last ack, which is less than match if it has come back with less
	matchedAt, storedAt   time.Duration // when match and stored last rose
	round                 uint64        // the highest that it echoed while it counted
	echoed                uint64        // the highest at all
	confirmed, whole      bool
	enlistment            *sig.Signature // unchecked; nil if it has sent none
	unreached             []string
	reluctant, gone       bool
	traits                Traits
	refusal               Refusal
	reach, span           time.Duration
	acceptedAt            time.Duration // when it began to refuse, or was last heard if it does not
	heardAt, countedAt    time.Duration
	backAt                time.Duration // when it was first heard after a long silence

	// Its start, while that is unconfirmed.
	nonce      entry.Nonce
	nonceWaits bool   // for the next root entry
	nonceEnd   uint64 // the end of the root entry that holds it; 0 if none does

	// What it has been sent. Each step back begins an epoch, and the rejection of an append from an
	// earlier one does not count. So a gap causes one resend, however many appends were in flight behind it.
	epoch       uint64
	next        uint64
	nextTree    merkle.Hash // the root at next; zero if not at hand
	window      []sentAppend
	windowBytes int
	arrived     int // those of windowBytes that it has received
	flow        flow
	wasNear     bool // at some time in this term
	carried     int  // bytes that it has synced on this link, up to a full window
	sentRound   uint64
	sentAt      time.Duration
	certified   uint64 // the size of the last certificate sent
	awaited     uint64 // its clients wait for a certificate of at least this size
	awaitedAt   time.Duration
	usedUntil   time.Duration // it has clients, and so is no spare, until then
	untoldAt    time.Duration // since when it has not been sent the newest certificate; 0 if it has

	delivered   int    // the bytes that it has acknowledged in all
	trialRate   uint64 // for which its heartbeats ask, until triesUntil
	triesUntil  time.Duration
	decisive    bool          // one pass of that trial is enough
	besideUntil time.Duration // its heartbeats say Beside until then

	spare bool          // see chooseSpares
	took  time.Duration // from sending it an append until it has synced that, as a moving mean

	beatDue, probeDue bool
	provedAt          time.Duration // see provePrefix
	mendedAt          time.Duration // when a heartbeat last made up for what may have been lost
	route
	supply supply

	fetching    bool
	pausedUntil time.Duration
	failedLoads int           // in a row
	reachedAt   time.Duration // the latest time whose commit point it has reached; 0 if that is long past
	behindAt    time.Duration // when it was last seen not to keep pace
	laggedAt    time.Duration // and to lack committed entries
	abreastAt   time.Duration // and not to trail
}

// sentAppend is one append that its follower has yet to sync.
type sentAppend struct {
	end    uint64
	bytes  int
	sentAt time.Duration
	tree   merkle.Hash // the root at end
	number uint64
	via    *progress // its relay, or nil
}

// trackFollowers keeps one record for each other node in the directory.
func (c *Core) trackFollowers() {
	l, roster := c.leading, c.log.Roster()
	if l.roster == roster {
		return
	}
	known := l.byName
	l.roster, l.followers, l.byName = roster, nil, map[string]*progress{}
	for _, node := range roster.Directory().Nodes {
		if node.Name == c.name {
			continue
		}
		voter, p := isVoter(roster, node.Name), known[node.Name]
		if p == nil {
			p = &progress{name: node.Name, link: c.peers.link(node.Name), epoch: l.epoch, next: c.commit, behindAt: c.clock.now}
			if voter {
				// Its vote says where to begin, which saves a round trip. Failing that, hope for the best.
				p.next, p.countedAt = min(cmp.Or(p.link.sharedLog, l.began), l.began), c.clock.now
			}
		}
		p.voter, p.retired = voter, node.Role == governance.Retired
		l.followers, l.byName[p.name] = append(l.followers, p), p
	}
	l.findRegions(c.near, c.inSurge())
}

func (c *Core) onAck(from string, m *Message) {
	if c.leading == nil || c.leading.byName[from] == nil {
		return
	}
	p := c.leading.byName[from]
	if m.Refusal == RefusedInvalid {
		c.provePrefix(p, m.Commit)
	}
	if m.Size > c.log.Size() {
		return
	}
	if p.refusal == NotRefused {
		p.acceptedAt = c.clock.now
	}
	if c.clock.since(p.heardAt) > c.timing.ElectionTimeout {
		p.backAt = c.clock.now
	}
	p.heardAt, p.commit, p.reach, p.refusal = c.clock.now, m.Commit, m.Reach, m.Refusal
	p.confirmed, p.whole, p.reluctant, p.gone = m.Confirmed, m.Whole, m.Reluctant, m.Retired
	p.unreached, p.span, p.traits = m.Unreached, m.Span, m.Traits
	c.peers.heardClock(from, m)
	if m.Confirmed {
		p.countedAt, p.round = c.clock.now, max(p.round, m.Round)
	}
	if m.Nonce != (entry.Nonce{}) && m.Nonce != p.nonce && !p.retired {
		p.nonce, p.nonceWaits, p.nonceEnd = m.Nonce, true, 0
	}

	c.leading.acknowledged(p, m)
	c.onSignatures(m)
	if m.Certificate != nil {
		c.onCertificate(m)
	}
}

// up tells whether a follower is connected and has been heard from lately.
func (c *Core) up(p *progress) bool {
	return p.link.up && p.heardAt > 0 && c.clock.since(p.heardAt) < c.timing.ElectionTimeout/2+p.link.roundTrip
}

// paceSlack is by how many heartbeats a follower may trail and still keep pace. It has caught up
// once it has kept pace for as long again, which lets it close what was left of the gap.
const paceSlack = 4

// commitSample is the leader's commit point at a heartbeat.
type commitSample struct {
	size uint64
	at   time.Duration
}

// noteCommit keeps samples for longer than any follower may trail.
func (c *Core) noteCommit() {
	l := c.leading
	l.commits = slices.DeleteFunc(l.commits, func(m commitSample) bool { return c.clock.since(m.at) > 2*c.timing.ElectionTimeout })
	l.commits = append(l.commits, commitSample{c.commit, c.clock.now})
}

// checkPace goes by what a follower has reached, and by how its stream flows.
func (c *Core) checkPace(p *progress) {
	slack := paceSlack*c.timing.Heartbeat + p.link.roundTrip
	p.reachedAt = 0
	for _, sample := range c.leading.commits {
		if sample.size <= p.said {
			p.reachedAt = sample.at
		}
	}
	lags := p.reachedAt == 0 || c.clock.since(p.reachedAt) > slack+c.timing.Heartbeat
	starved := p.next < c.commit && !p.spare && c.clock.since(p.sentAt) > slack || p.fetching && !p.spare || p.failedLoads > 0
	if !c.up(p) || lags || starved || len(p.window) > 0 && c.clock.since(p.window[0].sentAt) > slack {
		p.behindAt = c.clock.now
	}
	if p.match < c.commit {
		p.laggedAt = c.clock.now
	}
	if !c.trails(p) || p.width.Crowded {
		p.abreastAt = c.clock.now
	}
}

func (c *Core) keepsPace(p *progress) bool {
	return c.clock.since(p.behindAt) >= paceSlack*c.timing.Heartbeat
}
