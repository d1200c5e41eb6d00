package intake

import (
	"cmp"
	"slices"
	"time"
)

// A new write may follow an old write on the same document or record, and would then wait behind the whole
// backlog. So an old batch becomes new as soon as a new one follows it, whether it waits at the desk or at the leader.

// index lets later batches find an old one by its requests.
func (l *line) index(b *Batch) {
	for _, s := range b.summaries {
		l.byRequest[s.id] = b
	}
}

func (l *line) unindex(b *Batch) {
	for _, s := range b.summaries {
		if l.byRequest[s.id] == b {
			delete(l.byRequest, s.id)
		}
	}
}

// hurry makes the batches of an old line new that b follows. The leader hears from next which of those it has already.
func (d *Desk) hurry(now time.Duration, old *line, b, next *Batch) {
	for _, id := range slices.Concat(b.After...) {
		earlier := old.byRequest[id]
		if earlier == nil {
			continue
		}
		old.unindex(earlier)
		switch earlier.Old = false; {
		case earlier.flying && len(next.Hurries) < maxItems:
			next.Hurries = append(next.Hurries, earlier.ID)
			d.hurry(now, old, earlier, next)
		case old.waiting.remove(earlier):
			d.waiting, old.waitingWeight = d.waiting-1, old.waitingWeight-earlier.weight
			d.requeue(now, earlier)
			d.hurry(now, old, earlier, earlier)
		}
	}
	if b == next {
		slices.Sort(b.Hurries)
	}
}

// remove reports false if a batch is not in a list that is in the order of arrival.
func (f *fifo) remove(b *Batch) bool {
	if f.empty() {
		return false
	}
	f.first() // which sorts it
	i, found := slices.BinarySearchFunc(f.slots[f.head:], b.number, func(p slot, number uint64) int { return cmp.Compare(p.batch.number, number) })
	if found {
		f.slots = slices.Delete(f.slots, f.head+i, f.head+i+1)
	}
	return found
}

// Awaits tells whether an old copy from the same node must be judged before this one.
func (f *Forward) Awaits(old *Forward) bool {
	_, found := slices.BinarySearch(f.Hurries, old.ID)
	return found
}
