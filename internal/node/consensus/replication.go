package consensus

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// manyEntries keep all of a follower's cores busy for milliseconds.
const manyEntries = 1024

// replicate sends the followers what they lack, as far as their windows allow, without waiting for acks.
func (c *Core) replicate() {
	for _, step := range [...]func(*Core, *progress){(*Core).watchRelay, (*Core).feed, (*Core).sendCertificate, (*Core).sendBeat} {
		for _, p := range c.leading.followers {
			if !p.retired || !p.gone && p.link.up {
				step(c, p)
			}
		}
	}
}

func (c *Core) feed(p *progress) {
	// Entries go out with their root entry, so that one message and one sync make them signable.
	// Only voters see entries that may yet be dropped.
	end := c.commit
	if p.voter {
		end = c.leading.sealed
	}
	for p.next < end && p.link.up && !p.fetching && p.windowBytes < c.limits.WindowBytes && c.clock.due(p.pausedUntil) && !c.gathersFor(p, end) {
		last := c.hindmost(p)
		if last.fetching {
			return
		}
		if !c.sendRecent(last, end) {
			c.fetchFor(last)
		}
	}
}

// sendCertificate sends the newest certificate by itself, if nothing else takes it along. It goes the way that the entries go.
func (c *Core) sendCertificate(p *progress) {
	if p.link.up && c.certificateFor(p, p.next) != nil && c.certificateInBeat(p) == nil && !c.certificateLingers(p) {
		party := partyOf(p, func(q *progress) bool { return q.next == p.next && q.link.up })
		c.sendAppend(party, &Message{Size: c.certificate.Size, Tree: c.certificate.Root, Certificate: c.certificate})
	}
}

// beatLeaves tells whether a follower is due a heartbeat. A read's round needs none if an append has just carried it.
func (c *Core) beatLeaves(p *progress) bool { return p.beatDue || p.sentRound < c.leading.round }

// certificateInBeat returns the certificate that a heartbeat is about to carry, or nil. A heartbeat overtakes
// entries, so the follower must hold them already.
func (c *Core) certificateInBeat(p *progress) *entry.Certificate {
	if !c.beatLeaves(p) || len(p.region) > 1 {
		return nil
	}
	return c.certificateFor(p, p.match)
}

// sendBeat sends a heartbeat, which names no position.
func (c *Core) sendBeat(p *progress) {
	if p.probeDue {
		c.probeStream(p)
	}
	if !c.beatLeaves(p) {
		return
	}
	m := &Message{
		Kind: KindAppend, Round: c.leading.round, Commit: c.commit, Certificate: c.certificateInBeat(p),
		Lacking: p.failedLoads >= lackingAfter, Vouched: !p.confirmed && p.nonceEnd > 0 && p.nonceEnd <= c.commit,
	}
	if p.sentRound, p.beatDue = m.Round, false; m.Certificate != nil {
		p.certified = m.Certificate.Size
	}
	c.send(p.name, m)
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

// sendEntries feeds a follower, and with it the neighbours whose streams stand within the same entries.
func (c *Core) sendEntries(p *progress, loaded Loaded) {
	m := &Message{Size: p.next, Tree: loaded.Before, Entries: loaded.Entries, Certificate: loaded.Waypoint}
	sent := flight{m.end(), sizeOf(m.Entries), c.clock.now}
	party := partyOf(p, func(q *progress) bool { return m.Size <= q.next && q.next < sent.end && c.shares(q) })
	for _, q := range party {
		q.next, q.nextTree, q.failedLoads, q.sentAt = sent.end, loaded.After, 0, sent.sentAt
		q.window, q.windowBytes = append(q.window, sent), q.windowBytes+sent.bytes
		m.Certificate = cmp.Or(c.certificateFor(q, sent.end), m.Certificate)
	}
	c.sendAppend(party, m)
}

// probeStream sends an empty append that says where the stream has got to, which shows up any loss. It would overtake
// entries that are with a relay, so watchRelay sees to those.
func (c *Core) probeStream(p *progress) {
	if p.probeDue = false; p.owedByRelay() {
		return
	}
	if p.nextTree == (merkle.Hash{}) && p.next >= c.commit {
		p.nextTree, _ = c.treeAt(p.next) // left zero on failure
	}
	if p.nextTree != (merkle.Hash{}) {
		c.sendAppend([]*progress{p}, &Message{Size: p.next, Tree: p.nextTree, Certificate: c.certificateFor(p, p.next)})
	}
}

// sendAppend sends an append that names a position. It holds nothing that differs by follower.
func (c *Core) sendAppend(party []*progress, m *Message) {
	l := c.leading
	m.Kind, m.Epoch, m.Round, m.Commit = KindAppend, l.epoch, l.round, c.commit
	c.sendTogether(party, m, func(p, via *progress) {
		if m.Certificate != nil && m.Certificate == c.certificate {
			p.certified = m.Certificate.Size
		}
		if via == nil {
			p.sentRound = m.Round
		} else if len(m.Entries) > 0 {
			p.via, p.viaEnd = via, m.end()
		}
	})
}

// certificateFor returns the newest certificate if it is news to a follower with a log of that size.
func (c *Core) certificateFor(p *progress, size uint64) *entry.Certificate {
	if c.certificate != nil && p.certified < c.certificate.Size && c.certificate.Size <= size {
		return c.certificate
	}
	return nil
}
