package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/node/state/lthash"
)

const (
	// hashShare is how many writes are hashed at a time: about 40 microseconds of work, which is the
	// longest that a root entry waits for a helper that has a core.
	hashShare = 16
	// Waking a core may cost 30 microseconds, so a helper starts only for every so many waiting shares.
	sharesPerHelper = 3
)

// stretch is a part of the log.
type stretch struct{ from, end place }

// digester keeps the sum of all rows. Hashing costs more than the rules do, so it runs beside the
// ordered goroutine, which needs it only at a root entry. There it takes back the shares that no
// helper has begun, so it never waits for a goroutine to get a core.
type digester struct {
	log     *versionLog
	handed  place // all before it is in the sum, or on its way
	offered int   // writes since then

	mutex   sync.Mutex
	waiting []stretch
	helpers int
	running sync.WaitGroup // those who have hashed what is not yet in the sum
	sum     lthash.Sum
}

// offer counts a write, and has the log's new versions hashed if there are enough of them.
func (d *digester) offer() {
	if d.offered++; d.offered < hashShare {
		return
	}
	d.mutex.Lock()
	d.hand()
	help := len(d.waiting) >= sharesPerHelper*(d.helpers+1)
	if help {
		d.helpers++
	}
	d.mutex.Unlock()
	if help {
		go func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.work()
			d.helpers--
		}()
	}
}

// hand needs the mutex.
func (d *digester) hand() {
	if d.handed < d.log.end {
		d.waiting = append(d.waiting, stretch{d.handed, d.log.end})
	}
	d.handed, d.offered = d.log.end, 0
}

// work hashes shares until none is waiting. It needs the mutex, and lets go of it meanwhile.
func (d *digester) work() {
	if len(d.waiting) == 0 {
		return
	}
	d.running.Add(1)
	defer d.running.Done()
	hasher, changes := lthash.NewHasher(), changeLists.Get().(*netChanges)
	defer changeLists.Put(changes)
	for len(d.waiting) > 0 {
		share := d.waiting[0]
		d.waiting = slices.Delete(d.waiting, 0, 1)
		d.mutex.Unlock()
		hashChanges(hasher, changes.gather(d.log, share.from, share.end))
		d.mutex.Lock()
	}
	hasher.FinishInto(&d.sum)
}

// settle returns the sum after the whole log.
func (d *digester) settle() *lthash.Sum {
	d.mutex.Lock()
	d.hand()
	d.work()
	d.mutex.Unlock()
	d.running.Wait()
	return &d.sum
}

// rewind takes the versions from a place on out of the sum.
func (d *digester) rewind(end place) {
	if end < d.handed {
		sum, hasher := d.settle(), lthash.NewHasher()
		hashChanges(hasher, new(netChanges).gather(d.log, end, d.handed))
		sum.Subtract(new(hasher.Finish()))
		d.handed = end
	}
}

var changeLists = sync.Pool{New: func() any { return new(netChanges) }}

func hashChanges(hasher *lthash.Hasher, rows []rowChange) {
	for _, row := range rows {
		if row.value != nil {
			hasher.Add(row.key, row.value)
		}
		if row.previous != nil {
			hasher.Remove(row.key, row.previous)
		}
	}
}
