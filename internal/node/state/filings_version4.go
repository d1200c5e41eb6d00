package state

import (
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A filing from before version 5 left no row at its trade.CallKey, so the rules cannot know its call once a bill has changed.
// The leader objects in their place. It learns those keys from the filings that it has applied since it was opened, and from
// one reading of a member's instructions for the rest.

// instructionsPerStep is how many instructions are read between two looks at the turn.
const instructionsPerStep = 256

// oldFilings is what a machine knows of one member's filings that have no such row.
type oldFilings struct {
	calls map[string]bool // it may have one whose filing was truncated, which then needs an approval too
	after []byte          // the key of the last instruction that was read
	whole bool
}

func (m *Machine) oldFilingsOf(member string) *oldFilings {
	if m.oldFilings == nil {
		m.oldFilings = map[string]*oldFilings{}
	}
	f := m.oldFilings[member]
	if f == nil {
		f = &oldFilings{calls: map[string]bool{}}
		m.oldFilings[strings.Clone(member)] = f
	}
	return f
}

// noteOldFiling is for each write that is applied, on followers too, since any may come to lead.
func (m *Machine) noteOldFiling(member string, w *entry.Write) {
	if w.Op != trade.OpFileInstruction || m.tip.roster.Has(governance.StrictControls) {
		return
	}
	if key := trade.CallKey(member, w); key != nil {
		m.oldFilingsOf(member).calls[string(key)] = true
	}
}

// checkOldFilings objects to a presentation or certification by one key whose call was filed before version 5.
func (m *Machine) checkOldFilings(turn *Turn, member string, w *entry.Write) error {
	if w.Op != trade.OpPresent && w.Op != trade.OpCertify || m.genesis.Roster().Has(governance.StrictControls) {
		return nil
	}
	if e, err := trade.ParseEvent(*w); err != nil || e.Approval != nil {
		return nil //nolint:nilerr // the rules answer for both
	}
	f, view := m.oldFilingsOf(member), m.View()
	defer view.Release()
	for !f.whole {
		if err := f.readOn(view, member); err != nil {
			return rules.NotNow("busy", "the leader cannot tell now whether this write was filed before version 5 of apply: %v", err)
		}
		if turn.step(0); !f.whole && turn.isOver() {
			return CutShort
		}
	}
	if f.calls[string(trade.CallKey(member, w))] {
		return trade.FiledBeforeABillChanged()
	}
	return nil
}

// readOn reads the next instructions. No instruction's row is ever deleted, so each step may have another view.
func (f *oldFilings) readOn(view View, member string) error {
	rows, err := view.Scan(trade.Key(trade.KindInstruction, member+"/"), f.after, instructionsPerStep)
	if err != nil {
		return err
	}
	for _, row := range rows {
		in, err := trade.DecodeInstruction("", row.Value)
		if err != nil {
			return err
		}
		if f.after = row.Key; in.State == trade.InstructionApproved { // its reference is used, and the rules answer for that
			continue
		}
		filed, err := in.Event()
		if err != nil {
			continue // such a write cannot be saved either
		}
		w := filed.Write()
		if key := trade.CallKey(member, &w); key != nil {
			f.calls[string(key)] = true
		}
	}
	f.whole = len(rows) < instructionsPerStep
	return nil
}
