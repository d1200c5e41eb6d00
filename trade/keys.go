package trade

import (
	"bytes"
	"encoding/binary"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Key returns the key of the row of a bill, credit or record.
func Key(kind Kind, id string) []byte { return appendKey(make([]byte, 0, 1+len(id)), kind, id) }

func appendKey(b []byte, kind Kind, id string) []byte { return append(append(b, byte(kind)), id...) }

func (s *step) key(kind Kind, id string) []byte {
	return appendKey(s.sketcher.Room(1+len(id)), kind, id)
}

// BillKey returns the key of a bill's row.
func BillKey(id string) []byte { return Key(KindBill, id) }

// CreditKey returns the key of a credit's row.
func CreditKey(id string) []byte { return Key(KindCredit, id) }

// RecordKey returns the key of a record's row.
func RecordKey(key string) []byte { return Key(KindRecord, key) }

// DrawingKey returns the key of a drawing's row. With an empty number it is the prefix of all the
// drawings of a credit.
func DrawingKey(credit, number string) []byte {
	return appendDrawingKey(make([]byte, 0, 2+len(credit)+len(number)), credit, number)
}

func appendDrawingKey(b []byte, credit, number string) []byte {
	return append(append(appendKey(b, KindDrawing, credit), 0), number...)
}

// PageKey returns the key of a page, counted from 0, of the document whose row has the given key.
func PageKey(key []byte, page uint64) []byte {
	return appendPageKey(make([]byte, 0, len(key)+pageKeyExtra), key, page)
}

const pageKeyExtra = 10

func appendPageKey(b, key []byte, page uint64) []byte {
	b = append(append(append(b, rules.HistoryPrefix), key...), 0)
	return binary.BigEndian.AppendUint64(b, page)
}

// SplitKey returns what a row's key names: a bill, credit or record, or a credit's drawing.
func SplitKey(key []byte) (kind Kind, id, drawing string) {
	if len(key) == 0 {
		return 0, "", ""
	}
	first, second, _ := bytes.Cut(key[1:], []byte{0})
	return Kind(key[0]), string(first), string(second)
}

// Keys visits the keys of the rows that a write by a member will read, except for history pages, AppendFiledKey, CallKey and LeaversKeys.
// It may build them in scratch, so visit must not keep them.
func Keys(scratch []byte, w entry.Write, visit func(key []byte)) {
	op := &ops[w.Op]
	if op.kind == 0 {
		return
	}
	visit(appendKey(scratch[:0], op.kind, w.Document))
	if op.fields&(hasDrawing|hasBills) != 0 || w.Ref != "" && op.kind != KindRecord {
		keysInPayload(scratch, w, visit)
	}
}

// keysInPayload is apart from Keys, since most writes would only clear its event.
func keysInPayload(scratch []byte, w entry.Write, visit func(key []byte)) {
	var e Event
	if e.parse(&w) != nil {
		return
	}
	if ops[w.Op].fields&hasDrawing != 0 {
		visit(appendDrawingKey(scratch[:0], e.Document, e.Drawing))
	}
	for _, bill := range e.Bills {
		visit(appendKey(scratch[:0], KindBill, bill.ID))
	}
	for i := range e.Issued {
		visit(appendKey(scratch[:0], KindBill, e.Issued[i].ID))
	}
	if e.For != "" && w.Ref != "" {
		visit(rules.AppendReferenceKey(scratch[:0], e.For, w.Ref))
	}
}

// LeaversKeys visits the key of a write's reference under each leaver for which its signer acts. A write in the signer's own name reads them.
func LeaversKeys(roster *governance.Roster, signer string, w *entry.Write, visit func(leaver string, key []byte)) {
	if w.Ref == "" || KindOf(w.Op) == KindInstruction {
		return
	}
	for i := range roster.Members {
		if m := &roster.Members[i]; m.Successor != "" && roster.Actor(m.Name) == signer {
			visit(m.Name, rules.AppendReferenceKey(nil, m.Name, w.Ref))
		}
	}
}
