package client

import (
	"cmp"
	"context"

	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// checkInheritedRef refuses an event in a leaver's name that repeats one which the leaver, or an earlier successor, has saved.
// The rules would save it again, since they look a reference up under its signer. Those members can write no more in
// that name, so what is read here stays true.
func (s actionSaver) checkInheritedRef(ctx context.Context, e *trade.Event) error {
	roster, err := s.ledger.Roster(ctx, Read{})
	if err != nil {
		return err
	}
	own, _ := roster.Member(s.profile.Name)
	if roster.Actor(e.For) != own.Name || own.Left { // a member that has left may read only its own references
		return nil
	}
	keys := [][]byte{rules.AppendReferenceKey(nil, own.Name, e.Ref)}
	for _, m := range roster.Members {
		if m.Class == own.Class && m.Name != own.Name {
			keys = append(keys, rules.AppendReferenceKey(nil, m.Name, e.Ref))
		}
	}
	rows, err := s.ledger.Get(ctx, Read{}, keys...)
	if err != nil || rows.Values[0] != nil { // the rules answer for this member's own reference
		return err
	}
	for _, row := range rows.Values {
		if row == nil {
			continue
		}
		first, err := s.ledger.referredTo(ctx, row)
		if err != nil {
			return err
		}
		if was := first.Details; was.Op == e.Op && was.Document == e.Document && cmp.Or(was.For, first.Member) == e.For {
			repeat := errorf(Refused, trade.RuleConflict, "a write under reference %q is saved already in this name: at position %d, %s wrote to %s",
				e.Ref, first.Position, first.Member, first.Description)
			repeat.Position = rows.Position
			return repeat
		}
	}
	return nil
}
