package trade

import (
	"bytes"
	"encoding/binary"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Draft is what a write will do to a bill, worked out before the write has a place in the ledger. The rules
// of bills go by nothing but the write, its member, the bill's row and the roster. So any core can run them ahead,
// and in order it is enough to see that the last two are as they were.
//
// The zero Draft knows nothing.
type Draft struct {
	roster  *governance.Roster
	row     []byte
	fields  []byte // as they will be, if the write is at position 0
	history History

	bystanders []string
}

// Prepare drafts a write, if it is one that the rules allow to change a bill with this row. The draft shares memory
// with row and with room, which it appends to and returns.
func (d *Draft) Prepare(room []byte, member string, roster *governance.Roster, w entry.Write, row []byte) []byte {
	if KindOf(w.Op) != KindBill || w.Op == OpCertify {
		return room
	}
	s, b := step{Context: rules.Context{Member: member}, roster: roster, write: w, signer: member}, Bill{ID: w.Document}
	if row != nil && b.decode(w.Document, row) != nil || s.usedVersion(&b.History) || s.judgeBill(&b) != nil || s.untilSuccession != nil {
		return room
	}
	start := len(room)
	room = b.appendFields(room)
	*d = Draft{roster: roster, row: row, fields: room[start:], history: b.History, bystanders: s.bystanders}
	return room
}

// Apply is the package's Apply for the write and member that were drafted, and gives the same result.
func (d *Draft) Apply(tx rules.Txn, c rules.Context, roster *governance.Roster, w entry.Write) error {
	if d.roster != roster {
		return Apply(tx, c, roster, w)
	}
	s := step{tx: tx, Context: c, bystanders: d.bystanders}
	key := s.key(KindBill, w.Document)
	if !bytes.Equal(tx.Get(key), d.row) {
		return Apply(tx, c, roster, w)
	}
	fields, issuedAt := d.fields, []byte(nil)
	if w.Op == OpIssueBill { // the last field, which is the one byte 0 in the draft
		fields, issuedAt = fields[:len(fields)-1], entry.AppendUint(s.room(binary.MaxVarintLen64), c.Position)
	}
	s.save(key, fields, issuedAt, &d.history, w.Ref == "")
	s.saveBystanders()
	return nil
}
