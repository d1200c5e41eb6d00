package pack

import (
	"fmt"
	"math/bits"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

const (
	hashBytes     = len(merkle.Hash{})
	pageHeadBytes = 3 + 3*8 // version, the layout, the page's first position, the pack's end, offset of the first record
	rowBytes      = hashBytes + 1 + 4*quarters
)

// row describes one bundle.
type row struct {
	root     merkle.Hash
	waypoint bool
	offset   int64 // not stored: records follow one another
	lengths  partLengths
}

// Page is a part of a pack's index. It is safe for concurrent use.
type Page struct {
	First, End uint64
	// Hashes has the tree's edge at First, each subtree that the page's bundles complete, from their own roots up,
	// and what it takes to go on to the pack's end.
	Hashes Hashes
	// Root is the root of the ledger at the pack's end, if this page is true.
	Root merkle.Hash

	height int
	rows   []row
}

func (p *Page) row(position uint64) row { return p.rows[(position-p.First)>>p.height] }

// HasWaypoint tells whether the bundle of a position in the page has a waypoint.
func (p *Page) HasWaypoint(position uint64) bool { return p.row(position).waypoint }

// Locate returns where the records lie that hold the page's positions from first up to end.
func (p *Page) Locate(first, end uint64) (offset, length int64) {
	offset, last := p.row(first).offset, p.row(end-1)
	return offset, last.offset + last.lengths.record() - offset
}

// pageAround returns the positions that a pack's page describes, given one of them.
func (y Layout) pageAround(n Name, position uint64) (first, end uint64) {
	start := position >> y.PageHeight << y.PageHeight
	return max(start, n.First), min(start+1<<y.PageHeight, n.End)
}

func (y Layout) pageBytes(first, end, packEnd uint64) int64 {
	hashes := bits.OnesCount64(first)
	for range Cover(end, packEnd) {
		hashes++
	}
	return int64(pageHeadBytes + hashes*hashBytes + int((end-first)>>y.BundleHeight)*rowBytes + disk.ChecksumBytes)
}

func (y Layout) appendPage(b []byte, first, packEnd uint64, rows []row, tree Hashes) []byte {
	start := len(b)
	appendCover := func(first, end uint64) {
		for s := range Cover(first, end) {
			hash := tree[s]
			b = append(b, hash[:]...)
		}
	}
	b = append(b, Version, byte(y.BundleHeight), byte(y.PageHeight))
	for _, number := range []uint64{first, packEnd, uint64(rows[0].offset)} {
		b = littleEndian.AppendUint64(b, number)
	}
	appendCover(0, first)
	for _, r := range rows {
		b = entry.AppendBool(append(b, r.root[:]...), r.waypoint)
		for _, length := range r.lengths {
			b = littleEndian.AppendUint32(b, length)
		}
	}
	appendCover(first+uint64(len(rows))<<y.BundleHeight, packEnd)
	return disk.Seal(b, start, ^first) // No record has that place.
}

// parsePage takes as many bytes as pageBytes gives.
func (y Layout) parsePage(sealed []byte, first, end, packEnd uint64) (*Page, error) {
	b, ok := disk.Unseal(sealed, ^first)
	if !ok {
		return nil, ErrDamaged
	} else if b[0] != Version {
		return nil, fmt.Errorf("an index has version %d, so %w", b[0], ErrUnknown)
	}
	offset := int64(littleEndian.Uint64(b[19:]))
	if (Layout{int(b[1]), int(b[2])}) != y || littleEndian.Uint64(b[3:]) != first || littleEndian.Uint64(b[11:]) != packEnd || offset < 0 || offset > 1<<62 {
		return nil, ErrDamaged
	}
	count := int((end - first) >> y.BundleHeight)
	p := &Page{First: first, End: end, Hashes: make(Hashes, 2*count+32), height: y.BundleHeight, rows: make([]row, count)}
	r := entry.NewReader(b[pageHeadBytes:])
	for s := range Cover(0, first) {
		p.Hashes[s] = r.Hash()
	}
	for i := range p.rows {
		described := row{root: r.Hash(), waypoint: r.Byte() == 1, offset: offset}
		for k := range described.lengths {
			described.lengths[k] = littleEndian.Uint32(r.Take(4))
		}
		if described.lengths.record() > maxRecordBytes {
			return nil, ErrDamaged
		}
		p.rows[i], offset = described, offset+described.lengths.record()
		p.Hashes.Join(Subtree{y.BundleHeight, first>>y.BundleHeight + uint64(i)}, described.root)
	}
	for s := range Cover(end, packEnd) {
		p.Hashes.Join(s, r.Hash())
	}
	var err error
	p.Root, err = merkle.Root(p.Hashes, packEnd)
	return p, err
}
