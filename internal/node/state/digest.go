package state

import (
	"slices"
	"sync"
)

// hashShare is how many writes are worth handing to another core: about 100 microseconds of work,
// where waking that core may cost 30.
const hashShare = 64

// stretch is a part of the log.
type stretch struct {
	from, end place
	since     uint64 // the position of the switch to version 4, as of its end or later
}

// digester keeps the sum of all rows. Hashing costs more than the rules do, so it runs beside the
// ordered goroutine, which needs it only at a root entry. There it takes back the shares that no
// helper has begun, so it never waits for a goroutine to get a core.
type digester struct {
	log     *versionLog
	tip     *point
	handed  place // all before it is in the sum, or on its way
	offered int   // writes since then

	mutex   sync.Mutex
	waiting []stretch
	running sync.WaitGroup // shares that have left waiting, and are not yet in the sum
	sum     rowSum
}

// offer counts a write, and starts hashing the log's new versions if there are enough of them.
func (d *digester) offer() {
	if d.offered++; d.offered >= hashShare {
		d.hand()
		go d.work()
	}
}

func (d *digester) hand() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sum.since = d.tip.since
	d.waiting, d.handed, d.offered = append(d.waiting, stretch{d.handed, d.log.end, d.sum.since}), d.log.end, 0
}

// work hashes shares until none is waiting.
func (d *digester) work() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.waiting) > 0 {
		share := d.waiting[0]
		d.waiting = slices.Delete(d.waiting, 0, 1)
		d.running.Add(1)
		d.mutex.Unlock()
		difference := d.differenceOf(share)
		d.mutex.Lock()
		d.sum.add(&difference)
		d.running.Done()
	}
}

// finish returns when all that was handed over is in the sum.
func (d *digester) finish() {
	d.work()
	d.running.Wait()
}

// settle returns the sum after the whole log.
func (d *digester) settle() *rowSum {
	if d.handed < d.log.end {
		d.hand()
	}
	d.finish()
	return &d.sum
}

// rewind takes the versions from a place on out of the sum. The tip must be back at that place already.
func (d *digester) rewind(end place) {
	if end < d.handed {
		d.finish()
		d.sum.subtract(new(d.differenceOf(stretch{end, d.handed, d.sum.since})))
		d.handed, d.sum.since = end, d.tip.since
	}
}

var scratchChanges = sync.Pool{New: func() any { return new(netChanges) }}

// differenceOf returns what a stretch does to the sum.
func (d *digester) differenceOf(s stretch) rowSum {
	hasher, changes := newRowHasher(s.since), scratchChanges.Get().(*netChanges)
	defer scratchChanges.Put(changes)
	for _, row := range changes.gather(d.log, s.from, s.end) {
		if row.value != nil {
			hasher.add(row.key, row.value)
		}
		if row.previous != nil {
			hasher.remove(row.key, row.previous)
		}
	}
	return hasher.finish()
}
