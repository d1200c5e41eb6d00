package ledger

import (
	"sync/atomic"

	"tidewater.example/tidewater/internal/treehash"
	"tidewater.example/tidewater/internal/wake"
)

// hashShare is the fewest entries that are left for another core at a time. A core is woken only for sharesPerWake
// of them, which is about 50 microseconds of work.
const (
	hashShare     = 32
	sharesPerWake = 4
)

// hashing lets the tree trail the entries. A leader's entry begins with its time, which is known only in order, so its
// hash cannot be made ahead. But whole bundles can be hashed on other cores, while the next entries are made.
type hashing struct {
	from   atomic.Uint64 // the first position that has no hashes yet, or 0 if all have
	handed Span          // whole bundles from there on
	shares *wake.Shares[unhashed]
}

// unhashed is some entries of a window.
type unhashed struct {
	w *window
	Span
}

// hash makes the entries' leaves, and the nodes that those complete within their bundles.
func (u unhashed) hash() {
	hasher := treehash.New()
	defer hasher.Release()
	for position := u.First; position < u.End; position++ {
		hasher.QueueLeaf(u.w.leaf(position), u.w.entry(position))
	}
	u.w.complete(hasher, u.Span, 0, u.w.height)
}

// AppendUnhashed is Append for entries, after the first, whose leaf hashes nobody has made. Node and RootAt know
// nothing of them until Hash. It is for the ordered goroutine.
func (l *Ledger) AppendUnhashed(entries [][]byte) {
	h, inBundle := &l.hashing, uint64(1)<<l.options.BundleHeight-1
	if size := l.size.Load(); h.from.Load() == 0 {
		h.from.Store(size)
		h.handed.First = (size + inBundle) &^ inBundle
		h.handed.End = h.handed.First
	}
	l.add(entries, nil)
	if end := l.size.Load() &^ inBundle; end >= h.handed.End+hashShare && !l.options.Inline {
		h.shares.Hand(unhashed{l.window.Load(), Span{h.handed.End, end}})
		h.handed.End = end
	}
}

// Help hashes entries that the ordered goroutine has left for other cores. Any goroutine may call it.
func (l *Ledger) Help() { l.hashing.shares.Help() }

// HashThrough is Hash, unless the tree covers the first size entries already.
func (l *Ledger) HashThrough(size uint64) {
	if size > l.hashing.from.Load() {
		l.Hash()
	}
}

// Hash brings the tree up to the last entry. It is for the ordered goroutine, whose other methods call it as they need.
func (l *Ledger) Hash() {
	h := &l.hashing
	from := h.from.Load()
	if from == 0 {
		return
	}
	w, size := l.window.Load(), l.size.Load()
	unhashed{w, Span{from, min(h.handed.First, size)}}.hash()
	unhashed{w, Span{h.handed.End, size}}.hash()
	h.shares.Finish()
	w.complete(l.hasher, Span{from, size}, w.height, allLevels)
	h.from.Store(0)
}
