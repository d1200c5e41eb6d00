package state

import (
	"bytes"
	"fmt"
	"slices"

	"tidewater.example/tidewater/rules"
)

// txn is the rows at the tip, as the rules of one entry see them. It keeps their changes to itself until
// the entry is accepted, so a denied write leaves nothing to undo.
//
// All the bytes that it returns are used again once that entry is done.
type txn struct {
	log      *versionLog
	store    store
	filers   *filers
	fetched  *fetchedRows // for the unit being applied, or nil
	rows     []touchedRow
	room     []byte
	misses   int       // rows that had not been fetched ahead
	gathered *gathered // or nil
}

// touchedRow is a row that the entry has read or changed.
type touchedRow struct {
	hash                 uint64
	key, previous, value []byte
	older                address // of the version that holds previous, or 0
	changed              bool
}

// roomBytes is enough for the keys and rows of nearly every write.
const roomBytes = 16 << 10

// readFailure unwinds a rule whose row cannot be read, so that no rule takes it for a missing row.
type readFailure struct{ err error }

// Get implements rules.Txn.
func (t *txn) Get(key []byte) []byte { return t.touch(key).value }

// Put implements rules.Txn.
func (t *txn) Put(key, value []byte) {
	if len(value) == 0 {
		panic(fmt.Sprintf("a rule put no bytes at key %q", key))
	}
	t.set(key, value)
}

// Delete implements rules.Txn.
func (t *txn) Delete(key []byte) { t.set(key, nil) }

func (t *txn) set(key, value []byte) {
	if !isStateKey(key) {
		panic(fmt.Sprintf("a rule changed the row at key %q", key))
	}
	row := t.touch(key)
	row.value, row.changed = value, true
}

// fill makes a sketch's changes, for a write at a position.
func (t *txn) fill(changes []rules.Change, position uint64) {
	for i := range changes {
		c := &changes[i]
		key := c.FillKey(t.lend(c.MaxSize()), position)
		if value := c.FillValue(key[len(key):], position); c.New {
			t.rows = append(t.rows, touchedRow{hash: t.log.hash(key), key: key, value: value, changed: true})
		} else {
			t.Put(key, value)
		}
	}
}

// lend returns an empty slice of this capacity, for a key or a value.
func (t *txn) lend(size int) []byte {
	start := len(t.room)
	if start+size > cap(t.room) {
		return make([]byte, 0, size)
	}
	t.room = t.room[:start+size]
	return t.room[start : start : start+size]
}

// isStateKey tells whether a row with this key would count in the digest.
func isStateKey(key []byte) bool {
	return len(key) > 0 && key[0] != progressPrefix && key[0] != rules.IndexPrefix
}

func (t *txn) touch(key []byte) *touchedRow {
	if last := len(t.rows) - 1; last >= 0 && bytes.Equal(t.rows[last].key, key) {
		return &t.rows[last] // a rule mostly puts the row that it has just read
	}
	hash := t.log.hash(key)
	for i := range t.rows {
		if row := &t.rows[i]; row.hash == hash && bytes.Equal(row.key, key) {
			return row
		}
	}
	value, older := t.read(hash, key)
	t.rows = append(t.rows, touchedRow{hash: hash, key: append(t.lend(len(key)), key...), previous: value, value: value, older: older})
	return &t.rows[len(t.rows)-1]
}

func (t *txn) read(hash uint64, key []byte) (value []byte, at address) {
	if row := t.gathered.find(key); row != nil {
		return row.value, 0
	}
	from := t.log.floor()
	value, fetched := t.fetched.find(hash, key)
	if fetched {
		from = t.fetched.since
	}
	if at = t.log.newest(hash, key, from); at != 0 {
		return t.log.at(at).value(), at
	}
	if fetched {
		return value, 0
	}
	t.misses++
	value, err := t.store.get(key)
	if err != nil {
		panic(readFailure{err})
	}
	return value, 0
}

// accept adds the entry's changes to the log, and returns how many bytes they take there.
func (t *txn) accept() (total int64) {
	for i := range t.rows {
		if row := &t.rows[i]; row.changed && t.gathered != nil {
			t.gathered.add(row)
		} else if row.changed {
			v := t.log.begin(len(row.key) + len(row.value) + len(row.previous))
			total += t.log.finish(append(append(v, row.key...), row.value...), len(row.key), row.hash, row.previous, row.older)
		}
	}
	t.discard()
	return total
}

// discard forgets the entry.
func (t *txn) discard() { t.rows, t.room = t.rows[:0], t.room[:0] }

// keepingTxn is for governance, whose roster keeps parts of the rows that it was made from.
type keepingTxn struct{ rules.Txn }

func (t keepingTxn) Get(key []byte) []byte { return slices.Clone(t.Txn.Get(key)) }
