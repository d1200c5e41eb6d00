package state

import (
	"bufio"
	"bytes"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
)

// CheckSnapshot returns nil if an Import of a snapshot would succeed, and builds no store. open returns the Export of a range.
func CheckSnapshot(genesis *governance.Genesis, root *entry.Root, ranges []KeyRange, open func(i int) (*bufio.Reader, error)) error {
	if err := checkRanges(ranges); err != nil {
		return err
	}
	var all wholeSum
	for i, span := range ranges {
		r, err := open(i)
		if err != nil {
			return err
		}
		rows := func(add func(key, value []byte) error) error { return ReadRows(r, add) }
		sum, err := sumRows(genesis, span, rows, func(_, _ []byte) error { return nil })
		if err != nil {
			return fmt.Errorf("range %d: %w", i, err)
		}
		all.addRange(&sum)
	}
	if !all.matches(root.State) {
		return ErrMismatch
	}
	return nil
}

// sumRows checks and sums the rows of one range, and passes each on to keep.
func sumRows(genesis *governance.Genesis, span KeyRange, rows func(add func(key, value []byte) error) error, keep func(key, value []byte) error) (rowSum, error) {
	hasher := newRowHasher(switchAtGenesis(genesis))
	var last []byte
	err := rows(func(key, value []byte) error {
		switch {
		case bytes.Equal(key, switchKey):
			if r := entry.NewReader(value); last == nil { // A later piece's may not change how a part's rows are hashed.
				hasher.since = r.Uint()
			}
			return nil
		case !span.contains(key) || !isStateKey(key) || len(value) == 0:
			return fmt.Errorf("%w: key %.60q has no value, or does not belong in its range", ErrBadSnapshot, key)
		case bytes.Compare(key, last) <= 0: // The digest cannot tell 65,536 copies of a row from none.
			return fmt.Errorf("%w: key %.60q is repeated or out of order", ErrBadSnapshot, key)
		}
		last = append(last[:0], key...)
		hasher.add(key, value)
		return keep(key, value)
	})
	return hasher.finish(), err
}

// wholeSum adds up the ranges of a snapshot.
type wholeSum struct {
	rowSum
	begun bool
	mixed bool // the ranges differ on the position of the switch to version 4
}

func (w *wholeSum) addRange(sum *rowSum) {
	if !w.begun {
		w.since, w.begun = sum.since, true
	}
	w.mixed = w.mixed || sum.since != w.since
	w.add(sum)
}

func (w *wholeSum) matches(digest merkle.Hash) bool { return !w.mixed && w.digest() == digest }
