package state

import (
	"slices"

	"tidewater.example/tidewater/trade"
)

// indexer works out what the change of a row does to the index rows. Its zero value is ready.
type indexer struct{ key []byte }

// change visits each index row that comes, with its empty value, and each that goes, with nil. The key is only lent.
// It returns the number of lists that then show the row.
func (x *indexer) change(key, from, to []byte, visit func(indexKey, value []byte)) (lists int) {
	var scratch [2][8]trade.Listing
	before, after := trade.AppendListings(scratch[0][:0], key, from), trade.AppendListings(scratch[1][:0], key, to)
	for _, listing := range before {
		if !slices.Contains(after, listing) {
			x.key = listing.AppendKey(x.key[:0], key)
			visit(x.key, nil)
		}
	}
	for _, listing := range after {
		if !slices.Contains(before, listing) {
			x.key = listing.AppendKey(x.key[:0], key)
			visit(x.key, []byte{})
		}
	}
	return len(after)
}
