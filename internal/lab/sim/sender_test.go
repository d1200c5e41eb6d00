package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// sender is a client around the SDK's outbox. It stands in for the SDK's connections and its choice of a node.
type sender struct {
	*world
	member   string
	maxBatch int
	box      *outbox.Outbox
	entry    *process // or nil
	term     uint64   // of its leader
	wakeAt   time.Duration
	writes   []*submitted       // by their Index in the outbox
	detain   func(*flight) bool // may keep a flight from its node; nil in most runs
}

// submitted is a write, and what its caller has been told.
type submitted struct {
	entry.Write
	began, ended time.Duration
	saved        bool
	inDoubt      bool // some call of it has ended while a copy had no answer
}

// padding is every write's body, as far as the outbox knows. So a few dozen fill its windows.
var padding = make([]byte, 10_000)

func (w *world) newSender(member string) *sender {
	s := &sender{world: w, member: member, maxBatch: oneOf(w.random, 1, 200, 200)}
	w.senders++
	s.box = outbox.New(outbox.Config{
		Client: entry.ClientID{byte(w.senders)}, MaxBatch: s.maxBatch, Timeout: oneOf(w.random, 300*ms, 3000*ms), Random: w.random, Landed: func(*outbox.Flight) {},
	})
	w.repeat(20*ms, func() bool { s.tick(); return true })
	return s
}

// submit makes a call with an append to each key.
func (s *sender) submit(timed bool, keys ...string) *outbox.Call {
	c := &outbox.Call{Timed: timed}
	c.Grow(len(keys))
	for _, key := range keys {
		write := &submitted{Write: trade.AppendRecord(s.member+key, s.newReference(), nil, true), began: s.now}
		if !s.calm && s.chance(0.03) { // which is "not now"
			write.Write = trade.PutRecord(write.Document, 1<<40+uint64(len(s.writes)), nil, true)
		}
		c.Add(len(s.writes), &write.Write, padding)
		s.writes = append(s.writes, write)
	}
	s.box.Submit(s.now, c)
	s.takeOff()
	return c
}

func (s *sender) giveUp(c *outbox.Call) {
	s.count("calls given up")
	s.box.Abandon(c, func(write *outbox.Write) { s.end(write, false) })
}

func (s *sender) tick() {
	overdue, _ := s.box.Tick(s.now)
	for _, c := range overdue {
		s.giveUp(c)
	}
	serving := s.where(func(m *machine) bool {
		p := m.process
		return p != nil && p.status.Confirmed && !p.status.Retired && p.status.Leader != "" && (!s.calm || p.status.Term >= s.held.term)
	})
	next := s.entry
	if serving == 0 {
		s.entry = nil
		s.box.Unroute()
		return
	} else if next == nil || !next.alive() || !serving.has(next.id) || !s.calm && s.chance(0.01) {
		next = s.machines[s.pick(serving)].process
	}
	if next != s.entry || next.status.Term != s.term {
		s.entry, s.term = next, next.status.Term
		s.box.Route(s.now, false, func(f *outbox.Flight) bool { at := f.Owner.(*flight).node; return !at.alive() || !serving.has(at.id) })
	}
	s.takeOff()
}

func (s *sender) takeOff() {
	for s.box.Due() <= s.now {
		for _, f := range s.box.TakeOff(s.now, outbox.Node{Time: s.entry.Date(), Settled: s.entry.state.Settled(), Follows: true}, nil) {
			s.send(f)
		}
	}
	if due := s.box.Due(); due != outbox.Never && due != s.wakeAt {
		s.wakeAt = due
		s.after(due-s.now, s.takeOff)
	}
}

// flight is one of the outbox at a node's desk.
type flight struct {
	intake.Batch
	sender *sender
	sent   *outbox.Flight
	node   *process
	id     protocol.RequestID
	over   bool
}

func (s *sender) send(sent *outbox.Flight) {
	var writes []entry.Write
	for _, write := range sent.Writes {
		writes = append(writes, s.writes[write.Index].Write)
	}
	var earlier protocol.RequestIDs
	for _, other := range sent.After {
		earlier = append(earlier, other.Owner.(*flight).id)
	}
	request := s.consortium.Request(s.member, sent.Expiry, writes...)
	if request.Extras = sent.Extras; request.IsGuard() {
		s.count("guards")
		request.Sign(s.consortium.Genesis.ID(), s.consortium.Member(s.member).Writer)
	}
	f := &flight{sender: s, sent: sent, node: s.entry, id: protocol.IDOf(&request.Signature, earlier)}
	f.Forward = intake.Forward{Line: s.member, Old: sent.Old, Writes: len(writes), Requests: [][]byte{request.Append(nil)}, Fences: true}
	if sent.Owner, f.Owner = f, f; earlier != nil {
		f.After = []protocol.RequestIDs{earlier}
	}
	s.logf("%s sends %v", s.member, f)
	if s.detain != nil && s.detain(f) {
		return
	}
	s.after(ms/4, func() {
		s.input(f.node, func(now replica.Now) {
			if f.node.desk.Accept(now.Elapsed, &f.Batch) {
				f.node.calls++
			} else {
				f.fail(true, outbox.Busy)
			}
		})
	})
	s.repeat(100*ms, func() bool {
		if !f.over && !f.node.alive() { // its connection is lost
			f.fail(false, outbox.Pause)
		}
		return !f.over
	})
}

func (f *flight) String() string {
	first := f.sender.writes[f.sent.Writes[0].Index]
	return fmt.Sprintf("%d from %s on %s through %s (old %v, following %v)", f.Writes, first.Ref, first.Document, f.node.name, f.Old, f.After != nil)
}

func (*flight) Gone() bool { return false }

func (f *flight) left(w *world) {
	f.sender.box.Cleared(w.now, f.sent, ms/2)
	f.sender.takeOff()
}

func (f *flight) answered(w *world, p *process) {
	switch f.Verdict.Fate {
	case intake.Judged:
	case intake.Busy:
		f.fail(true, outbox.Busy)
		return
	default:
		f.fail(f.Verdict.Fate != intake.Unknown, outbox.Pause)
		return
	}
	fates, setback := slices.Repeat([]outbox.Fate{{Step: outbox.Final}}, f.Writes), outbox.NoSetback
	for _, e := range f.Verdict.Exceptions {
		switch expired := f.Verdict.Time > f.sent.Expiry; {
		case e.Why == intake.Earlier:
		case e.Why == intake.Unreached || expired || e.Why == intake.NotNow && (f.MayBeSaved || e.Rule == protocol.RuleOtherFormat):
			w.count("writes sent again")
			fates[e.Write], setback = outbox.Fate{Step: outbox.Again, Harmless: !f.MayBeSaved, CutShort: e.Why == intake.Unreached && !f.MayBeSaved}, outbox.Pause
		case e.Why == intake.NotNow:
			fates[e.Write] = outbox.Fate{Step: outbox.Denied, Harmless: true}
		default:
			fail("denial-holds", "%s refuses a sound write: %s", p.name, e.Reason)
		}
	}
	if setback == outbox.NoSetback {
		w.count(fmt.Sprintf("requests settled, old %v, following %v", f.Old, f.After != nil))
	}
	f.settle(fates, setback)
}

func (f *flight) fail(harmless bool, setback outbox.Setback) {
	f.settle(slices.Repeat([]outbox.Fate{{Step: outbox.Again, Harmless: harmless}}, f.Writes), setback)
}

func (f *flight) settle(fates []outbox.Fate, setback outbox.Setback) {
	s := f.sender
	f.over = true
	s.logf("%s hears of %v: %v, setback %d", s.member, f, slices.Compact(slices.Clone(fates)), setback)
	s.box.Settle(s.now, f.sent, fates, setback)
	for i, fate := range fates {
		if fate.Step != outbox.Nothing {
			s.end(f.sent.Writes[i], fate.Step == outbox.Final)
		}
	}
	s.takeOff()
}

// end tells a write's caller, and checks what it is told.
func (s *sender) end(ended *outbox.Write, saved bool) {
	write := s.writes[ended.Index]
	_, mayBeSaved := ended.Recheck()
	if write.ended, write.saved, write.inDoubt = s.now, saved, write.inDoubt || mayBeSaved; !saved && !write.inDoubt {
		s.sawDenial("the outbox of "+s.member, string(write.Body()), toldNotNow)
	} else if saved && !s.isCertified(string(write.Body())) {
		fail("saved-is-saved", "%s is told that %s is saved, with %v certified", s.member, write.Ref, s.top)
	}
}

func (w *world) isCertified(body string) bool {
	r := w.top
	for r != nil && r.body != body {
		r = r.parent
	}
	return r != nil
}

// positions returns where each certified write is, by its body.
func (w *world) positions() map[string]uint64 {
	positions := map[string]uint64{}
	for r := w.top; r != nil; r = r.parent {
		positions[r.body] = r.size - 1
	}
	return positions
}

// checkOrder demands that no write has passed an earlier one on its key. One that had been given up need not be saved.
func (s *sender) checkOrder() {
	positions, last := s.positions(), map[string]uint64{}
	for _, write := range s.writes {
		position := positions[string(write.Body())]
		if position > 0 && position < last[write.Document] && !s.outranFences(position, last[write.Document]) {
			fail("in-order", "%s is at %d, and an earlier write on %s at %d", write.Ref, position, write.Document, last[write.Document])
		}
		last[write.Document] = max(last[write.Document], position)
	}
}
