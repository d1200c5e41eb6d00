package state

import (
	"sync"

	"tidewater.example/tidewater/internal/wake"
)

// A share is how many writes are left for another core at a time. A leader's is about 25 microseconds of work, which its
// workers take as they pass. A follower has only helpers, and waking one costs as much. One is woken for sharesPerWake.
const (
	leaderShare   = 32
	followerShare = 128
	sharesPerWake = 2
)

// stretch is a part of the log.
type stretch struct {
	from, end address
	since     uint64 // the position of the switch to version 4, as of its end or later
}

// digester keeps the sum of all rows. Hashing costs more than the rules do, so it runs beside the
// ordered goroutine, which needs it only at a root entry.
type digester struct {
	log     *versionLog
	tip     *point
	handed  address // all before it is in the sum, or on its way
	share   int
	since   uint64 // of the last stretch that was handed over
	offered int    // writes since then

	shares *wake.Shares[stretch]
	mutex  sync.Mutex
	sum    rowSum
}

// offer counts a write, and starts hashing the log's new versions if there are enough of them.
func (d *digester) offer() {
	if d.offered++; d.offered >= d.share {
		d.shares.Hand(d.next())
	}
}

// next returns the stretch that has not been handed over yet.
func (d *digester) next() stretch {
	s := stretch{d.handed, d.log.end, d.tip.since}
	d.since, d.handed, d.offered = s.since, s.end, 0
	return s
}

// add hashes a stretch into the sum. Any goroutine may call it.
func (d *digester) add(s stretch) {
	difference := d.differenceOf(s)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sum.add(&difference)
}

// settle returns the sum after the whole log.
func (d *digester) settle() *rowSum {
	if d.handed < d.log.end {
		d.add(d.next())
	}
	d.shares.Finish()
	d.sum.since = d.since
	return &d.sum
}

// rewind takes the versions from a place on out of the sum. The tip must be back at that place already.
func (d *digester) rewind(end address) {
	if end < d.handed {
		d.shares.Finish()
		d.sum.subtract(new(d.differenceOf(stretch{end, d.handed, d.since})))
		d.handed, d.since = end, d.tip.since
	}
}

var scratchChanges = sync.Pool{New: func() any { return new(netChanges) }}

// differenceOf returns what a stretch does to the sum.
func (d *digester) differenceOf(s stretch) rowSum {
	hasher, changes := newRowHasher(s.since), scratchChanges.Get().(*netChanges)
	defer scratchChanges.Put(changes)
	for row := range changes.inPieces(d.log, s.from, s.end) {
		if row.value != nil {
			hasher.add(row.key, row.value)
		}
		if row.previous != nil {
			hasher.remove(row.key, row.previous)
		}
	}
	return hasher.finish()
}
