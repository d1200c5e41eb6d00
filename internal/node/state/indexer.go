package state

import (
	"slices"

	"tidewater.example/tidewater/trade"
)

// indexer works out what the change of a row does to the lists. Its zero value is ready.
type indexer struct {
	before, after []trade.Listing
	list          []byte
}

// change visits the name of each list that a row joins or leaves, which is only lent. An index row's key is that name and
// then the row's key.
func (x *indexer) change(key, from, to []byte, visit func(list []byte, joins bool)) {
	if trade.ListedAlike(key, from, to) {
		return
	}
	x.before, x.after = trade.AppendListings(x.before[:0], key, from), trade.AppendListings(x.after[:0], key, to)
	for _, listing := range x.before {
		if !slices.Contains(x.after, listing) {
			x.list = listing.AppendKey(x.list[:0], nil)
			visit(x.list, false)
		}
	}
	for _, listing := range x.after {
		if !slices.Contains(x.before, listing) {
			x.list = listing.AppendKey(x.list[:0], nil)
			visit(x.list, true)
		}
	}
}
