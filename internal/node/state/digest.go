package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/node/state/lthash"
)

const (
	// hashShare is how many writes are hashed at a time. A root entry may have to wait that long for a helper.
	hashShare = 16
	// sharesPerHelper are worth another core: about 150 microseconds of work, where waking it may cost 30. It
	// stays for as long as shares keep coming.
	sharesPerHelper = 4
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
	running sync.WaitGroup // those who have taken shares that are not yet in the sum
	sum     lthash.Sum
}

// offer counts a write, and has the log's new versions hashed if there are enough of them.
func (d *digester) offer() {
	if d.offered++; d.offered >= hashShare {
		d.hand(true)
	}
}

func (d *digester) hand(helped bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waiting, d.handed, d.offered = append(d.waiting, stretch{d.handed, d.log.end}), d.log.end, 0
	if helped && len(d.waiting) >= (d.helpers+1)*sharesPerHelper {
		d.helpers++
		go d.work(1)
	}
}

// work hashes shares until none is waiting, and then counts off so many helpers.
func (d *digester) work(helpers int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.waiting) > 0 {
		d.running.Add(1)
		defer d.running.Done()
		hasher := lthash.NewHasher()
		for len(d.waiting) > 0 {
			share := d.waiting[0]
			d.waiting = slices.Delete(d.waiting, 0, 1)
			d.mutex.Unlock()
			d.hash(hasher, share)
			d.mutex.Lock()
		}
		d.sum.Add(new(hasher.Finish()))
	}
	d.helpers -= helpers
}

// finish returns when all that was handed over is in the sum.
func (d *digester) finish() {
	d.work(0)
	d.running.Wait()
}

// settle returns the sum after the whole log.
func (d *digester) settle() *lthash.Sum {
	if d.handed < d.log.end {
		d.hand(false)
	}
	d.finish()
	return &d.sum
}

// rewind takes the versions from a place on out of the sum.
func (d *digester) rewind(end place) {
	if end < d.handed {
		d.finish()
		hasher := lthash.NewHasher()
		d.hash(hasher, stretch{end, d.handed})
		d.sum.Subtract(new(hasher.Finish()))
		d.handed = end
	}
}

var hashedChanges = sync.Pool{New: func() any { return new(netChanges) }}

// hash gives a hasher what a stretch does to the sum.
func (d *digester) hash(hasher *lthash.Hasher, s stretch) {
	changes := hashedChanges.Get().(*netChanges)
	defer hashedChanges.Put(changes)
	for _, row := range changes.gather(d.log, s.from, s.end) {
		if row.value != nil {
			hasher.Add(row.key, row.value)
		}
		if row.previous != nil {
			hasher.Remove(row.key, row.previous)
		}
	}
}
