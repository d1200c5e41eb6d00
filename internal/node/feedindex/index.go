// Package feedindex tells which entries of the ledger concern a member, so that its feed can pass over the rest.
//
// The ledger is cut into segments. A background task lists each member's positions in every segment that is
// complete, committed and whole, and appends the lists to a file. Memory holds only where they lie. For a segment that
// this node has just applied, the rules have noted the members. Any other is read from the ledger.
//
// The file only saves time: what is missing from it, or fails its checksum, is indexed again, and meanwhile a feed reads every
// entry there.
package feedindex

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// defaultSegmentHeight makes a segment of 65,536 entries. Two billion entries then take 1 MB of memory for each member.
const defaultSegmentHeight = 16

// packHeight makes a full pack of four segments.
const packHeight = 2

// Index is safe for concurrent use. A nil Index knows nothing.
type Index struct {
	Config

	mutex    sync.RWMutex
	segments []*record // nil for a segment that is not indexed
	closed   bool

	// Only the task changes these, and it sets the file before it adds a segment.
	file   vfs.File
	end    int64              // where the next record goes
	stored map[uint64]*record // those of earlier runs that have yet to be compared with the ledger
}

// New returns an index that knows nothing until it runs.
func New(config Config) *Index {
	if config.SegmentHeight == 0 {
		config.SegmentHeight = defaultSegmentHeight
	}
	return &Index{Config: config, stored: map[uint64]*record{}}
}

// segment returns the record of a segment, or nil if it is not indexed.
func (x *Index) segment(number uint64) *record {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if number >= uint64(len(x.segments)) {
		return nil
	}
	return x.segments[number]
}

// set gives a segment its record, or with nil has it indexed again.
func (x *Index) set(number uint64, r *record) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for uint64(len(x.segments)) <= number {
		x.segments = append(x.segments, nil)
	}
	x.segments[number] = r
}

// EachConcerned visits, perhaps more than once, the members in whose feeds an entry belongs. get reads a row
// from any state that includes the entry.
func EachConcerned(position uint64, stored []byte, get func(key []byte) ([]byte, error), visit func(member string)) error {
	member, w, isWrite, err := parse(stored)
	if !isWrite {
		return err
	}
	visit(member)
	return cmp.Or(trade.EachConcerned(w, get, visit), trade.EachBystander(position, w, get, visit))
}

// EachWitnessed adds to EachConcerned, for an entry from before version 3 of apply, the members that only its bills' pasts show.
func EachWitnessed(x *trade.Witness, position uint64, stored []byte, get func(key []byte) ([]byte, error), visit func(member string)) error {
	if x == nil || position >= x.End {
		return nil
	}
	_, w, isWrite, err := parse(stored)
	if !isWrite {
		return err
	}
	return x.EachBystander(position, w, get, visit)
}

func parse(stored []byte) (member string, w entry.Write, isWrite bool, err error) {
	if entry.KindOf(stored) != entry.KindWrite {
		return "", w, false, nil
	}
	header, body, err := entry.ParseHeader(stored)
	if err == nil {
		w, err = entry.ParseWrite(body)
	}
	return header.Member, w, err == nil, err
}
