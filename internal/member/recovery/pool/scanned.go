package pool

import (
	"errors"
	"maps"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// scanned stands in for the index of a pack in which that is damaged. Like an index it is not proved: the replay checks the entries.
type scanned struct {
	pack.Reader
	records map[uint64]place // by the bundle's number
	hashes  pack.Hashes
}

type place struct{ offset, length int64 }

// scan finds a pack's records, and the hashes that it takes to read them. It keeps the last result.
func (p *packs) scan(r pack.Reader) (*scanned, error) {
	if p.scanned != nil && p.scanned.Name == r.Name {
		return p.scanned, nil
	}
	s, roots := &scanned{Reader: r, records: map[uint64]place{}, hashes: pack.Hashes{}}, map[uint64]merkle.Hash{}
	for at := r.Name.First; at < r.Name.End; at = (at>>r.PageHeight + 1) << r.PageHeight {
		if page, err := r.Page(at); err == nil {
			maps.Copy(s.hashes, page.Hashes)
		} else if !errors.Is(err, pack.ErrDamaged) {
			return nil, err
		}
	}
	// Only its first page, and the pack before it, have the tree's edge at its start. Without that, a read says what it lacks.
	if _, err := merkle.EdgeAt(s.hashes, r.Name.First); err != nil {
		_, before, _ := p.bundle(r.Name.First - 1)
		for subtree := range pack.Cover(0, r.Name.First) {
			if hash, has := before[subtree]; has && s.hashes[subtree] == (merkle.Hash{}) {
				s.hashes[subtree] = hash
			}
		}
	}
	if err := pack.Scan(r.File, r.Size, func(h pack.Header, offset int64, record []byte) error {
		b, err := r.ParseRecord(record, h.Number, nil)
		if err == nil {
			s.records[h.Number], roots[h.Number] = place{offset, int64(len(record))}, b.Root
		}
		return err
	}); err != nil {
		return nil, err
	}
	for number := r.Name.First >> r.BundleHeight; number < r.Name.End>>r.BundleHeight; number++ {
		if root, found := roots[number]; found {
			s.hashes.Join(pack.Subtree{Level: r.BundleHeight, Index: number}, root)
		}
	}
	p.scanned = s
	return s, nil
}

func (s *scanned) bundle(position uint64) (*pack.Bundle, error) {
	number := position >> s.BundleHeight
	at, found := s.records[number]
	if !found {
		return nil, pack.ErrDamaged
	}
	record := make([]byte, at.length)
	if err := pack.Fill(s.File, record, at.offset); err != nil {
		return nil, err
	}
	return s.ParseRecord(record, number, s.hashes)
}
