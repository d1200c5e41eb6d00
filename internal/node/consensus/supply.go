package consensus

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// A far node that cannot share its region's stream would need a copy of its own over the pipe and the leader's uplink:
// a joiner, an observer, or a voter that has fallen behind. So the leader's heartbeats name a neighbour, its supplier,
// and the leader sends it no entries meanwhile.
//
//	leader ── heartbeat: ask n5 ──▶ n8 ── ask-entries ──▶ n5
//	leader ◀──────── ack ────────── n8 ◀──── appends ──── n5
//
// A supplier gives only what it has committed. The leader of its term holds all of that, so its appends say nothing
// that the leader's own would not, and they are taken as relayed ones are. See journal/decisions/neighbours.md.

// supplyRest is for how many election timeouts the leader feeds a follower itself, once a supplier has failed it.
// That doubles with each failure. On slow links neither feed gets anywhere in its first second, and they would take turns for ever.
const (
	supplyRest      = 2
	supplyDoublings = 5
)

// supply is the leader's record of how a follower is supplied.
type supply struct {
	supplier *progress     // nil while the leader feeds it
	target   uint64        // its supplier's commit point at the last heartbeat
	movingAt time.Duration // when it was given a supplier, or last stood at the mark
	failures int           // which also turn the choice to another neighbour
	restsTo  time.Duration
}

// supplied tells whether a neighbour feeds a follower. A voter is taken back as soon as it has caught up, since it
// can sign only what is not yet committed.
func (p *progress) supplied() bool {
	if p.voter && p.match >= p.supply.target {
		p.supply.supplier = nil
	}
	return p.supply.supplier != nil
}

func (p *progress) supplierName() string {
	if !p.supplied() {
		return ""
	}
	return p.supply.supplier.name
}

// chooseSupplier runs at each heartbeat.
func (c *Core) chooseSupplier(p *progress) {
	s, now := &p.supply, c.clock.now
	if p.supplied() && p.match >= s.target {
		if s.movingAt = now; c.keepsPace(s.supplier) {
			p.sentAt = now // so it keeps pace too
		}
	}
	if p.supplied() && now-max(s.movingAt, p.matchedAt) > c.timing.ElectionTimeout+p.link.roundTrip {
		c.eventf("%s no longer supplies %s: that has taken nothing from position %d", s.supplier.name, p.name, p.match)
		s.failures, s.restsTo = s.failures+1, now+supplyRest*c.timing.ElectionTimeout<<min(s.failures, supplyDoublings)
	}
	able := c.suppliersFor(p)
	switch {
	case len(able) == 0:
		s.supplier = nil
		return
	case !slices.Contains(able, s.supplier):
		// The first is likely to be the relay, which has work enough.
		s.supplier, s.movingAt, p.relayed = able[len(able)-1-s.failures%len(able)], now, true
	}
	s.target = s.supplier.commit
}

// suppliersFor returns the neighbours that should feed a follower in the leader's place, if any.
func (c *Core) suppliersFor(p *progress) (able []*progress) {
	if !c.up(p) || p.retired || c.clock.now < max(p.supply.restsTo, p.directUntil) || c.awaitsSnapshot(p) {
		return nil
	}
	for _, q := range c.neighboursOf(p) {
		if !q.voter || !q.whole || !c.up(q) || q.supplied() {
			continue
		}
		outOfReach := p.next+joinLag < q.next && p.next < q.commit
		if q == p.supply.supplier || outOfReach || !p.voter && p.next <= q.next {
			able = append(able, q)
		}
	}
	return able
}

// neighboursOf has none for a follower that is near the leader, unless those share a relay to spare its uplink.
func (c *Core) neighboursOf(p *progress) (neighbours []*progress) {
	if !c.peers.far(p.name) {
		return slices.DeleteFunc(slices.Clone(p.region), func(q *progress) bool { return q == p })
	}
	for _, name := range c.near[p.name] {
		if q := c.leading.byName[name]; q != nil {
			neighbours = append(neighbours, q)
		}
	}
	return neighbours
}

// asking is a follower's side of being supplied.
type asking struct {
	supplier string        // as the last heartbeat said
	size     uint64        // of its log when it last asked
	at       time.Duration // when it last asked, or had a part of the answer
	through  uint64        // where the answer ends; 0 until that begins to come
}

// fromSupplier tells whether an append is a supplier's. The leader numbers its own.
func (m *Message) fromSupplier() bool { return m.Origin != "" && m.Number == 0 }

// askSupplier asks for more once the last answer has been taken and the one before it synced, which bounds what waits here.
func (c *Core) askSupplier() {
	f := c.following
	if f == nil || f.asking.supplier == "" || f.lost {
		return
	}
	a, wait := &f.asking, c.timing.ElectionTimeout/2 // for a question or an answer that may have been lost
	if a.through > 0 && c.received() >= a.through {
		wait = newsWait
	}
	if f.stored >= min(a.size, c.received()) && c.clock.due(a.at+wait) {
		a.size, a.at, a.through = c.received(), c.clock.now, 0
		c.send(a.supplier, &Message{Kind: KindAskEntries, Size: a.size})
	}
}

// heardSupplier takes a heartbeat's word on who supplies this node.
func (f *following) heardSupplier(name string) {
	if name != f.asking.supplier {
		f.asking = asking{supplier: name}
	}
}

// question is another node's request for entries, which waits until there is something to answer.
type question struct {
	name     string
	size     uint64
	term     uint64 // whose leader has prompted it; 0 if the node forages
	fetching bool
}

// lapsed tells whether the leader that has prompted a question is no longer this node's.
func (c *Core) lapsed(asked question) bool {
	return asked.term != 0 && (asked.term != c.term || c.following == nil)
}

func (c *Core) onAskEntries(from string, m *Message) {
	asked := question{name: from, size: m.Size, term: m.Term}
	if m.Traits.has(Foraged) {
		asked.term = 0
	}
	if node, known := c.log.Roster().Directory().Node(from); c.lapsed(asked) || !known || node.Role == governance.Retired || m.Size == 0 {
		return
	}
	if i := c.questionOf(from); i < 0 {
		c.questions = append(c.questions, asked)
	} else {
		c.questions[i].size, c.questions[i].term = asked.size, asked.term
	}
}

func (c *Core) questionOf(name string) int {
	return slices.IndexFunc(c.questions, func(asked question) bool { return asked.name == name })
}

// serveQuestions has the entries read that this node has been asked for.
func (c *Core) serveQuestions() {
	for i := range c.questions {
		if asked := &c.questions[i]; !asked.fetching && asked.size < c.commit {
			asked.fetching = true
			c.fetch(Fetch{
				From: asked.size, End: c.commit, MaxBytes: c.limits.MessageBytes,
				follower: asked.name, supplied: true, limits: c.limits, certificate: c.certificate,
			})
		}
	}
}

// supplyFetched answers a question. If the entries cannot be read it says nothing, and the leader soon takes over.
func (c *Core) supplyFetched(fetch Fetch, loaded Loaded) {
	i := c.questionOf(fetch.follower)
	asked := c.questions[i]
	if c.questions = slices.Delete(c.questions, i, i+1); loaded.Err != nil || c.lapsed(asked) {
		return
	}
	var answer []*Message
	end := fetch.From
	for part := &loaded; part != nil; part = part.Next {
		m := &Message{Kind: KindAppend, Size: end, Tree: part.Before, Entries: part.Entries, Traits: Said | Foraged}
		if asked.term != 0 {
			m.Origin, m.Traits = c.following.leader, 0
		}
		end = m.end()
		m.Certificate, answer = newestWithin(end, fetch.certificate, part.Waypoint), append(answer, m)
	}
	for _, m := range answer {
		m.Commit = end
		c.send(fetch.follower, m)
	}
}

func newestWithin(size uint64, newest, waypoint *entry.Certificate) *entry.Certificate {
	if newest != nil && newest.Size == size {
		return newest
	}
	return waypoint
}
