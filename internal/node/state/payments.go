package state

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Version 1 of apply kept no record of payments in a bill's row, and no later rule can find one. So on a ledger that
// began under it, the leader reads a bill's entries of that time before it lets the bill be presented or paid for.

// Entries is a ledger's entries.
type Entries interface {
	Entry(position uint64) ([]byte, error)
}

// recalled is what a bill's entries below a position show.
type recalled struct {
	end     uint64
	credits []string // under which it was paid for
	lock    lock     // after the last of those entries
	err     error    // a denial, if they could not all be read
}

// lock is what a bill's entries show of a drawing that holds it. Only then can its next change be a payment.
type lock struct {
	issued          bool
	credit, drawing string
	unknown         bool // its last change is lost, and may have been a presentation
}

// Recaller reads ahead what BuildFor would otherwise read in order. It remembers how far it has got with each bill, so a
// long past is read over several turns. It is safe for concurrent use.
type Recaller struct {
	Machine *Machine
	Entries Entries

	memory recollection
}

func (m *Machine) beganUnderVersion1() bool { return !m.genesis.Roster().Has(governance.StrictTrade) }

// Recall finds the payments of version 1 for the bills that prepared requests present or pay for. It takes a turn of
// its own by a clock, and returns the work of that. A write that it has not reached will be cut short.
func (c *Recaller) Recall(requests []*Request, clock func() time.Duration) time.Duration {
	if !c.Machine.beganUnderVersion1() {
		return 0
	}
	view, turn := c.Machine.View(), BeginTurn(clock)
	defer view.Release()
	for _, r := range requests {
		if !r.signed.checked || !r.signed.check.OK {
			continue
		}
		for i := range r.signed.writes {
			if w := &r.signed.writes[i]; w.Op == trade.OpPresent || w.Op == trade.OpHonour || w.Op == trade.OpReplace {
				w.unrecalled = turn.isOver() || !c.recall(view, &turn, r, w.Write)
			}
		}
	}
	return turn.Work()
}

// recall tells whether the turn was long enough for all the bills of a write.
func (c *Recaller) recall(view View, turn *Turn, r *Request, w entry.Write) bool {
	defer turn.step(0)
	event, _ := trade.ParseEvent(w)
	reader, end := paymentReader{view.Roster(), view.Get, writesIn(c.Entries), turn}, c.Machine.endOfVersion(view, 1)
	for _, named := range slices.Concat(event.Bills, event.Replaced()[:min(1, len(event.Issued))]) {
		found := c.memory.get(named.ID)
		if found.end < end {
			if turn.step(0); turn.isOver() {
				return false
			}
			row, err := view.Get(trade.BillKey(named.ID))
			b, malformed := trade.DecodeBill(named.ID, row)
			if err != nil || malformed != nil { // as if it does not exist yet: all of its past is read in order
				continue
			}
			found = reader.readOn(&b, found, end)
			if c.memory.put(named.ID, found); errors.Is(found.err, CutShort) {
				return false
			}
		}
		if view.Roster().Has(governance.StrictTrade) {
			found.end = math.MaxUint64
		}
		if r.recalled == nil {
			r.recalled = map[string]recalled{}
		}
		r.recalled[named.ID] = found
	}
	return true
}

// checkVersion1Faults is trade.CheckVersion1Faults for a write of a request that is being built.
func (m *Machine) checkVersion1Faults(entries Entries, turn *Turn, r *Request, w *write) error {
	defer m.txn.discard()
	writeAt := func(position uint64) (entry.Write, error) {
		for i := range m.outcomes { // the request's own entries are not in the ledger yet
			if &r.signed.writes[i] == w {
				break
			}
			if m.outcomes[i].IsNew() && m.outcomes[i].Position == position {
				return r.signed.writes[i].Write, nil
			}
		}
		return writesIn(entries)(position)
	}
	get := func(key []byte) ([]byte, error) { return m.txn.Get(key), nil }
	reader := paymentReader{m.tip.roster, get, writeAt, turn}
	return trade.CheckVersion1Faults(&m.txn, rules.Context{Member: r.Member}, m.tip.roster, w.Write, func(b *trade.Bill) ([]string, error) {
		known := r.recalled[b.ID]
		if known.err == nil && known.end != math.MaxUint64 {
			known = reader.readOn(b, known, m.tip.size)
		}
		if len(known.credits) >= trade.MaxPayments {
			return nil, rules.NotNow(trade.RuleVersion1Fault, "bill %s has been paid for %d times, which is the limit", b.ID, trade.MaxPayments)
		}
		return known.credits, known.err
	}, func(position uint64) (string, entry.Write, error) {
		turn.step(0)
		return readWrite(entries, position)
	})
}

func readWrite(entries Entries, position uint64) (member string, w entry.Write, err error) {
	stored, err := entries.Entry(position)
	if err != nil {
		return "", w, err
	}
	header, body, err := entry.ParseHeader(stored)
	if err == nil {
		w, err = entry.ParseWrite(body)
	}
	return header.Member, w, err
}

func writesIn(entries Entries) func(position uint64) (entry.Write, error) {
	return func(position uint64) (entry.Write, error) {
		_, w, err := readWrite(entries, position)
		return w, err
	}
}

type paymentReader struct {
	roster  *governance.Roster
	get     func(key []byte) ([]byte, error)
	writeAt func(position uint64) (entry.Write, error)
	turn    *Turn
}

// readOn adds to what is known of a bill its honours up to a position. It reads at least one entry, and then no more than
// its turn allows.
func (p paymentReader) readOn(b *trade.Bill, known recalled, end uint64) recalled {
	err := b.VisitChanges(known.end, end, p.get, func(position uint64) error {
		if len(known.credits) >= trade.MaxPayments {
			return errors.New("it has had all the payments that a bill may have")
		}
		w, err := p.writeAt(position)
		switch {
		case err == nil:
			known.follow(w)
		case (governance.Span{First: position, End: position + 1}).Within(p.roster.Lost):
			err = p.followLost(&known)
		}
		if err != nil {
			return err
		}
		known.end = position + 1
		if p.turn.step(0); p.turn.isOver() {
			return CutShort
		}
		return nil
	})
	switch {
	case err == nil:
		known.end = max(known.end, end)
	case errors.Is(err, CutShort):
		known.err = CutShort
	case errors.Is(err, errLostPayment):
		known.err = rules.NotNow(trade.RuleVersion1Fault, "bill %s may have been paid for under version 1 of apply: the entries that would show it are lost, "+
			"so it backs no drawing unless they are found", b.ID)
	default:
		known.err = rules.NotNow("busy", "the leader cannot tell now whether bill %s was paid for under version 1 of apply: %v", b.ID, err)
	}
	return known
}

func (r *recalled) follow(w entry.Write) {
	r.lock = lock{issued: true}
	switch w.Op {
	case trade.OpPresent:
		event, _ := trade.ParseEvent(w) // it was saved
		r.lock.credit, r.lock.drawing = strings.Clone(w.Document), strings.Clone(event.Drawing)
	case trade.OpHonour:
		r.credits = append(slices.Clip(r.credits), strings.Clone(w.Document))
	}
}

var errLostPayment = errors.New("a lost entry may have been a payment")

// followLost takes a change whose loss the members have accepted. If it ended a drawing that is known, that drawing's
// row says how. If the change before is lost too, nothing leads to a drawing, and the two may hide a payment.
func (p paymentReader) followLost(known *recalled) error {
	was := known.lock
	if was.unknown {
		return errLostPayment
	}
	if was.credit != "" {
		row, err := p.get(trade.DrawingKey(was.credit, was.drawing))
		if err != nil {
			return err
		}
		d, err := trade.DecodeDrawing(was.credit, was.drawing, row)
		if err != nil {
			return err
		}
		if d.Payer != "" {
			known.credits = append(slices.Clip(known.credits), was.credit)
		}
	}
	known.lock = lock{issued: true, unknown: was.issued && was.credit == ""}
	return nil
}
