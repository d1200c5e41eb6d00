package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A damaged copy of the state cannot be replayed, since no digest would match. But most writes do not need the rows that it
// lacks. So the rules run on what is left, write by write, and the rows that they make stand in where a later copy is damaged.
// A write that needs a lost row makes nothing, or something wrong. As in any join, only the digest says whether the result is right.

// maxDerivationBytes bounds the rows that a Derivation holds, since they all stay in memory.
const maxDerivationBytes = 2 << 30

var errDerivationFull = fmt.Errorf("its live rows and later changes take over %d bytes", maxDerivationBytes)

// Derivation has the rows that some writes have changed since a damaged copy was made. Once all the writes have been added,
// it is a Copy to be given to OfOtherAge.
type Derivation struct {
	rows    map[string][]byte // the copy's live rows, and all that have changed
	changed map[string]bool
	bytes   int
	sorted  func() []string // the changed keys

	roster   *governance.Roster
	key      uint32 // that has signed the last write
	sketcher rules.Sketcher
}

// Derive begins at what can be read of a copy. If that lacks the roster, the later copy's is used.
func Derive(older, later Copy) (*Derivation, error) {
	d := &Derivation{rows: map[string][]byte{}, changed: map[string]bool{}}
	d.sorted = sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(d.changed)) })
	if err := d.load(older, KeyRange{}); err != nil {
		return nil, err
	}
	if d.Get(governance.RosterKey) == nil {
		if err := d.load(later, KeyRange{Start: governance.RosterKey, End: slices.Concat(governance.RosterKey, []byte{0})}); err != nil {
			return nil, err
		}
	}
	var err error
	d.roster, err = governance.DecodeRoster(d.Get(governance.RosterKey))
	return d, err
}

func (d *Derivation) load(from Copy, span KeyRange) error {
	err := (&joiner{copies: slices.Values([]Copy{from})}).rows(span, func(key, value []byte) error {
		if !IsExportHead(key) && key[0] != rules.ReferencePrefix && key[0] != rules.HistoryPrefix { // Most rows are of those kinds, and no saved write has read one.
			d.keep(key, bytes.Clone(value))
		}
		return d.checkRoom()
	})
	if errors.Is(err, ErrNoSoundCopy) {
		return nil
	}
	return err
}

func (d *Derivation) keep(key, value []byte) {
	const overhead = 100 // of a row in the maps
	d.rows[string(key)] = value
	d.bytes += len(key) + len(value) + overhead
}

func (d *Derivation) checkRoom() error {
	if d.bytes > maxDerivationBytes {
		return errDerivationFull
	}
	return nil
}

// Add runs the rules on the next entry, if that is a write.
func (d *Derivation) Add(position uint64, e []byte) error {
	if entry.KindOf(e) != entry.KindWrite {
		return nil
	}
	header, body, err := entry.ParseHeader(e)
	if err != nil {
		return err
	}
	w, err := entry.ParseWrite(body)
	if err != nil {
		return err
	}
	if header.Sealed {
		d.key = header.Seal.Key
	}
	d.apply(rules.Context{Ledger: d.roster.Ledger, Position: position, Time: header.Time, Member: header.Member, Key: d.key}, w)
	if w.Ref != "" { // The write was saved, whatever the rules make of it here.
		d.Put(rules.AppendReferenceKey(nil, header.Member, w.Ref), entry.AppendUint(nil, position))
	}
	return d.checkRoom()
}

func (d *Derivation) apply(c rules.Context, w entry.Write) {
	defer func() { _ = recover() }() // The rows that are left may break an invariant of the rules.
	if w.Op >= entry.FirstGovernanceOp {
		if roster, err := governance.Apply(d, c, d.roster, w); err == nil {
			d.roster = roster
		}
		return
	}
	d.sketcher.Reset()
	var sketch rules.Sketch
	if sketchWrite(&sketch, &d.sketcher, d, &c, d.roster, &w); sketch.Err == nil {
		for _, change := range sketch.Changes {
			d.Put(change.FillKey(nil, c.Position), change.FillValue(nil, c.Position))
		}
	}
}

// Get implements rules.Txn.
func (d *Derivation) Get(key []byte) []byte { return d.rows[string(key)] }

// Put implements rules.Txn.
func (d *Derivation) Put(key, value []byte) {
	d.keep(key, value)
	d.changed[string(key)] = true
}

// Delete implements rules.Txn.
func (d *Derivation) Delete(key []byte) {
	delete(d.rows, string(key))
	delete(d.changed, string(key))
}

// Rows implements Copy.
func (d *Derivation) Rows(rest KeyRange, _ []byte, visit func(key, value []byte) error) error {
	first, _ := slices.BinarySearch(d.sorted(), string(rest.Start))
	for _, key := range d.sorted()[first:] {
		if !rest.contains([]byte(key)) {
			break
		} else if err := visit([]byte(key), d.rows[key]); err != nil {
			return err
		}
	}
	return nil
}

// Remains implements Copy.
func (d *Derivation) Remains(KeyRange) (Remains, error) { return Remains{}, ErrNoSoundCopy }
