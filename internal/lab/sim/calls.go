package sim

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// contested is the key of the one record that clients write by version, so that they refuse each other's writes.
const contested = "contested"

// call is a batch that a client has handed to some node. Each of its requests has one write.
type call struct {
	intake.Batch
	requests []*entry.Request
	resent   bool    // the client has sent these requests before, so "not saved" says nothing of its other copies
	floor    *record // the newest certificate that could exist when it was made
	told     []told  // for each write, once it is answered
}

// told is what a client learns of a write.
type told string

const (
	toldSaved    told = "saved"
	toldEarlier  told = "used earlier"
	toldNotNow   told = "not now"
	toldNotTaken told = "not taken"
	toldUnknown  told = "unknown"
)

// Gone implements intake.Owner.
func (*call) Gone() bool { return false }

func (*call) left(*world) {}

func (c *call) answered(w *world, p *process) { w.sawAnswer(p, c) }

// newPut returns a write that no other equals, which builds on a version of the contested record.
func (w *world) newPut(version uint64) *entry.Request {
	return w.consortium.Request(w.consortium.Members[0].Name, forever, trade.PutRecord(contested, version, []byte(w.newReference()), true))
}

// callAnywhere has a client write at some node. It builds on a version that is current, past or still to come.
func (w *world) callAnywhere() {
	p := w.running(w.pick(w.all))
	if p == nil || w.faulty.has(p.id) || !p.status.Confirmed || p.status.Retired {
		return
	}
	if last := w.lastCall; last != nil && w.chance(0.15) {
		last.resent = true
		for _, request := range last.requests {
			delete(w.neverSaved, string(request.Bodies[0]))
		}
		w.call(p, last.requests...).resent = true
		return
	}
	var requests []*entry.Request
	for range oneOf(w.random, 1, 1, 3) {
		requests = append(requests, w.newPut(max(w.top.version+oneOf[uint64](w.random, 0, 1, 1, 1, 2, 2), 1)-1))
	}
	w.lastCall = w.call(p, requests...)
}

func (w *world) call(p *process, requests ...*entry.Request) *call {
	c := &call{requests: requests, floor: w.top}
	c.Line, c.Writes, c.Owner = requests[0].Member, len(requests), c
	for _, request := range requests {
		c.Requests = append(c.Requests, request.Append(nil))
	}
	w.input(p, func(now replica.Now) {
		if p.desk.Accept(now.Elapsed, &c.Batch) {
			p.calls++
		}
	})
	return c
}

// sawAnswer checks what a node tells a client: "saved" is saved, "not saved" never is, and no denial is stale.
func (w *world) sawAnswer(p *process, c *call) {
	committed, position, exceptions := p.tip.prefix(p.status.Commit), c.Verdict.Before, c.Verdict.Exceptions
	if c.Excerpt != nil {
		committed = w.checkExcerpt(p, c)
	}
	if at := p.named[c.ID]; c.Verdict.Fate == intake.Judged && (committed.size < at.Size || committed.prefix(at.Size) != w.records[at.Root]) {
		fail("verdict-holds", "%s tells a verdict that rests on %d entries of term %d, on the word of %v", p.name, at.Size, at.Term, committed)
	}
	for i, request := range c.requests {
		body, answer := string(request.Bodies[0]), toldUnknown
		write, err := entry.ParseWrite(request.Bodies[0])
		must(err)
		switch {
		case c.Verdict.Fate == intake.Unknown:
		case c.Verdict.Fate != intake.Judged:
			answer = toldNotTaken
		case len(exceptions) == 0 || exceptions[0].Write != i:
			if position++; committed.size < position || committed.prefix(position).body != body {
				fail("saved-is-saved", "%s says that a write is at %d, having committed %v", p.name, position-1, committed)
			}
			answer = toldSaved
		default:
			if !w.forgedVerdicts { // A node that trails tells nothing of the leader's claim, which must hold all the same.
				checkException(p, c, committed, write.Version, &exceptions[0])
			}
			if reviewed := w.review(p, c, committed, request, exceptions[0]); reviewed.Why != intake.Unreached {
				answer = checkException(p, c, committed, write.Version, reviewed)
			}
			exceptions = exceptions[1:]
		}
		if (answer == toldNotNow || answer == toldNotTaken) && !c.resent {
			w.sawDenial(p.name, body, answer)
		}
		c.told = append(c.told, answer)
		w.count("answers: " + string(answer))
	}
}

// checkExcerpt checks that a call's excerpt proves all that its answer cites, and returns the history that it vouches for.
func (w *world) checkExcerpt(p *process, c *call) *record {
	w.count("answers from an excerpt")
	certificate := c.Excerpt.Certificate
	ledger, err := c.Excerpt.LedgerFor(&c.Batch)
	if err != nil || certificate.Size > w.top.size || w.top.prefix(certificate.Size) != w.records[certificate.Root] {
		fail("saved-is-saved", "%s answers from an excerpt of %d entries, with %v certified: %v", p.name, certificate.Size, w.top, err)
	}
	var cited []uint64
	for i := range c.Writes - len(c.Verdict.Exceptions) {
		cited = append(cited, c.Verdict.Before+uint64(i))
	}
	for _, e := range c.Verdict.Exceptions {
		if e.Why == intake.Earlier {
			cited = append(cited, e.Position)
		}
	}
	for _, position := range cited {
		e, err := ledger.Entry(position)
		must(err)
		path, err := merkle.ProveInclusion(ledger, position, certificate.Size)
		must(err)
		must(merkle.CheckInclusion(merkle.LeafHash(e), position, certificate.Size, path, certificate.Root))
	}
	return w.top.prefix(certificate.Size)
}

// review checks a leader's final word on a write as the server does, and returns the exception to tell. A node may
// dispute only what has been forged.
func (w *world) review(p *process, c *call, committed *record, request *entry.Request, claim intake.Exception) *intake.Exception {
	if !claim.Final() || claim.Why == intake.Earlier && claim.Position < committed.size && committed.prefix(claim.Position+1).body == string(request.Bodies[0]) {
		return &claim
	}
	view := p.state.View()
	defer view.Release()
	e := c.Review(view.DryRun(), request, 0, claim)
	if !w.forgedVerdicts && e.Why != intake.Unreached && (e.Why != claim.Why || e.Position != claim.Position) {
		fail("denial-holds", "%s finds %+v, where an honest leader has said %+v", p.name, e, claim)
	}
	if e.Why == intake.Disputed {
		w.count("refusals disputed")
		e.Why = intake.Unreached
	}
	return &e
}

// checkException checks the reason for which a write to the contested record, at a version, made no entry.
func checkException(p *process, c *call, committed *record, version uint64, e *intake.Exception) told {
	switch e.Why {
	case intake.Earlier:
		if used := committed.prefix(e.Position + 1); committed.size <= e.Position || used.version != version+1 || used.parent.version != version {
			fail("denial-holds", "%s says that position %d has used version %d, having committed %v", p.name, e.Position, version, committed)
		}
		return toldEarlier
	case intake.NotNow:
		if version <= c.floor.version {
			fail("fresh-denial", "%s says that version %d is still to come; a client held %d", p.name, version, c.floor.version)
		}
		if c.MayBeSaved {
			return toldUnknown
		}
		return toldNotNow
	default:
		fail("denial-holds", "%s refuses a sound write: %s", p.name, e.Reason)
		return toldUnknown
	}
}

func (w *world) sawDenial(teller, body string, answer told) {
	w.neverSaved[body] = teller + " said " + string(answer)
	for r := w.top; r != nil; r = r.parent {
		w.checkNotDenied(r)
	}
}

func (w *world) checkNotDenied(certified *record) {
	if why, denied := w.neverSaved[certified.body]; denied {
		fail("not-saved", "%v is certified, though %s", certified, why)
	}
}

// demandAnswers is for a calm network. Every call must end, and a write at any voter that is up must be saved.
func (w *world) demandAnswers(excused func() bool) {
	w.await("live-answer", func() bool {
		return w.where(func(m *machine) bool { return m.process != nil && m.process.calls > 0 }) == 0 || excused()
	})
	var last *call
	w.await("live-forward", func() bool {
		if last != nil && last.told != nil && last.told[0] == toldSaved || excused() {
			return true
		}
		// A node that installs a snapshot starts again, and its calls are lost.
		if w.where(func(m *machine) bool { return m.process != nil && m.process.calls > 0 }) == 0 {
			serving := w.held.voters() & w.where(func(m *machine) bool { return m.process != nil && m.process.status.Confirmed })
			last = w.call(w.machines[w.pick(serving)].process, w.newPut(w.top.version))
		}
		return false
	})
}
