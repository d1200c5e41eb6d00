package state

import (
	"slices"

	"tidewater.example/tidewater/trade"
)

// indexer works out what the change of a row does to the lists. Its zero value is ready.
type indexer struct{ list []byte }

// change visits the name of each list that a row joins or leaves, which is only lent. An index row's key is that name and
// then the row's key. It returns the number of lists that then show the row.
func (x *indexer) change(key, from, to []byte, visit func(list []byte, joins bool)) (lists int) {
	var scratch [2][8]trade.Listing
	before, after := trade.AppendListings(scratch[0][:0], key, from), trade.AppendListings(scratch[1][:0], key, to)
	for _, listing := range before {
		if !slices.Contains(after, listing) {
			x.list = listing.AppendKey(x.list[:0], nil)
			visit(x.list, false)
		}
	}
	for _, listing := range after {
		if !slices.Contains(before, listing) {
			x.list = listing.AppendKey(x.list[:0], nil)
			visit(x.list, true)
		}
	}
	return len(after)
}
