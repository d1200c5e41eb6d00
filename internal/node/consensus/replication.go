package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// manyEntries keep all of a follower's cores busy for milliseconds.
const manyEntries = 1024

// replicate sends the followers what they lack, as far as their windows allow, without waiting for acks.
func (r *replicator) replicate(now head) {
	r.head = now
	r.watchSpares()
	for _, step := range [...]func(*replicator, *progress){(*replicator).watchRelay, (*replicator).feed, (*replicator).sendCertificate, (*replicator).sendBeat} {
		for _, p := range r.followers {
			if !p.retired || !p.gone && p.link.up {
				step(r, p)
			}
		}
	}
}

func (r *replicator) feed(p *progress) {
	if p.supplied() {
		return
	}
	// Only voters see entries that may yet be dropped.
	end := r.commit
	if p.untoldAt == 0 && r.certificateFor(p, end) != nil {
		p.untoldAt = r.clock.now
	}
	if p.voter && !r.spares(p) {
		end = r.voterEnd
	} else if p.spare && end < p.next+manyEntries && r.certificateLingers(p) {
		return
	}
	for p.next < end && p.link.up && !p.fetching && !p.laneFull() && p.windowBytes < r.windowFor(p) && r.clock.due(p.pausedUntil) && !r.gathersFor(p, end) {
		last := r.hindmost(p)
		if last.fetching {
			return
		}
		if !r.sendRecent(last, end) {
			r.fetchFor(last)
		}
	}
}

// windowFor returns how many bytes a follower may have in flight. A long link that has been quiet carries little in its
// first round trip, and twice as much in each next, so the window opens likewise. Entries that waited in the link
// would come long before their certificates, or not fit the follower's log at all. Those that wait in the ledger
// leave with a certificate, which lets the follower answer its clients as it goes.
func (r *replicator) windowFor(p *progress) int {
	if p.onShortLink() {
		return min(p.arrived+r.shortQueue(p), r.limits.WindowBytes)
	}
	first := r.limits.WindowBytes / 8
	if p.width != unlimited && p.width.Rate > 0 && !p.width.heldDown() { // such a link paces itself, and has no slow start
		first = r.limits.WindowBytes / 2
	}
	// One that is no voter is likely to get a supplier, and one that has only just been linked a relay. What is in its own
	// link by then is wasted, and parts its stream from its neighbours'.
	if !p.voter || p.link.sampled < 2 && len(p.region) < 2 {
		first = r.limits.leastWindow()
	}
	return min(1+first+p.carried, r.limits.WindowBytes)
}

// leastWindow is less than any window. A follower must not leave more unsynced while it waits for further entries.
func (l Limits) leastWindow() int { return l.WindowBytes / 128 }

// sendCertificate sends the newest certificate by itself, if nothing else takes it along. It goes the way that the entries go.
func (r *replicator) sendCertificate(p *progress) {
	if p.link.up && r.certificateFor(p, p.next) != nil && r.certificateInBeat(p) == nil && !r.certificateLingers(p) {
		party := partyOf(p, func(q *progress) bool { return q.next == p.next && q.link.up })
		r.sendAppend(party, &Message{Size: r.certificate.Size, Tree: r.certificate.Root, Certificate: r.certificate})
	}
}

// beatLeaves tells whether a follower is due a heartbeat. A read's round needs none if an append has just carried it.
func (r *replicator) beatLeaves(p *progress) bool { return p.beatDue || p.sentRound < r.round }

// certificateInBeat returns the certificate that a heartbeat is about to carry, or nil. A heartbeat overtakes
// entries, so the follower must hold them already.
func (r *replicator) certificateInBeat(p *progress) *entry.Certificate {
	if !r.beatLeaves(p) || len(p.region) > 1 {
		return nil
	}
	return r.certificateFor(p, p.match)
}

// sendBeat sends a heartbeat, which names no position.
func (r *replicator) sendBeat(p *progress) {
	if p.probeDue {
		r.probeStream(p)
	}
	if !r.beatLeaves(p) {
		return
	}
	m := &Message{
		Kind: KindAppend, Round: r.round, Commit: r.commit, Certificate: r.certificateInBeat(p),
		Lacking: p.failedLoads >= lackingAfter, Vouched: !p.confirmed && p.nonceEnd > 0 && p.nonceEnd <= r.commit,
		Supplier: p.supplierName(),
	}
	if r.clock.now < p.triesUntil {
		m.Trial = p.trialRate
	}
	traits := r.says | Decisive.when(m.Trial > 0 && p.decisive) | Beside.when(r.clock.now < p.besideUntil)
	m.Traits = (Said | traits).when(traits != 0 || m.Trial > 0)
	if p.sentRound, p.beatDue = m.Round, false; m.Certificate != nil {
		p.certified, p.untoldAt = m.Certificate.Size, 0
	}
	r.host.send(p.name, m)
}

// certificateLingers tells whether a certificate should wait, so that a later one saves the follower checking it. It
// does only where all nodes are near, so that clients use the leader, and while nobody is known to wait at that follower.
func (r *replicator) certificateLingers(p *progress) bool {
	return len(r.regions) == 0 && p.link.roundTrip < leastFarTrip && p.awaited <= p.certified &&
		(p.untoldAt == 0 || !r.clock.due(p.untoldAt+r.linger))
}

// gathersFor tells whether a follower is so late that its entries had better wait, and go together. It
// works through small messages one by one on a single core, barely faster than they come, and shares a
// large one among all its cores. The wait is a small part of what it is late by already.
func (r *replicator) gathersFor(p *progress, end uint64) bool {
	const lateAfter, longestWait = 16 * time.Millisecond, 50 * time.Millisecond
	if len(p.window) == 0 || end-p.next >= manyEntries {
		return false
	}
	late := r.clock.since(p.window[0].sentAt) - p.link.roundTrip
	return late > lateAfter && !r.clock.due(p.window[len(p.window)-1].sentAt+min(late/8, longestWait))
}

// firstPackets is the bytes that a cold link carries in its first round trip.
const firstPackets = 12 << 10

// messageBytes lets a message be no larger than all those in flight before it. A message is of no
// use until it is whole, and a cold link carries only a few packets in its first round trip and twice
// as many in each next. So the follower hears something in each, and never takes the leader for silent.
func (l Limits) messageBytes(inFlight int) int {
	return min(max(inFlight, firstPackets), l.MessageBytes)
}

// sendRecent sends entries from memory, unless the follower is too far behind for that: it would
// get no certificate that it can use.
func (r *replicator) sendRecent(p *progress, end uint64) bool {
	limit := r.limits.messageBytes(p.windowBytes)
	if r.spares(p) { // only the last entry has a certificate
		limit = r.limits.MessageBytes
	} else if p.onShortLink() {
		limit = min(limit, r.limits.messageBytes(r.windowFor(p)-p.windowBytes))
	}
	entries, ok := r.log.Recent(p.next, end, p.fitting(limit))
	after := p.next + uint64(len(entries))
	if !ok || after < r.commit {
		return false
	}
	before := p.nextTree
	if before == (merkle.Hash{}) {
		var err error
		if before, err = r.host.treeAt(p.next); err != nil {
			return false
		}
	}
	tree, err := r.host.treeAt(after)
	if err != nil {
		return false
	}
	r.sendEntries(p, Loaded{Entries: entries, Before: before, After: tree})
	return true
}

// sendEntries feeds a follower, and with it the neighbours whose streams stand within the same entries.
func (r *replicator) sendEntries(p *progress, loaded Loaded) {
	m := &Message{Size: p.next, Tree: loaded.Before, Entries: loaded.Entries, Certificate: loaded.Waypoint}
	sent := sentAppend{end: m.end(), bytes: sizeOf(m.Entries), sentAt: r.clock.now, tree: loaded.After}
	whole := entry.UnitLength(m.Entries[0]) > 0 // a follower may have claimed to stand within a unit, and the others would refuse that
	party := partyOf(p, func(q *progress) bool { return whole && m.Size <= q.next && q.next < sent.end && r.shares(q) })
	for _, q := range party {
		q.next, q.nextTree, q.failedLoads, q.sentAt = sent.end, sent.tree, 0, sent.sentAt
		q.window, q.windowBytes, q.spent = append(q.window, sent), q.windowBytes+sent.bytes, q.spent+sent.bytes
		if c := r.certificateFor(q, sent.end); c != nil && (c.Size > m.Size || !r.certificateLingers(q)) {
			m.Certificate = c
		}
	}
	r.sendAppend(party, m)
}

// probeStream sends an empty append that says where the direct stream has got to, which shows up any loss. It would
// overtake entries that are with a relay, so watchRelay sees to those.
func (r *replicator) probeStream(p *progress) {
	if p.probeDue = false; p.owedByRelay() {
		if f := p.oldestOwed(); f != nil && f.via == nil {
			r.sendAppend([]*progress{p}, &Message{Size: f.end, Tree: f.tree, Probe: true})
		}
		return
	}
	if p.nextTree == (merkle.Hash{}) && p.next >= r.commit {
		p.nextTree, _ = r.host.treeAt(p.next) // left zero on failure
	}
	if p.nextTree != (merkle.Hash{}) {
		r.sendAppend([]*progress{p}, &Message{Size: p.next, Tree: p.nextTree, Probe: true, Certificate: r.certificateFor(p, p.next)})
	}
}

// sendAppend sends an append that names a position. It holds nothing that differs by follower.
func (r *replicator) sendAppend(party []*progress, m *Message) {
	r.appends++
	m.Kind, m.Number, m.Epoch, m.Round, m.Commit = KindAppend, r.appends, r.epoch, r.round, r.commit
	r.sendTogether(party, m, func(p, via *progress) {
		if m.Certificate != nil && m.Certificate == r.certificate {
			p.certified, p.untoldAt = m.Certificate.Size, 0
		}
		if len(m.Entries) > 0 {
			p.carrier = via
		}
		if via == nil {
			p.sentRound = m.Round
		} else if p.relayed = true; len(m.Entries) > 0 {
			f := &p.window[len(p.window)-1]
			f.via, f.number, p.viaEnd = via, m.Number, f.end
		}
	})
}

// certificateFor returns the newest certificate if it is news to a follower with a log of that size.
func (r *replicator) certificateFor(p *progress, size uint64) *entry.Certificate {
	if r.certificate != nil && p.certified < r.certificate.Size && r.certificate.Size <= size {
		return r.certificate
	}
	return nil
}
