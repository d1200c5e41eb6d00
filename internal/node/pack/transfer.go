package pack

import "tidewater.example/tidewater/merkle"

// Record returns the bundle as it is stored, if a Reader with Copying has read it, and otherwise nil.
func (b *Bundle) Record() []byte { return b.record }

// Unpack reads the first of some records from another node, given the tree's edge before it, and returns the others.
// The bundle has no root, since only its entries can show that.
func (y Layout) Unpack(records []byte, first uint64, before merkle.Nodes) (_ *Bundle, rest []byte, err error) {
	h, ok := ParseHeader(records)
	if !ok || int(h.Length) > len(records) {
		return nil, nil, ErrDamaged
	}
	number := first >> y.BundleHeight
	parts, err := parseParts(records[:h.Length], number)
	if err != nil {
		return nil, nil, err
	}
	b, err := y.bundleOf(parts, number, before)
	if err != nil {
		return nil, nil, err
	} else if len(b.Entries) != 1<<y.BundleHeight {
		return nil, nil, ErrDamaged
	}
	b.Root = merkle.Hash{}
	return b, records[h.Length:], nil
}
