package state

import (
	"math"
	"slices"
	"strings"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Version 1 of apply kept no record of payments in a bill's row, and no later rule can find one. So on a ledger that
// began under it, the leader reads a bill's entries of that time before it lets the bill be presented or paid for.
const (
	// maxRecalled bounds the rows and entries that are read for one request, before its turn.
	maxRecalled = 20_000
	// maxRecalledInOrder bounds those that are left for its turn: the events that have come since, which are in memory.
	maxRecalledInOrder = 2_000
)

// Entries is a ledger's entries.
type Entries interface {
	Entry(position uint64) ([]byte, error)
}

// recalled is what a bill's entries below a position show.
type recalled struct {
	end     uint64
	credits []string // under which it was paid for
	err     error    // a denial, if they could not all be read
}

// recollection is what has been found out for one request.
type recollection struct {
	bills map[string]recalled
	read  int // rows and entries, in this request's turn or before it
}

// Recaller reads ahead what BuildFor would otherwise read in order. It is safe for concurrent use.
type Recaller struct {
	Machine *Machine
	Entries Entries

	mu       sync.Mutex
	raisedBy uint64 // version 1 had ended by this position; 0 until that is known
}

func (m *Machine) beganUnderVersion1() bool { return m.genesis.Roster().ApplyVersion == 1 }

// Recall finds the payments of version 1 for the bills that prepared requests present or pay for.
func (c *Recaller) Recall(requests []*Request) {
	if !c.Machine.beganUnderVersion1() {
		return
	}
	view := c.Machine.View()
	defer view.Release()
	for _, r := range requests {
		if !r.signed.checked || !r.signed.check.OK {
			continue
		}
		for i := range r.signed.writes {
			if w := &r.signed.writes[i]; w.Op == trade.OpPresent || w.Op == trade.OpHonour {
				c.recall(view, &r.recollection, w.Write)
			}
		}
		r.recollection.read = 0
	}
}

func (c *Recaller) recall(view View, into *recollection, w entry.Write) {
	event, _ := trade.ParseEvent(w)
	for _, named := range event.Bills {
		if _, done := into.bills[named.ID]; done {
			continue
		}
		found := recalled{end: math.MaxUint64}
		if view.Roster().ApplyVersion == 1 {
			found.end = view.Size()
		}
		row, err := view.Get(trade.BillKey(named.ID))
		if err != nil {
			continue
		}
		if b, err := trade.DecodeBill(named.ID, row); err == nil {
			reader := paymentReader{view.Roster(), view.Get, writesIn(c.Entries), &into.read, maxRecalled}
			found.credits, found.err = reader.paidUnder(&b, 0, c.endOfVersion1(view))
		}
		if into.bills == nil {
			into.bills = map[string]recalled{}
		}
		into.bills[named.ID] = found
	}
}

// endOfVersion1 returns a size below which a view has all its entries of version 1. That keeps a leader that lacks some
// history from holding up the bills of later times.
func (c *Recaller) endOfVersion1(view View) uint64 {
	if view.Roster().ApplyVersion == 1 {
		return view.Size()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.raisedBy == 0 {
		c.raisedBy = firstRise(view)
	}
	return c.raisedBy
}

// firstRise returns the position at which a rise of version was first on record as in force, or failing that the view's size.
func firstRise(view View) uint64 {
	first := view.Size()
	for after := []byte(nil); ; {
		rows, err := view.Scan(governance.ProposalPrefix, after, 64)
		if err != nil || len(rows) == 0 {
			return first
		}
		for _, row := range rows {
			p, err := governance.DecodeProposal(row.Value)
			if err == nil && p.Action.Code.ApplyVersion != 0 && (p.State == governance.Applied || p.State == governance.Passed) {
				first = min(first, p.StateAt)
			}
		}
		after = rows[len(rows)-1].Key
	}
}

// checkVersion1Faults is trade.CheckVersion1Faults for a write of a request that is being built.
func (m *Machine) checkVersion1Faults(entries Entries, r *Request, w *write) error {
	defer m.txn.discard()
	writeAt := func(position uint64) (entry.Write, error) {
		for i := range r.outcomes { // the request's own entries are not in the ledger yet
			if &r.signed.writes[i] == w {
				break
			}
			if r.outcomes[i].IsNew() && r.outcomes[i].Position == position {
				return r.signed.writes[i].Write, nil
			}
		}
		return writesIn(entries)(position)
	}
	get := func(key []byte) ([]byte, error) { return m.txn.Get(key), nil }
	reader := paymentReader{m.tip.roster, get, writeAt, &r.recollection.read, maxRecalledInOrder}
	return trade.CheckVersion1Faults(&m.txn, rules.Context{Member: r.Member}, m.tip.roster, w.Write, func(b *trade.Bill) ([]string, error) {
		known := r.recollection.bills[b.ID]
		if known.err != nil || known.end == math.MaxUint64 {
			return known.credits, known.err
		}
		since, err := reader.paidUnder(b, known.end, m.tip.size)
		return slices.Concat(known.credits, since), err
	})
}

func writesIn(entries Entries) func(position uint64) (entry.Write, error) {
	return func(position uint64) (entry.Write, error) {
		e, err := entries.Entry(position)
		if err == nil {
			_, e, err = entry.ParseHeader(e)
		}
		if err != nil {
			return entry.Write{}, err
		}
		return entry.ParseWrite(e)
	}
}

type paymentReader struct {
	roster  *governance.Roster
	get     func(key []byte) ([]byte, error)
	writeAt func(position uint64) (entry.Write, error)
	read    *int
	limit   int
}

// paidUnder returns the credits of a bill's honours from one position up to another, or a denial.
func (p paymentReader) paidUnder(b *trade.Bill, first, end uint64) (credits []string, err error) {
	spend := func() error {
		if *p.read++; *p.read > p.limit {
			return rules.NotNow("busy", "the bills of this request have more than %d events to look through", p.limit)
		}
		return nil
	}
	get := func(key []byte) ([]byte, error) {
		if err := spend(); err != nil {
			return nil, err
		}
		return p.get(key)
	}
	err = b.VisitChanges(first, end, get, func(position uint64) error {
		if err := spend(); err != nil {
			return err
		}
		w, err := p.writeAt(position)
		if err != nil && (governance.Span{First: position, End: position + 1}).Within(p.roster.Lost) {
			return nil // the members have voted that nothing waits for it
		}
		if err == nil && w.Op == trade.OpHonour {
			credits = append(credits, strings.Clone(w.Document))
		}
		return err
	})
	if err != nil {
		return nil, rules.NotNow("busy", "the leader cannot tell now whether bill %s was paid for under version 1 of apply: %v", b.ID, err)
	}
	return credits, nil
}
