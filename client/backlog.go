package client

import (
	"cmp"
	"hash/maphash"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// backlog holds the batches that are no longer new, and knows which of them touch the same documents.
// A new batch never passes one of those. It joins the backlog instead, and takes them to its front.
type backlog struct {
	hurried line              // each comes after all that it must not pass
	waiting line              // the rest; it may also hold hurried ones, but never at its head
	last    map[uint64]*batch // by subject
	scratch []byte
}

// ties are a batch's place in the backlog. Only a batch that meets a backlog has them.
type ties struct {
	subjects []uint64 // hashes, so a rare collision only keeps an order that did not matter
	earlier  []*batch // the one before it on each subject
	hurried  bool
	gone     bool
	room     [2]uint64
}

var hashSeed = maphash.MakeSeed()

func (k *backlog) empty() bool { return len(k.hurried)+len(k.waiting) == 0 }

// subjectsOf returns the rows and references that a batch's writes touch.
func (k *backlog) subjectsOf(b *batch) []uint64 {
	if b.ties != nil {
		return b.ties.subjects
	}
	if k.scratch == nil {
		k.scratch = make([]byte, 0, 2*entry.MaxDocumentLength)
	}
	t := new(ties)
	b.ties, t.subjects = t, t.room[:0]
	for _, p := range b.writes {
		write, err := entry.ParseWrite(p.body)
		if err != nil || p.governing {
			t.subjects = append(t.subjects, 0) // proposals and votes keep their order among themselves
			continue
		}
		trade.Keys(k.scratch, write, func(key []byte) { t.subjects = append(t.subjects, maphash.Bytes(hashSeed, key)) })
		if write.Ref != "" {
			t.subjects = append(t.subjects, maphash.String(hashSeed, write.Ref))
		}
	}
	return t.subjects
}

// holdsBack tells whether a new batch shares a subject with one in the backlog.
func (k *backlog) holdsBack(b *batch) bool {
	return !k.empty() && slices.ContainsFunc(k.subjectsOf(b), func(subject uint64) bool { return k.last[subject] != nil })
}

func (k *backlog) index(b *batch) {
	if k.last == nil {
		k.last = map[uint64]*batch{}
	}
	for _, subject := range k.subjectsOf(b) {
		if before := k.last[subject]; before != nil && before != b {
			b.ties.earlier = append(b.ties.earlier, before)
		}
		k.last[subject] = b
	}
}

func (k *backlog) push(b *batch) {
	k.index(b)
	k.waiting = append(k.waiting, b)
}

// hurry adds a new batch to the front of the backlog, behind all that it must not pass.
func (k *backlog) hurry(b *batch) {
	k.index(b)
	start := len(k.hurried)
	b.ties.hurried, k.hurried = true, append(k.hurried, b)
	for i := start; i < len(k.hurried); i++ {
		for _, before := range k.hurried[i].ties.earlier {
			if t := before.ties; !t.hurried && !t.gone {
				t.hurried, k.hurried = true, append(k.hurried, before)
			}
		}
	}
	slices.SortFunc(k.hurried[start:], func(a, b *batch) int { return cmp.Compare(a.order, b.order) })
	k.trim()
}

func (k *backlog) trim() {
	for len(k.waiting) > 0 && k.waiting[0].ties.hurried {
		k.waiting.pop()
	}
	if k.empty() {
		*k = backlog{}
	}
}

func (k *backlog) first() *batch {
	if len(k.hurried) > 0 {
		return k.hurried[0]
	}
	return k.waiting[0]
}

// take removes the first batch.
func (k *backlog) take(b *batch) {
	if b.ties.hurried {
		k.hurried.pop()
	} else {
		k.waiting.pop()
	}
	b.ties.gone, b.ties.earlier = true, nil
	for _, subject := range b.ties.subjects {
		if k.last[subject] == b {
			delete(k.last, subject)
		}
	}
	k.trim()
}

func isHurried(b *batch) bool { return b.ties.hurried }

func (k *backlog) all() []*batch {
	return slices.Concat(k.hurried, slices.DeleteFunc(slices.Clone(k.waiting), isHurried))
}

// drop removes batches, and ties the others anew, since one that is dropped may have been the link between two.
func (k *backlog) drop(unwanted func(*batch) bool) {
	k.hurried = slices.DeleteFunc(k.hurried, unwanted)
	k.waiting = slices.DeleteFunc(k.waiting, func(b *batch) bool { return isHurried(b) || unwanted(b) })
	clear(k.last)
	for _, b := range slices.Concat(k.hurried, k.waiting) {
		b.ties.earlier = nil
		k.index(b)
	}
	k.trim()
}
