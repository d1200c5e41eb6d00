package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// Fault says where an export stops being a valid ledger.
type Fault struct {
	Position uint64 // of the first entry that fails
	// The first entry that is to blame lies from First to Last. Both are Position, unless the hash tiles
	// were rewritten too: a signature that fails cannot tell which of the entries under it has changed.
	First, Last uint64
	Err         error
}

func faultAt(position uint64, err error) *Fault { return &Fault{position, position, position, err} }

func (f *Fault) Error() string { return fmt.Sprintf("position %d: %v", f.Position, f.Err) }

func (f *Fault) Unwrap() error { return f.Err }

// checkedBundle reads a bundle, and ends it before the first entry that is not the certified one. If
// the hashes themselves cannot be trusted, only replay can tell, so all entries go on.
func (r *replay) checkedBundle(index uint64) batch {
	t := r.tiles
	entries, err := t.bundle(index)
	first, good := index*tileWidth, min(len(entries), tileAt(bundleLevel, index, t.size).width)
	if certified, damage := t.hashes(0, index); damage != nil {
		r.damaged.Do(func() { r.damage, r.unforgotten = damage, r.forget() })
		if r.unforgotten != nil {
			return batch{first, nil, noVerdict(r.unforgotten)}
		}
	} else {
		for i := range good {
			if !t.gaps.has(first+uint64(i)) && merkle.LeafHash(entries[i]) != certified[i] {
				good, err = i, t.explain(first+uint64(i))
				break
			}
		}
	}
	if err != nil {
		err = faultAt(first+uint64(good), err)
	}
	return batch{first, entries[:good], err}
}

// explain compares the entries after the first wrong one with those certified, to say what happened to it.
func (t *tiles) explain(position uint64) error {
	var found, certified []merkle.Hash
	const bundles = 8 // enough for the longest request to have been moved
	for first := range steps(position/tileWidth*tileWidth, min(position+bundles*tileWidth, t.size), tileWidth) {
		entries, _ := t.bundle(first / tileWidth)
		for _, e := range entries {
			found = append(found, merkle.LeafHash(e))
		}
		if hashes, err := t.hashes(0, first/tileWidth); err == nil && len(certified) == int(first-position/tileWidth*tileWidth) {
			certified = append(certified, hashes...)
		}
	}
	at := int(position % tileWidth)
	if len(found) <= at || len(certified) <= at {
		return errors.New("the export changed while it was being read")
	}
	found, certified = found[at:], certified[at:]
	belongs, moved := slices.Index(certified, found[0]), slices.Index(found, certified[0])
	switch {
	case belongs > 0 && slices.Equal(sorted(found), sorted(certified)):
		return fmt.Errorf("entries were reordered: this one belongs at position %d", position+uint64(belongs))
	case len(found) > 1 && len(certified) > 1 && found[1] == certified[1]: // nothing has shifted
	case belongs > 0 && (moved < 0 || belongs < moved):
		return fmt.Errorf("the entry was dropped: the one in its place belongs at position %d", position+uint64(belongs))
	case moved > 0:
		return fmt.Errorf("the entry was added: the one certified for this position comes %d later", moved)
	}
	return errors.New("the entry was changed: it is not the one certified for this position")
}

func sorted(hashes []merkle.Hash) []merkle.Hash {
	return slices.SortedFunc(slices.Values(hashes), func(a, b merkle.Hash) int { return bytes.Compare(a[:], b[:]) })
}
