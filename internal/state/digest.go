package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/state/lthash"
)

// hashShare is how many changes are worth handing to another core: about 150 microseconds of work,
// where waking that core may cost 30.
const hashShare = 128

// digester keeps the sum of all rows. Hashing costs more than the rules do, so it runs beside the
// ordered goroutine, which waits for it only at a root entry.
type digester struct {
	handed  int // changes at the start of the log that are in the sum, or on their way
	running sync.WaitGroup
	mutex   sync.Mutex
	sum     lthash.Sum
}

// offer starts hashing the log's new changes, if there are enough of them.
func (d *digester) offer(log []*change) {
	if share := log[d.handed:]; len(share) >= hashShare {
		d.handed = len(log)
		d.running.Go(func() { d.add(share) })
	}
}

// settle returns the sum after the whole log.
func (d *digester) settle(log []*change) *lthash.Sum {
	if d.handed < len(log) {
		d.add(log[d.handed:])
		d.handed = len(log)
	}
	d.running.Wait()
	return &d.sum
}

// rewind takes all but the first count changes of the log out of the sum.
func (d *digester) rewind(log []*change, count int) {
	if count < d.handed {
		d.running.Wait()
		difference := differenceOf(log[count:d.handed])
		d.sum.Subtract(&difference)
		d.handed = count
	}
}

func (d *digester) add(changes []*change) {
	difference := differenceOf(changes)
	d.mutex.Lock()
	d.sum.Add(&difference)
	d.mutex.Unlock()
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
