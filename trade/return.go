package trade

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Restored is the holder and the title that a return gives back. The zero Restored undoes an issue, and makes the bill void.
type Restored struct {
	Holder   Party `json:"holder"`
	Endorsee Party `json:"endorsee,omitzero"`
	Named    bool  `json:"named,omitempty"`
}

// append leaves out an endorsee that the bill still has, since every transfer pays for these bytes.
func (t *Restored) append(row []byte, endorsee Party) []byte {
	if row = t.Holder.append(row); t.Holder.IsZero() {
		return row
	}
	if row = append(row, packFlags(t.Named, t.Endorsee != endorsee)); t.Endorsee != endorsee {
		row = t.Endorsee.append(row)
	}
	return row
}

func readRestored(r *entry.Reader, endorsee Party) (t Restored) {
	if t.Holder = readParty(r); t.Holder.IsZero() {
		return t
	}
	var differs bool
	unpackFlags(r, &t.Named, &differs)
	if t.Endorsee = endorsee; differs {
		t.Endorsee = readParty(r)
	}
	return t
}

// allowReturn lets the next holder undo the event under way, until the bill's next version. b is as that event leaves it.
// A return is signed by the holder alone, so it must not end another member's title.
func (s *step) allowReturn(b *Bill, to Restored) {
	if s.has(governance.Returns) && (b.Endorsee.IsZero() || b.Endorsee.Member == b.Holder.Member || b.Endorsee == to.Endorsee) {
		b.Returnable, b.ReturnTo = true, to
	}
}

func (s *step) handBack(b *Bill) error {
	to := b.ReturnTo
	switch {
	case !b.Returnable:
		return b.refuse(RuleNotReturnable, "a bill is returned only straight after its first issue, or another member's transfer, endorsement or release, "+
			"and not if that gave the title to a member other than the holder")
	case to != Restored{s.event.Holder, s.event.Endorsee, s.event.Named}:
		return b.refuse(RuleWrongState, "the write does not name the holder and the title that the bill had before")
	case to.Holder.IsZero():
		to.Holder = Party{Member: Issuer(b.ID)}
		b.State, b.Straight, b.Returned = Void, false, true
	}
	b.Holder, b.Endorsee, b.Named = to.Holder, to.Endorsee, to.Named
	b.Returnable, b.ReturnTo = false, Restored{}
	return nil
}

func (e *Event) describeReturn() string {
	if e.Holder.IsZero() {
		return "its carrier, which makes it void"
	}
	return e.Holder.String() + either(e.Endorsee.IsZero(), "", ", with "+e.Endorsee.String()+" as its endorsee or consignee")
}
