package state

import (
	"bytes"
	"fmt"

	"tidewater.example/tidewater/rules"
)

// changeOverhead approximates the memory that a change takes besides its key and value.
const changeOverhead = 256

// txn is the rules' access to the rows at the tip.
type txn struct {
	table   *table
	log     []*change // every uncommitted change, in order
	end     uint64    // the position of the entry being applied, plus one
	fetched []*slot   // the rows that were prefetched for it
	key     []byte    // scratch
	misses  int       // rows that no prefetch had brought
}

// readFailure unwinds a rule whose row cannot be read, so that no rule takes it for a missing row.
type readFailure struct{ err error }

// Get implements rules.Txn.
func (t *txn) Get(key []byte) []byte { return t.head(key).value }

// Put implements rules.Txn.
func (t *txn) Put(key, value []byte) {
	if len(value) == 0 || !isStateKey(key) {
		panic(fmt.Sprintf("a rule put %d bytes at key %q", len(value), key))
	}
	t.set(key, value)
}

// Delete implements rules.Txn.
func (t *txn) Delete(key []byte) { t.set(key, nil) }

// isStateKey tells whether a row with this key would count in the digest.
func isStateKey(key []byte) bool {
	return len(key) > 0 && key[0] != progressPrefix && key[0] != rules.IndexPrefix
}

func (t *txn) head(key []byte) *change {
	for _, s := range t.fetched {
		if bytes.Equal(s.key, key) {
			if head := s.head.Load(); head != nil && head != evicted {
				return head
			}
		}
	}
	if head := t.table.newest(key); head != nil {
		return head
	}
	t.misses++
	head, err := t.table.load(key)
	if err != nil {
		panic(readFailure{err})
	}
	return head
}

func (t *txn) set(key, value []byte) {
	for {
		head := t.head(key)
		c := head.slot.newChange()
		c.slot, c.end, c.value, c.previous, c.older = head.slot, t.end, value, head.value, head
		if head.slot.head.CompareAndSwap(head, c) { // fails only if the slot has just been evicted
			t.log = append(t.log, c)
			return
		}
	}
}

// countThrough returns how many logged changes belong to the first size entries.
func (t *txn) countThrough(size uint64) int {
	count := len(t.log)
	for count > 0 && t.log[count-1].end > size {
		count--
	}
	return count
}

// undo keeps only the first count changes of the log.
func (t *txn) undo(count int) {
	for i := len(t.log) - 1; i >= count; i-- {
		c := t.log[i]
		c.slot.head.Store(c.older)
		t.log[i] = nil
	}
	t.log = t.log[:count]
}
