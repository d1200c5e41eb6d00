package trade

import (
	"cmp"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// followed are the features under which a saved write is followed. Its receipt does not say which version saved it, so these must allow
// all that any version has. StrictTrade is left out, since it only forbids, and no version changes a Claim in another way.
var followed = map[governance.Feature]bool{governance.Returns: true}

// Follow changes a bill as a saved write has, for a reader that has the bill's receipts and no state. It begins with the zero Bill
// and an issue, or with only its ID and the replacement that issued it, and then takes each event that used up a version, in order. It keeps the ID, and all that is in a Claim.
//
// It runs the rules that change a bill. It leaves out those that need the roster or a credit, which the nodes have applied.
func (b *Bill) Follow(member string, at entry.Time, w entry.Write) (err error) {
	s := step{sketcher: new(rules.Sketcher), write: &w, saved: true}
	e := &s.event
	if err := e.parse(&w); err != nil {
		return err
	}
	s.Member = cmp.Or(e.For, member)
	s.sketcher.Begin(at, rules.Doubt{})
	if e.Op == OpIssueBill && b.Version == 0 {
		b.ID = e.Document
	}
	_, issues := e.IssueOf(b.ID)
	if issues != (b.Version == 0) {
		return fmt.Errorf("a document's history has one issue, which comes first, and this is to %s", e.describe())
	}
	version, changes := e.buildsOn(b.ID)
	switch {
	case !changes:
		return fmt.Errorf("it is to %s, which does not change bill %s", e.describe(), b.ID)
	case version != b.Version && !issues:
		return fmt.Errorf("it builds on version %d of bill %s, and the events before it lead to version %d", version, b.ID, b.Version)
	}
	err = s.changeBill(b)
	b.Version = version + 1
	return err
}

// buildsOn returns the version of a bill that the event uses up, if it does.
func (e *Event) buildsOn(id string) (version uint64, does bool) {
	for _, named := range e.Bills {
		if named.ID == id {
			return named.Version, true
		}
	}
	if _, issues := e.IssueOf(id); issues && e.Op == OpReplace {
		return 0, true
	}
	return e.Version, KindOf(e.Op) == KindBill && e.Document == id && e.Ref == ""
}
