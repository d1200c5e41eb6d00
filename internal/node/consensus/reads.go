package consensus

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// reads is the asking side of ReadIndex. One request covers every ticket so far, and the nonce of
// this start keeps an answer from being taken for that of a later read.
type reads struct {
	issued, asked, answered, released uint64 // tickets, each at most the one before
	askedAt                           time.Duration
	grants                            []grant
	deadline                          entry.Time // for the next request; see AskDate
}

// grant says that tickets through one may be served once the commit point reaches a root entry's size, or one of a
// later term. That may have replaced it, and end sooner.
type grant struct{ ticket, term, size uint64 }

// maxAsks bounds the requests that pile up while no quorum answers.
const maxAsks = 8192

// ask is a request that waits at the leader.
type ask struct {
	from   string
	nonce  entry.Nonce
	ticket uint64
	size   uint64 // the end of the last root entry when it came
	round  uint64 // 0 until that begins
}

// Read begins a linearizable read. Once Effects.ReadsThrough reaches the ticket, the committed state
// reflects every write that was saved before this call. Changes of leader only delay that.
func (c *Core) Read(now Now) (ticket uint64) {
	c.clock.advance(now)
	c.reads.issued++
	return c.reads.issued
}

// AskDate has the next read ask the leader for an entry that is dated past a deadline, if that has come. Only such an entry
// makes a lapse final. The request can be lost.
func (c *Core) AskDate(deadline entry.Time) {
	c.reads.deadline = min(cmp.Or(c.reads.deadline, deadline), deadline) // an entry that is dated now passes the others too
}

func (r *reads) askAgain() { r.asked = r.answered }

// askLeader sends what this node wants of the leader, which may be itself.
func (c *Core) askLeader() {
	leader, r := c.leader(), &c.reads
	if leader == "" {
		return
	}
	if c.wantSnapshot {
		c.wantSnapshot = false
		if c.onAskSnapshot(); leader != c.name {
			c.send(leader, &Message{Kind: KindAskSnapshot})
		}
	}
	if r.issued == r.answered {
		return
	}
	wait := c.timing.ElectionTimeout / 2 // for an answer that may have been lost
	if r.issued > r.asked {
		wait = c.timing.RootInterval
	}
	if r.issued > r.asked && leader == c.name {
		wait = 0 // serveReads sets the pace
	}
	if r.asked > r.answered && !c.clock.due(r.askedAt+wait) {
		return
	}
	r.asked, r.askedAt = r.issued, c.clock.now
	m := &Message{Kind: KindAskRead, Nonce: c.config.Nonce, Ticket: r.issued, Deadline: r.deadline}
	r.deadline = 0
	if c.onAskRead(c.name, m); leader != c.name {
		c.send(leader, m)
	}
}

func (c *Core) onAskRead(from string, m *Message) {
	l := c.leading
	if l == nil {
		return
	}
	if m.Deadline != 0 && c.dating().isDue(m.Deadline) {
		c.AskRoot()
	}
	if p := l.byName[from]; p != nil {
		l.await(p, l.sealed, false)
	}
	for i := len(l.asks) - 1; i >= 0 && l.asks[i].round == 0; i-- {
		if a := &l.asks[i]; a.from == from && a.nonce == m.Nonce {
			a.ticket, a.size = max(a.ticket, m.Ticket), l.sealed
			return
		}
	}
	if len(l.asks) == maxAsks {
		return // it will ask again
	}
	l.asks = append(l.asks, ask{from: from, nonce: m.Nonce, ticket: m.Ticket, size: l.sealed})
}

// serveReads is the leader's side. Any node may have committed any root entry that has been sent, so every receipt
// lies under the last of those, unless a later leader exists. A majority that still answers in this term, to a round
// begun after the request came, shows that none did.
func (c *Core) serveReads() {
	l := c.leading
	for len(l.asks) > 0 && l.asks[0].round > 0 && c.roundAnswered(l.asks[0].round) {
		a := l.asks[0]
		l.asks = l.asks[1:]
		m := &Message{Kind: KindReadIndex, Term: c.term, Nonce: a.nonce, Ticket: a.ticket, Size: a.size}
		if a.from == c.name {
			c.onReadIndex(m)
		} else {
			c.send(a.from, m)
		}
	}
	if len(l.asks) == 0 || l.asks[len(l.asks)-1].round > 0 {
		return
	}
	if inFlight := l.asks[0].round > 0; inFlight && !c.clock.due(l.roundAt+c.timing.RootInterval) {
		return
	}
	l.round, l.roundAt = l.round+1, c.clock.now
	for i := len(l.asks) - 1; i >= 0 && l.asks[i].round == 0; i-- {
		l.asks[i].round = l.round
	}
}

func (c *Core) roundAnswered(round uint64) bool {
	return quorum(c.log.Roster(), func(name string) bool {
		return name == c.name || c.leading.byName[name].round >= round
	})
}

func (c *Core) onReadIndex(m *Message) {
	r := &c.reads
	if m.Nonce != c.config.Nonce || m.Ticket <= r.answered || m.Ticket > r.issued {
		return
	}
	r.answered, r.asked = m.Ticket, max(r.asked, m.Ticket)
	// A node that lags for long keeps one grant for all its later tickets. They only wait longer.
	const maxGrants = 1024
	r.grants = append(r.grants[:min(len(r.grants), maxGrants-1)], grant{m.Ticket, m.Term, m.Size})
}

// releaseReads goes by the newest grant that is met, which serves for all earlier tickets too. So a false leader's
// grant, which may never be met, holds up no later one.
func (c *Core) releaseReads() uint64 {
	r := &c.reads
	for i, g := range slices.Backward(r.grants) {
		if c.standing.confirmed && (g.size <= c.commit || g.term < c.commitTerm) {
			r.released, r.grants = g.ticket, slices.Delete(r.grants, 0, i+1)
			break
		}
	}
	return r.released
}

// OfReads tells whether a message is a request for reads, or the answer to one.
func (m *Message) OfReads() bool { return m.Kind == KindAskRead || m.Kind == KindReadIndex }
