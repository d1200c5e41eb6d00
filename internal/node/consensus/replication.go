package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Fetch asks the owner to read committed entries for a follower that lags, away from the ordered
// goroutine. The follower is fed from the ledger's files, so no queue grows for it.
//
// One Fetch is for as many messages as the follower's window has room for. Its answer waits behind the
// leader's other inputs, so under a backlog a message for each would be a trickle.
type Fetch struct {
	From, End uint64
	MaxBytes  int // of the first message

	follower    string
	term, epoch uint64
	inFlight    int // bytes before the first message
	limits      Limits
}

// Rest returns the Fetch for the messages after one with these entries, and whether any is wanted.
func (f Fetch) Rest(entries [][]byte) (rest Fetch, wanted bool) {
	f.From, f.inFlight = f.From+uint64(len(entries)), f.inFlight+sizeOf(entries)
	f.MaxBytes = f.limits.messageBytes(f.inFlight)
	return f, f.From < f.End && f.inFlight < f.limits.WindowBytes
}

// Loaded answers a Fetch.
type Loaded struct {
	Entries       [][]byte // whole units from Fetch.From on, at least one
	Before, After merkle.Hash
	// Waypoint is a certificate that ends within the entries, if the ledger has kept one. It lets the
	// follower commit as it goes, in bounded memory.
	Waypoint *entry.Certificate
	Err      error
	// With Err, Resume is the first unit past the hole, and After the root there. It is 0 if there is none.
	Resume uint64
	// Next is the message for Fetch.Rest, if that was wanted and could be read.
	Next *Loaded
}

// lackingAfter is how many loads in a row must fail before a follower is sent to fetch a snapshot.
// A hole from damage is usually repaired sooner.
const lackingAfter = 3

// manyEntries keep all of a follower's cores busy for milliseconds.
const manyEntries = 1024

// replicate sends a follower what it lacks, as far as its window allows, without waiting for acks.
func (c *Core) replicate(p *progress) {
	l := c.leading
	if p.retired && (p.gone || !p.link.up) {
		return
	}
	// Entries go out with their root entry, so that one message and one sync make them signable.
	// Only voters see entries that may yet be dropped.
	end := c.commit
	if p.voter {
		end = l.sealed
	}
	for p.next < end && p.link.up && !p.fetching && p.windowBytes < c.limits.WindowBytes && c.clock.due(p.pausedUntil) && !c.gathersFor(p, end) {
		if !c.sendRecent(p, end) {
			c.fetchFor(p)
		}
	}
	certificateDue := p.link.up && c.certificateFor(p, p.next) != nil && !c.certificateLingers(p)
	if p.sentRound < l.round || certificateDue {
		c.sendEmpty(p)
	}
}

// certificateLingers tells whether a certificate should wait a moment for an append to ride on. It does only where all nodes
// are near, so that clients use the leader, and while nobody is known to wait at that follower.
func (c *Core) certificateLingers(p *progress) bool {
	l := c.leading
	return l.passing == nil && len(l.regions) == 0 && p.link.roundTrip < leastFarTrip && p.awaited <= p.certified &&
		!c.clock.due(p.sentAt+2*c.rootInterval())
}

// Awaits tells the leader that a client of the named node waits for all that the log holds now to commit.
func (c *Core) Awaits(name string) {
	if c.leading == nil {
		return
	}
	if p := c.leading.byName[name]; p != nil {
		p.awaited = c.log.Size()
	}
}

func (c *Core) fetchFor(p *progress) {
	f := Fetch{
		From: p.next, End: c.commit, MaxBytes: c.limits.messageBytes(p.windowBytes),
		follower: p.name, term: c.term, epoch: p.epoch, inFlight: p.windowBytes, limits: c.limits,
	}
	if c.awaitsSnapshot(p) {
		f.limits.WindowBytes = 0 // one message
	}
	p.fetching, c.effects.Fetch = true, append(c.effects.Fetch, f)
}

// gathersFor tells whether a follower is so late that its entries had better wait, and go together. It
// works through small messages one by one on a single core, barely faster than they come, and shares a
// large one among all its cores. The wait is a small part of what it is late by already.
func (c *Core) gathersFor(p *progress, end uint64) bool {
	const lateAfter, longestWait = 16 * time.Millisecond, 50 * time.Millisecond
	if len(p.window) == 0 || end-p.next >= manyEntries {
		return false
	}
	late := c.clock.since(p.window[0].sentAt) - p.link.roundTrip
	return late > lateAfter && !c.clock.due(p.window[len(p.window)-1].sentAt+min(late/8, longestWait))
}

// messageBytes lets a message be no larger than all those in flight before it. A message is of no
// use until it is whole, and a cold link carries only a few packets in its first round trip and twice
// as many in each next. So the follower hears something in each, and never takes the leader for silent.
func (l Limits) messageBytes(inFlight int) int {
	const firstFlight = 12 << 10
	return min(max(inFlight, firstFlight), l.MessageBytes)
}

// sendRecent sends entries from memory, unless the follower is too far behind for that: it would
// get no certificate that it can use.
func (c *Core) sendRecent(p *progress, end uint64) bool {
	entries, ok := c.log.Recent(p.next, end, c.limits.messageBytes(p.windowBytes))
	after := p.next + uint64(len(entries))
	if !ok || after < c.commit {
		return false
	}
	before := p.nextTree
	if before == (merkle.Hash{}) {
		var err error
		if before, err = c.treeAt(p.next); err != nil {
			return false
		}
	}
	tree, err := c.treeAt(after)
	if err != nil {
		return false
	}
	c.sendEntries(p, Loaded{Entries: entries, Before: before, After: tree})
	return true
}

// Fetched takes the answer to one of Effects.Fetch.
func (c *Core) Fetched(now Now, f Fetch, loaded Loaded) {
	c.clock.advance(now)
	if c.leading == nil || f.term != c.term {
		return
	}
	p := c.leading.byName[f.follower]
	if p == nil || p.epoch != f.epoch {
		return
	}
	p.fetching = false
	if loaded.Err == nil {
		if c.sendEntries(p, loaded); c.awaitsSnapshot(p) {
			p.pausedUntil = c.clock.now + c.timing.ElectionTimeout/2
			return
		}
		for next := loaded.Next; next != nil; next = next.Next {
			c.sendEntries(p, *next)
		}
		return
	}
	p.pausedUntil = c.clock.now + c.timing.ElectionTimeout/2
	if loaded.Resume > p.match {
		// A follower vouches only for what it knows to be committed, and may hold far more. If it has all that
		// this node lacks, it now learns so. If not, it stays silent: it never rejects epoch 0.
		c.send(p.name, &Message{Kind: KindAppend, Size: loaded.Resume, Tree: loaded.After, Lacking: p.failedLoads >= lackingAfter})
	}
	if p.failedLoads++; p.failedLoads == lackingAfter {
		c.eventf("%s needs a snapshot, or another leader: cannot read from position %d: %v", p.name, f.From, loaded.Err)
	}
}

func (c *Core) sendEntries(p *progress, loaded Loaded) {
	m := &Message{Size: p.next, Tree: loaded.Before, Entries: loaded.Entries, Certificate: loaded.Waypoint}
	bytes := sizeOf(loaded.Entries)
	p.next, p.nextTree, p.failedLoads = p.next+uint64(len(loaded.Entries)), loaded.After, 0
	p.window, p.windowBytes = append(p.window, flight{p.next, bytes, c.clock.now}), p.windowBytes+bytes
	p.sentAt = c.clock.now
	c.sendAppend(p, m)
}

// sendEmpty sends an append that says where the stream has got to, which shows up any loss.
func (c *Core) sendEmpty(p *progress) {
	if p.nextTree == (merkle.Hash{}) && p.next >= c.commit {
		p.nextTree, _ = c.treeAt(p.next) // left zero on failure
	}
	m := &Message{}
	if p.nextTree != (merkle.Hash{}) {
		m.Size, m.Tree = p.next, p.nextTree
	}
	c.sendAppend(p, m)
}

func (c *Core) sendAppend(p *progress, m *Message) {
	m.Kind, m.Epoch, m.Round, m.Commit = KindAppend, p.epoch, c.leading.round, c.commit
	m.Lacking = p.failedLoads >= lackingAfter
	m.Vouched = !p.confirmed && p.nonceEnd > 0 && p.nonceEnd <= c.commit
	if newest := c.certificateFor(p, p.next); newest != nil {
		m.Certificate, p.certified = newest, newest.Size
	}
	p.sentRound = m.Round
	c.send(p.name, m)
}

// certificateFor returns the newest certificate if it is news to a follower with a log of that size.
func (c *Core) certificateFor(p *progress, size uint64) *entry.Certificate {
	if c.certificate != nil && p.certified < c.certificate.Size && c.certificate.Size <= size {
		return c.certificate
	}
	return nil
}
