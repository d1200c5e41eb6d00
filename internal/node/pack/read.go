package pack

import (
	"cmp"
	"io"
	"maps"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// Reader reads a pack. Without Copying it keeps nothing, so it is as safe for concurrent use as its File. Each method
// reads once, and takes a position that is in the pack.
type Reader struct {
	Layout
	Name Name
	File io.ReaderAt
	Size int64
	// Copying, if set, is memory for Bundle to use again. Each bundle then stays as it is stored, with no Entries, and
	// serves only to be added to a Writer before the next is read.
	Copying *[]byte
}

// Page returns the page that describes a position.
func (r Reader) Page(position uint64) (*Page, error) {
	if (r.Name.First|r.Name.End)&(1<<r.BundleHeight-1) != 0 {
		return nil, ErrDamaged
	}
	for offset, before := r.Size, r.Name.End; ; {
		first, end := r.pageAround(r.Name, before-1)
		length := r.pageBytes(first, end, r.Name.End)
		if offset -= length; offset < 0 {
			return nil, ErrDamaged
		} else if before = first; position < first {
			continue
		}
		b := make([]byte, length)
		if err := Fill(r.File, b, offset); err != nil {
			return nil, err
		}
		return r.parsePage(b, first, end, r.Name.End)
	}
}

// Bundle returns the bundle of a position, given its page. It checks the checksums, and that the bundle was
// stored under the page's root for it. A reader that does not trust the writer compares RootOf its entries too.
func (r Reader) Bundle(p *Page, position uint64) (*Bundle, error) {
	described := p.row(position)
	room, length := cmp.Or(r.Copying, new([]byte)), int(described.lengths.record())
	*room = slices.Grow((*room)[:0], length)
	b := (*room)[:length]
	if err := Fill(r.File, b, described.offset); err != nil {
		return nil, err
	}
	parts, err := parseParts(b, position>>r.BundleHeight)
	if err != nil {
		return nil, err
	} else if parts[0].root != described.root {
		return nil, ErrDamaged
	} else if r.Copying != nil {
		first := position >> r.BundleHeight << r.BundleHeight
		return &Bundle{First: first, Root: described.root, Waypoint: parts[0].waypoint, record: b, lengths: described.lengths}, nil
	}
	return r.bundleOf(parts, position>>r.BundleHeight, p.Hashes)
}

// Entry returns one entry, given its page, with the hashes that prove it in the tree at the pack's end. It reads
// little more than 512 KiB at most.
func (r Reader) Entry(p *Page, position uint64) ([]byte, Hashes, error) {
	described, number, i := p.row(position), position>>r.BundleHeight, 0
	if described.lengths[1] > 0 {
		i = int(position >> (r.BundleHeight - bits.TrailingZeros(quarters)) % quarters)
	}
	offset := described.offset + HeaderBytes
	for _, length := range described.lengths[:i] {
		offset += int64(length)
	}
	b := make([]byte, described.lengths[i])
	if err := Fill(r.File, b, offset); err != nil {
		return nil, nil, err
	}
	found, _, err := parsePart(b, number, i)
	if err != nil {
		return nil, nil, err
	}
	entries, err := r.decode(found, number, p.Hashes)
	if err != nil {
		return nil, nil, err
	}
	tree := found.hashes(number<<r.BundleHeight, i, entries)
	maps.Copy(tree, p.Hashes)
	data := entries[position%uint64(len(entries))]
	path, err := merkle.ProveInclusion(tree, position, r.Name.End)
	if err != nil || merkle.CheckInclusion(merkle.LeafHash(data), position, r.Name.End, path, p.Root) != nil {
		return nil, nil, ErrDamaged
	}
	return data, tree, nil
}
