package client

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// An instruction's id follows from its write, and the client takes part of a presentation or a certification from the
// bills as they are. So once a bill has changed, the same call makes another write. To find the instruction that the
// call has filed before, the client works out each write that it would have made earlier.

// checkEarlierPresentations answers for the instruction, if any, under which the call that makes e was filed before
// its bills changed. open has the bills whose versions the call has left out.
func (s actionSaver) checkEarlierPresentations(ctx context.Context, e trade.Event, open map[string]*trade.Bill) error {
	type change struct {
		bill int
		trade.Mark
	}
	var changes []change
	page := func(key []byte) ([]byte, error) {
		rows, err := s.ledger.Get(ctx, Read{}.settled(), key)
		if err != nil {
			return nil, err
		}
		return rows.Values[0], nil
	}
	for i, named := range e.Bills {
		bill, version := open[named.ID], uint64(0)
		if bill == nil {
			continue
		}
		// This passes over runs of notes, of which any insurer can add any number.
		err := bill.VisitChanges(0, math.MaxUint64, page, func(position uint64) error {
			version++
			changes = append(changes, change{i, trade.Mark{Position: position, Version: version}})
			return nil
		})
		if ResultOf(err) != 0 {
			return err
		} else if err != nil {
			return badRow(err)
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(b.Position, a.Position) })
	keys := [][]byte{s.filedKey(e)}
	e.Bills = slices.Clone(e.Bills)
	for _, undone := range changes {
		if undone.Version == 1 { // before its issue the call filed nothing
			break
		}
		e.Bills[undone.bill].Version = undone.Version - 1
		keys = append(keys, s.filedKey(e))
	}
	return s.checkEarlierFilings(ctx, keys)
}

// mayHaveOldFilings tells whether the member may have filed a write before version 5. The rules cannot tell such a call once
// its bill has changed, and would let one key save it. So the client must look even if the rules do not ask for an approval.
func (c *Client) mayHaveOldFilings(ctx context.Context) bool {
	if c.genesis.Roster().Has(governance.StrictControls) {
		return false
	}
	first, err := c.Scan(ctx, Read{}, trade.Key(trade.KindInstruction, c.profile.Name+"/"), nil, 1)
	return err != nil || len(first.Rows) > 0
}

// checkEarlierClaims is checkEarlierPresentations for a certification whose claim the client has filled in.
func (s actionSaver) checkEarlierClaims(ctx context.Context, e trade.Event) error {
	if e.Claim.Version == 0 {
		return nil
	}
	bill, err := s.ledger.Bill(ctx, Read{}, e.Document)
	if err != nil {
		return err
	}
	marks, err := s.timeline.changes(ctx, trade.BillKey(bill.ID), &bill.History)
	if err != nil {
		return err
	}
	marks = slices.DeleteFunc(marks, func(m trade.Mark) bool { return m.Version >= e.Claim.Version })
	events, err := s.timeline.events(ctx, trade.KindBill, bill.ID, marks, false)
	if err != nil && !isLost(err) {
		return err
	}
	present := s.filedKey(e)
	e.Claim = trade.Claim{}
	keys := [][]byte{s.filedKey(e)}
	var past trade.Bill
	for _, event := range events {
		if event.issues(bill.ID) {
			past = trade.Bill{ID: bill.ID}
		}
		if past.Follow(event.Member, event.Time, event.Write) == nil { // which fails from a lost event on
			e.Claim = past.Claim()
			keys = append(keys, s.filedKey(e))
		}
	}
	keys = append(keys, present)
	slices.Reverse(keys)
	return s.checkEarlierFilings(ctx, keys)
}

func (s actionSaver) filedKey(e trade.Event) []byte {
	return trade.Key(trade.KindInstruction, trade.InstructionID(s.profile.Name, e.FiledBody()))
}

// checkEarlierFilings takes the keys under which a call may have been filed, from the present one backward.
// It returns nil if the call may go on: the newest filing is the present one, or there is none.
func (s actionSaver) checkEarlierFilings(ctx context.Context, keys [][]byte) error {
	if len(keys) == 1 {
		return nil
	}
	for first := 0; first < len(keys); first += protocol.MaxKeys {
		rows, err := s.ledger.Get(ctx, Read{}, keys[first:min(first+protocol.MaxKeys, len(keys))]...)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(rows.Values, func(row []byte) bool { return row != nil })
		if i < 0 {
			continue
		} else if first+i == 0 {
			return nil
		}
		_, id, _ := trade.SplitKey(keys[first+i])
		in, err := decodeInstruction(id, rows.Values[i])
		if err != nil || in.State == trade.InstructionApproved { // An approval has used the reference, and the rules answer for that.
			return badRow(err)
		}
		in.Position = rows.Position
		return in.outdated()
	}
	return nil
}

// outdated is notApproved for an instruction whose bills have changed.
func (in *Instruction) outdated() *Error {
	e := in.notApproved()
	e.Reason = "this call was filed before a bill changed, so it cannot be approved; to ask again, use a new reference: " + in.Summary()
	return e
}

// checkEarlierForwardings is checkEarlierPresentations for a reimbursement or a keep, whose bills move at most twice.
func (s actionSaver) checkEarlierForwardings(ctx context.Context, e trade.Event, d *trade.Drawing) error {
	keys := [][]byte{s.filedKey(e)}
	if e.Bills = nil; e.WithoutBills {
		return nil
	}
	keys = append(keys, s.filedKey(e))
	e.Bills = slices.Clone(d.Bills)
	for range 2 {
		for i := range e.Bills {
			e.Bills[i].Version++
		}
		keys = append(keys, s.filedKey(e))
	}
	return s.checkEarlierFilings(ctx, keys)
}
