package trade

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A state is the rows, each at version 1 with no history, and what an onlooker remembers.
type state struct {
	rows  [rowCount]string
	ticks uint8
	members
	paid     [2]uint8  // for each bill, the credits that have paid against it
	accepted [2]uint8  // for each credit, the members that have accepted what is pending
	refused  [4]uint8  // for each live drawing, the members that have refused it
	heirs    [2]string // for each bill under a live drawing, the successor that has presented it from its own hands

	bystanders string // the row that the last event left, until look takes it
}

// members is what a state's roster says.
type members struct {
	left, successor string
	version1        bool
	second          governance.Succession // only in what widen returns
}

// one reports whether two members are one party.
func (m members) one(a, b string) bool {
	return a == b || m.successor != "" && (a == m.left && b == m.successor || b == m.left && a == m.successor)
}

// notLapsed is the Until of every offer that is open. That of one which has lapsed is 0.
const notLapsed = 100

func (s *state) now() entry.Time { return entry.Time(10 + 10*s.ticks) }

func (s *state) Get(key []byte) []byte {
	// These worlds file nothing, and each reference counts as new.
	if key[0] == rules.InstructionPrefix || key[0] == rules.FilingPrefix || key[0] == rules.ReferencePrefix {
		return nil
	}
	if row := s.rows[rowOf(key)]; row != "" {
		return []byte(row)
	}
	return nil
}

func (s *state) Put(key, value []byte) {
	if key[0] == rules.BystandersPrefix {
		s.bystanders = string(value)
	} else if key[0] != rules.ReferencePrefix {
		s.rows[rowOf(key)] = string(value)
	}
}

func (s *state) Delete([]byte) { panic("these rules never delete a row") }

func rowOf(key []byte) int {
	return slices.IndexFunc(rowKeys[:], func(k []byte) bool { return string(k) == string(key) })
}

// A view is a state with its rows decoded.
type view struct {
	state
	bills    [2]Bill
	credits  [2]Credit
	drawings [4]Drawing
	told     []byte // the row of bystanders
}

// look decodes a state and drops its history. It also returns the rows that are above version 1.
func (x *explorer) look(s state) (v *view, raised uint8) {
	v = &view{state: s, told: []byte(s.bystanders)}
	v.bystanders = ""
	for i, row := range s.rows {
		var fields []byte
		var h *History
		switch _, id, number := SplitKey(rowKeys[i]); {
		case row == "":
			continue
		case i < creditRow:
			b := &v.bills[i]
			mustDecode(rowKeys[i], b.decode(id, entry.NewReader([]byte(row))))
			if b.IssuedAt = 0; b.Offer.Until != 0 {
				b.Offer.Until = notLapsed
			}
			fields, h = append(b.appendFields(nil), 0), &b.History
		case i < drawingRow:
			c := &v.credits[i-creditRow]
			mustDecode(rowKeys[i], c.decode(id, entry.NewReader([]byte(row))))
			c.Advised = false // no other event depends on it
			fields, h = c.appendFields(nil), &c.History
		default:
			d, err := DecodeDrawing(id, number, []byte(row))
			mustDecode(rowKeys[i], err)
			for j := range d.Bills {
				d.Bills[j].Version = 1
			}
			if v.drawings[i-drawingRow] = d; !d.Live() { // how it came to its end is history too
				d.Late, d.Waived, d.RefusedBy, d.Presenter, d.nominated, d.confirmer = false, false, nil, "bank1", "", ""
				if d.version2 = d.version2 || d.State != Honoured; d.State != Honoured && !x.answers {
					d.Payer = ""
				}
			}
			v.rows[i] = string(d.appendAnswers(entry.AppendUint(d.appendFields(nil), d.PresentedAt)))
			continue
		}
		raised |= uint8(h.Version-1) << i
		v.rows[i] = string(append(fields, 1, 1, 1, 3))
	}
	return v, raised
}
