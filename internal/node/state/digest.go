package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/node/state/lthash"
)

// hashShare is how many changes are worth handing to another core: about 150 microseconds of work,
// where waking that core may cost 30.
const hashShare = 128

// digester keeps the sum of all rows. Hashing costs more than the rules do, so it runs beside the
// ordered goroutine, which needs it only at a root entry. There it takes back the shares that no
// helper has begun, so it never waits for a goroutine to get a core.
type digester struct {
	handed int // changes at the start of the log that are in the sum, or on their way

	mutex   sync.Mutex
	waiting [][]*change
	running sync.WaitGroup // shares that have left waiting, and are not yet in the sum
	sum     lthash.Sum
}

// offer starts hashing the log's new changes, if there are enough of them.
func (d *digester) offer(log []*change) {
	if len(log)-d.handed >= hashShare {
		d.hand(log)
		go d.work()
	}
}

func (d *digester) hand(log []*change) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waiting, d.handed = append(d.waiting, log[d.handed:]), len(log)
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
		difference := differenceOf(share)
		d.mutex.Lock()
		d.sum.Add(&difference)
		d.running.Done()
	}
}

// finish returns when all that was handed over is in the sum.
func (d *digester) finish() {
	d.work()
	d.running.Wait()
}

// settle returns the sum after the whole log.
func (d *digester) settle(log []*change) *lthash.Sum {
	if d.handed < len(log) {
		d.hand(log)
	}
	d.finish()
	return &d.sum
}

// rewind takes all but the first count changes of the log out of the sum.
func (d *digester) rewind(log []*change, count int) {
	if count < d.handed {
		d.finish()
		difference := differenceOf(log[count:d.handed])
		d.sum.Subtract(&difference)
		d.handed = count
	}
}

// differenceOf returns what the changes of some consecutive entries do to the sum. A value that they
// both set and replace cancels out, so a hot row is hashed only twice.
func differenceOf(changes []*change) lthash.Sum {
	hasher, replaced := lthash.NewHasher(), map[*change]bool{}
	for _, c := range slices.Backward(changes) {
		if c.value != nil && !replaced[c] {
			hasher.Add(c.slot.key, c.value)
		}
		if c.older.end >= changes[0].end {
			replaced[c.older] = true
		} else if c.previous != nil {
			hasher.Remove(c.slot.key, c.previous)
		}
	}
	return hasher.Finish()
}
