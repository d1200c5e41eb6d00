package client

import "slices"

// backlog holds the batches that are no longer new. Those that a new write waits for go to its front.
type backlog struct {
	hurried line
	waiting line // the rest; it may also hold hurried ones, but never at its head
	ration  ration
}

func (k *backlog) empty() bool { return len(k.hurried)+len(k.waiting) == 0 }

func (k *backlog) push(b *batch) {
	if b.waiting = !b.hurried; b.hurried {
		k.hurried = append(k.hurried, b)
	} else {
		k.waiting = append(k.waiting, b)
	}
}

// hurry puts a batch at the front, now or once it comes to the backlog.
func (k *backlog) hurry(b *batch) {
	if b.hurried = true; b.waiting {
		k.push(b)
		k.trim()
	}
}

func (k *backlog) trim() {
	for len(k.waiting) > 0 && k.waiting[0].hurried {
		k.waiting.pop()
	}
	if k.empty() {
		k.hurried, k.waiting = nil, nil
	}
}

// head returns the batch at the front. The backlog must not be empty.
func (k *backlog) head() *batch {
	if len(k.hurried) > 0 {
		return k.hurried[0]
	}
	return k.waiting[0]
}

// first returns the head if that may leave, or else nil.
func (k *backlog) first() *batch {
	if len(k.hurried) == 0 && (len(k.waiting) == 0 || k.ration.usedUp()) {
		return nil
	}
	return k.head()
}

// take removes the first batch.
func (k *backlog) take(b *batch) {
	if b.waiting, b.old = false, true; b.hurried {
		k.hurried.pop()
	} else {
		k.waiting.pop()
	}
	k.trim()
}

func isHurried(b *batch) bool { return b.hurried }

func (k *backlog) all() []*batch {
	return slices.Concat(k.hurried, slices.DeleteFunc(slices.Clone(k.waiting), isHurried))
}

func (k *backlog) drop(unwanted func(*batch) bool) {
	k.hurried = slices.DeleteFunc(k.hurried, unwanted)
	k.waiting = slices.DeleteFunc(k.waiting, func(b *batch) bool { return isHurried(b) || unwanted(b) })
	k.trim()
}
