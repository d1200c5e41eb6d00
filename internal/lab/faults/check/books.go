package check

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// books are the bills, credits and records of a run, kept by the tables of docs/trade.md. They know
// each version of the rules, but only the events that the suite's clients send, and no customers.
type books struct {
	bills     map[record.Fingerprint]bill
	records   map[record.Fingerprint]uint64 // their versions
	credits   map[string]*credit
	versions  map[record.Fingerprint][]version // of each row that a client read
	denials   map[uint64][]record.Denial       // by size
	feeds     map[string][]uint64              // the positions in the feed of each member, without its predecessors'
	version1  bool                             // whether it judges the next event
	apply     int                              // the version that does
	paidUnder map[string][]*credit             // by bill
	holdings  *holdings                        // nil unless lists were read
}

type bill struct {
	holder  string
	version uint64
	locked  bool
	state   billState
	giver   string // to which it may be returned
}

type billState byte

const (
	active billState = iota
	surrendered
	replaced
)

func (b bill) is(holder string, version uint64, locked bool) bool {
	return b.holder == holder && b.version == version && b.locked == locked && b.state == active
}

type credit struct {
	trade.CreditParties
	issuer, state string
	version       uint64
	cap, drawn    trade.Share
	expiry        entry.Time
	confirmer     string
	pending       *trade.Event    // an amendment or a cancellation
	accepted      map[string]bool // by whom
	drawings      map[string]*drawing
}

type drawing struct {
	trade.Event
	state, presenter, payer    string
	late                       bool
	awaitsSettling             bool // it was honoured under version 1, which counts it as open until then
	honouredAt                 entry.Time
	forwarded                  bool // its bills wait for the issuer
	disputed, reimbursed, kept bool
	refused                    map[string]bool // by whom
}

func openBooks(r *record.Record) *books {
	b := &books{
		bills: map[record.Fingerprint]bill{}, records: map[record.Fingerprint]uint64{}, credits: map[string]*credit{},
		versions: map[record.Fingerprint][]version{}, denials: map[uint64][]record.Denial{}, feeds: map[string][]uint64{},
		paidUnder: map[string][]*credit{},
	}
	for _, read := range r.Reads {
		if read.Replayed {
			b.versions[read.Key] = nil
		}
	}
	for _, denial := range r.Denials {
		b.denials[denial.Size] = append(b.denials[denial.Size], denial)
	}
	if len(r.Lists) > 0 {
		b.holdings = &holdings{of: map[string][]*tenure{}, present: map[string]*tenure{}, older: map[string]bool{}}
	}
	return b
}

// readTrade enters a saved write in the books and the feeds.
func (c *run) readTrade(position uint64, header entry.Header, write entry.Write) error {
	b := c.books
	if b == nil {
		return nil
	}
	if position < c.record.Before {
		if b.holdings != nil && write.Op == trade.OpIssueBill {
			b.holdings.older[write.Document] = true
		} else if b.holdings != nil && write.Op == trade.OpReplace {
			event, _ := trade.ParseEvent(write) // it was saved
			for _, issued := range event.Issued {
				b.holdings.older[issued.ID] = true
			}
		}
		return nil
	}
	if write.Op >= entry.FirstGovernanceOp {
		b.feed(position, header.Member, trade.Event{})
		return nil
	}
	event, err := trade.ParseEvent(write)
	if err != nil {
		return err
	}
	b.apply, b.version1 = c.history.assembly.apply, c.history.assembly.apply == 1
	if effect := b.judge(header, event); effect != nil {
		effect()
		b.publish(position, event)
	} else {
		c.broke(TradeRules, "the rules forbid position %d, by %s: %s", position, header.Member, trade.Describe(write))
	}
	if trade.KindOf(event.Op) == trade.KindCredit {
		c.CreditEvents++
	}
	b.feed(position, header.Member, event)
	return nil
}

// checkDenials judges again each event that was denied as of this size. Judged at time 0, no credit
// has expired, so the leader's clock is never held against it.
func (c *run) checkDenials(size uint64) {
	if c.books == nil {
		return
	}
	c.books.apply, c.books.version1 = c.history.assembly.apply, c.history.assembly.apply == 1
	for _, denial := range c.books.denials[size] {
		if c.Denials++; denial.Undecided && c.clocksWereWrong(denial.Call) {
			continue
		}
		write, _ := entry.ParseWrite(denial.Body) // the driver made it
		event, _ := trade.ParseEvent(write)
		if c.books.judge(entry.Header{Member: denial.Member}, event) != nil {
			c.broke(TradeRules, "the rules allow %s at size %d: %s; but it was told: %s", denial.Member, size, trade.Describe(write), denial.Reason)
		}
	}
}

// clocksWereWrong tells whether a call could have met half of the voters with wrong clocks. Nodes hear of a setting within the bound.
func (c *run) clocksWereWrong(call record.Instant) bool {
	return slices.ContainsFunc(c.record.Faults, func(f record.Fault) bool {
		return f.Kind == record.WrongStart && f.From.Sub(call) < Bound && call.Sub(f.To) < Bound
	})
}

// judge returns the effect of an event, or nil if the rules forbid it now.
func (b *books) judge(by entry.Header, e trade.Event) (effect func()) {
	key := record.FingerprintOf(e.Document)
	switch held, c := b.bills[key], b.credits[e.Document]; {
	case e.Op == trade.OpPutRecord:
		return when(e.Ref != "" || e.Version == b.records[key], func() { b.records[key]++ })
	case e.Op == trade.OpIssueBill:
		return when(held.version == 0 && e.Version == 0, func() { b.bills[key] = bill{holder: e.Holder.Member, version: 1} })
	case trade.KindOf(e.Op) == trade.KindBill:
		return b.judgeBill(by.Member, e)
	case e.Op == trade.OpIssueCredit:
		return when(c == nil && (by.Time <= e.Expiry || b.version1), func() {
			b.credits[e.Document] = &credit{
				CreditParties: e.CreditParties, issuer: by.Member, state: "open", version: 1, cap: e.Cap, expiry: e.Expiry,
				drawings: map[string]*drawing{},
			}
		})
	case c == nil || c.state != "open" && !slices.Contains([]entry.Op{trade.OpSettle, trade.OpDispute, trade.OpReimburse, trade.OpKeep}, e.Op):
		return nil
	case e.Ref != "":
		return b.judgeDrawing(c, by, e)
	default:
		change := c.judgeTerms(by, e, b.version1)
		return when(change != nil && e.Version == c.version, func() { change(); c.version++ })
	}
}

func when(allowed bool, effect func()) func() {
	if !allowed {
		return nil
	}
	return effect
}

func (c *credit) judgeTerms(by entry.Header, e trade.Event, version1 bool) (effect func()) {
	asked := c.pending != nil && (by.Member == c.Beneficiary.Member || by.Member == c.confirmer)
	answers := asked && !c.accepted[by.Member]
	switch e.Op {
	case trade.OpConfirm:
		return when(by.Member == c.Confirming && c.confirmer == "", func() { c.confirmer = by.Member })
	case trade.OpAmend, trade.OpCancel:
		return when(by.Member == c.issuer && c.pending == nil && (e.Op == trade.OpCancel || e.Cap >= c.drawn), func() {
			c.pending, c.accepted = &e, map[string]bool{"": true} // nobody stands in for a missing confirmer
		})
	case trade.OpRejectAmendment:
		return when(answers || asked && version1, func() { c.pending = nil })
	case trade.OpAcceptAmendment:
		if !answers {
			return nil
		}
		return c.judgeAcceptance(by.Member)
	case trade.OpClose:
		expired := by.Time > c.expiry && (version1 || c.pending == nil || by.Time > c.pending.Expiry)
		return when(by.Member == c.issuer && expired && c.openDrawings() == 0, func() { c.state, c.pending = "closed", nil })
	}
	return nil
}

func (c *credit) judgeAcceptance(member string) (effect func()) {
	other := c.confirmer
	if member == other {
		other = c.Beneficiary.Member
	}
	switch {
	case c.pending.Op == trade.OpAmend && c.pending.Cap < c.drawn: // honours under the old terms have overtaken it
		return nil
	case !c.accepted[other]:
		return func() { c.accepted[member] = true }
	case c.pending.Op == trade.OpCancel:
		return when(c.openDrawings() == 0, func() { c.state, c.pending = "cancelled", nil })
	default:
		return func() { c.cap, c.expiry, c.pending = c.pending.Cap, c.pending.Expiry, nil }
	}
}

func (b *books) judgeDrawing(c *credit, by entry.Header, e trade.Event) (effect func()) {
	d, bank := c.drawings[e.Drawing], by.Member == c.issuer || by.Member == c.Nominated
	if e.Op == trade.OpPresent {
		presenter := by.Member == c.Beneficiary.Member || by.Member == c.Nominated
		paid := slices.ContainsFunc(e.Bills, func(named trade.BillVersion) bool { return slices.Contains(b.paidUnder[named.ID], c) })
		return when(d == nil && presenter && !paid && b.hold(by.Member, e.Bills, false), func() {
			c.drawings[e.Drawing] = &drawing{Event: e, state: "presented", presenter: by.Member, late: by.Time > c.expiry, refused: map[string]bool{}}
			b.move(e.Bills, by.Member, true)
		})
	}
	if d == nil {
		return nil
	}
	live := d.live() && d.has(e.Bills) && b.hold(d.presenter, e.Bills, true)
	switch e.Op {
	case trade.OpHonour:
		may := by.Member == c.issuer || bank && b.version1 || bank && !d.late && (by.Member == c.confirmer || !d.refused[c.issuer])
		forwards := b.version6() && by.Member != c.issuer && len(e.Bills) > 0
		inForm := len(e.Payees) > 0 && b.version6() || len(e.Payees) == 0 && !forwards
		return when(live && may && inForm && by.Member != d.presenter && c.drawn+d.Share <= c.cap, func() {
			d.state, d.payer, c.drawn, d.awaitsSettling = "honoured", by.Member, c.drawn+d.Share, b.version1
			d.forwarded, d.honouredAt = forwards, by.Time
			b.move(e.Bills, by.Member, forwards)
			for _, named := range e.Bills {
				b.paidUnder[named.ID] = append(b.paidUnder[named.ID], c)
			}
		})
	case trade.OpWithdraw:
		returns := !b.version1 && by.Member == c.issuer && d.refused[c.issuer] && (d.late || c.confirmer == "" || d.refused[c.confirmer])
		return when(live && (by.Member == d.presenter || returns), func() { d.state = "withdrawn"; b.move(e.Bills, d.presenter, false) })
	case trade.OpRefuse:
		return when(bank && d.live() && !d.refused[by.Member] && (!b.version1 || d.state == "presented"), func() { d.state, d.refused[by.Member] = "refused", true })
	case trade.OpSettle:
		return when(d.state == "honoured" && by.Member == d.payer, func() { d.state, d.awaitsSettling = "settled", false })
	}
	return b.judgeAfterHonour(c, d, by, e)
}

func (d *drawing) has(bills []trade.BillVersion) bool {
	return slices.EqualFunc(d.Bills, bills, func(a, b trade.BillVersion) bool { return a.ID == b.ID })
}

func (d *drawing) live() bool { return d.state == "presented" || d.state == "refused" }

func (c *credit) openDrawings() (count uint64) {
	for _, d := range c.drawings {
		if d.live() || d.awaitsSettling {
			count++
		}
	}
	return count
}

// hold tells whether a member holds all of some bills, at those versions.
func (b *books) hold(member string, bills []trade.BillVersion, locked bool) bool {
	return !slices.ContainsFunc(bills, func(named trade.BillVersion) bool {
		return !b.bills[record.FingerprintOf(named.ID)].is(member, named.Version, locked)
	})
}

func (b *books) move(bills []trade.BillVersion, holder string, locked bool) {
	for _, named := range bills {
		b.bills[record.FingerprintOf(named.ID)] = bill{holder: holder, version: named.Version + 1, locked: locked}
	}
}

// publish notes what reads must show, from an event's position on, of the rows that it touched.
func (b *books) publish(position uint64, e trade.Event) {
	show := func(key, value record.Fingerprint) {
		if all, read := b.versions[key]; read {
			b.versions[key] = append(all, version{position, value})
		}
	}
	touched := oldBills(e)
	for _, issued := range e.Issued {
		touched = append(touched, trade.BillVersion{ID: issued.ID})
	}
	for _, named := range touched {
		key := record.FingerprintOf(named.ID)
		if held, ok := b.bills[key]; ok {
			show(key, record.BillState(held.holder, held.version, held.locked))
			if b.holdings != nil {
				b.holdings.note(position, named.ID, held)
			}
		}
	}
	if c := b.credits[e.Document]; c != nil {
		show(record.FingerprintOf(e.Document), record.CreditState(c.state, c.version, uint64(c.cap), uint64(c.drawn), c.openDrawings(), c.pending != nil))
		if d := c.drawings[e.Drawing]; d != nil {
			show(record.DrawingKey(e.Document, e.Drawing), record.DrawingState(d.state, d.payer, uint64(d.Share), d.late))
		}
	}
}
