package state

import (
	"slices"

	"tidewater.example/tidewater/trade"
)

// rowList gathers rows and index rows on their way into Pebble. A nil value deletes its row.
type rowList struct {
	rows, spare []Row
	keys        []byte // of the index rows
}

// add adds a row's change, and what that does to the index rows.
func (l *rowList) add(row rowChange) {
	l.rows = append(l.rows, Row{row.key, row.value})
	var scratch [2][4]trade.Listing
	before := trade.AppendListings(scratch[0][:0], row.key, row.previous)
	after := trade.AppendListings(scratch[1][:0], row.key, row.value)
	l.addIndexRows(row.key, before, after, nil)
	l.addIndexRows(row.key, after, before, []byte{})
}

func (l *rowList) addIndexRows(key []byte, listings, except []trade.Listing, value []byte) {
	for _, listing := range listings {
		if !slices.Contains(except, listing) {
			start := len(l.keys)
			l.keys = listing.AppendKey(l.keys, key)
			l.rows = append(l.rows, Row{l.keys[start:], value})
		}
	}
}

func (l *rowList) sorted() []Row {
	l.spare = slices.Grow(l.spare[:0], len(l.rows))[:len(l.rows)]
	sortRows(l.rows, l.spare, 0)
	clear(l.spare)
	return l.rows
}

func (l *rowList) reset() {
	clear(l.rows)
	l.rows, l.keys = l.rows[:0], l.keys[:0]
}
