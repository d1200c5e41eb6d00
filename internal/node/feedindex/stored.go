package feedindex

import "tidewater.example/tidewater/merkle"

// A record of an earlier run serves only once its root has been compared with the ledger's.

// takeUpPacks takes up the stored records of whole packs. The ledger knows a pack's root at once, but for a segment's it may need the bucket.
func (x *Index) takeUpPacks() {
	for number := range x.StateSize() >> (x.SegmentHeight + packHeight) {
		var records []*record
		var roots []merkle.Hash
		for segment := number << packHeight; segment < (number+1)<<packHeight && x.stored[segment] != nil; segment++ {
			records, roots = append(records, x.stored[segment]), append(roots, x.stored[segment].root)
		}
		if len(roots) < 1<<packHeight {
			continue
		} else if root, err := x.Ledger.Node(x.SegmentHeight+packHeight, number); err != nil || root != merkle.RootOf(roots) {
			continue
		}
		for _, r := range records {
			delete(x.stored, r.number)
			x.set(r.number, r)
		}
	}
}

// takeUp takes up a segment's stored record if that fits. It tells whether the record serves, or may yet.
func (x *Index) takeUp(number uint64) bool {
	r := x.stored[number]
	if r == nil {
		return false
	}
	root, err := x.Ledger.Node(x.SegmentHeight, number)
	if err != nil {
		return true
	}
	if delete(x.stored, number); root == r.root {
		x.set(number, r)
	}
	return root == r.root
}
