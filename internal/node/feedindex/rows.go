package feedindex

import "tidewater.example/tidewater/trade"

// keptRows bounds the rows that stay from one read of the ledger to the next. A busy credit is in nearly every read.
const keptRows = 4096

// rows is the rows that the entries of one segment need.
type rows struct {
	getAll func(keys [][]byte) ([][]byte, error)
	known  map[string][]byte
}

// readAhead reads together the rows that some writes need. In old history each of those
// comes from the disk, and one after another they would take longer than the ledger takes to grow.
func (r *rows) readAhead(witness *trade.Witness, writes []write) error {
	if len(r.known) > keptRows {
		clear(r.known)
	}
	var keys [][]byte
	want := func(key []byte) {
		if _, known := r.known[string(key)]; !known {
			r.known[string(key)], keys = nil, append(keys, key)
		}
	}
	for i := range writes {
		w := &writes[i]
		if trade.KindOf(w.Op) == trade.KindCredit {
			want(trade.CreditKey(w.Document))
		}
		for _, id := range witness.Bills(w.position, w.Write) {
			want(trade.BillKey(id))
		}
	}
	if len(keys) == 0 {
		return nil
	}
	values, err := r.getAll(keys)
	for i, value := range values {
		r.known[string(keys[i])] = value
	}
	return err
}

func (r *rows) get(key []byte) ([]byte, error) {
	if value, known := r.known[string(key)]; known {
		return value, nil
	}
	page, err := r.getAll([][]byte{key}) // of a bill's long history
	if err != nil {
		return nil, err
	}
	return page[0], nil
}
