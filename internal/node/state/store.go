package state

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"strings"

	"tidewater.example/tidewater/entry"
	rowstore "tidewater.example/tidewater/internal/node/store"
)

// store holds the rows at some durable root entry. Only the trailer writes to it; anyone may read.
type store interface {
	// get returns a state row, or nil if there is none.
	get(key []byte) ([]byte, error)
	// load reads many rows together. Unless it fails, it calls found once for each key, in any order but
	// never twice at once, with nil if there is no such row. The bytes are only lent, both ways.
	load(keys [][]byte, found func(i int, value []byte)) error
	// scan tells begin the store's size, then visits the rows in span as they were at that size,
	// until visit returns false. The bytes are only lent.
	scan(span KeyRange, begin func(size uint64), visit func(key, value []byte) bool) error
	// write changes the rows, their index rows and the progress at once. A crash may lose the last
	// few writes, but never a part of one. A row may come more than once. The bytes are only lent.
	write(rows iter.Seq[rowChange], at *progress) error
	// save returns once all writes so far are on disk, and saved returns the size that is.
	save() error
	saved() uint64
	// pin keeps a copy of the present state, whose size is given, for joiners.
	pin(size uint64) error
	close() error
}

// rowChange is the net change of a row. Nil stands for no row.
type rowChange struct{ key, previous, value []byte }

var errScanPrefix = errors.New("a scan needs a prefix that names a kind of row")

// KeyRange is the keys from Start up to, but not including, End. An empty End means no limit.
type KeyRange struct {
	Start, End []byte
	Bytes      uint64 // an estimate of its size in a snapshot
}

func (r KeyRange) contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// prefixEnd returns the first key after all that begin with prefix, or nil if there is none.
func prefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

const (
	// progressPrefix begins no state key. Release 0.1.0 kept its progress under it.
	progressPrefix = 0
	// A store has the first format of progress until its ledger runs version 4 of apply. The second adds the
	// position of that switch, which says what sums follow.
	progressFormat         = 1
	switchedProgressFormat = 2
)

// progress says which state the store holds.
type progress struct {
	ledger entry.ID
	size   uint64
	time   entry.Time
	term   uint64
	leader string
	sum    rowSum
}

func (p *progress) encode() []byte {
	b := append([]byte{progressFormat}, p.ledger[:]...)
	b = entry.AppendUint(entry.AppendTime(entry.AppendUint(b, p.size), p.time), p.term)
	if b = entry.AppendBytes(b, p.leader); p.sum.since != notSwitched {
		b[0] = switchedProgressFormat
		b = entry.AppendUint(b, p.sum.since)
	}
	return p.sum.appendLanes(b)
}

func (p *progress) stored() rowstore.Progress {
	return rowstore.Progress{Size: p.size, Record: p.encode()}
}

// ErrOtherLedger is the kind of ErrDamaged that means that a store is sound, and not this ledger's.
var ErrOtherLedger = fmt.Errorf("%w: it belongs to another ledger", ErrDamaged)

func errOtherLedger(found, wanted entry.ID) error {
	return fmt.Errorf("%w, %v and not %v", ErrOtherLedger, found, wanted)
}

// decodeProgress reads what encode made. A new store has none.
func decodeProgress(row []byte) (progress, error) {
	if len(row) == 0 {
		return progress{}, nil
	}
	r := entry.NewReader(row)
	format, since := r.Byte(), uint64(notSwitched)
	if format != progressFormat && format != switchedProgressFormat {
		r.Failf("format version %d is unknown to this release", format)
	}
	p := progress{ledger: entry.ID(r.Hash()), size: r.Uint(), time: r.Time(), term: r.Uint()}
	p.leader = strings.Clone(r.Text(entry.MaxNameLength))
	if format == switchedProgressFormat {
		since = r.Uint()
	}
	p.sum = readLanes(&r, since)
	return p, r.Finish("progress row")
}
