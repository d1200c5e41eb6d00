package ledger

import (
	"math/bits"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/treehash"
	"tidewater.example/tidewater/merkle"
)

// bundle is an aligned run of entries, with every tree node whose last leaf is one of them.
type bundle struct {
	entries  [][]byte
	nodes    []merkle.Hash // in the order in which appending completes them
	waypoint atomic.Pointer[entry.Certificate]
}

// nodesBefore returns how many tree nodes the first n leaves complete.
func nodesBefore(n uint64) uint64 { return 2*n - uint64(bits.OnesCount64(n)) }

// window is the part of the ledger from a bundle boundary on, in memory.
//
// Its fields never change, and a slot of a bundle is written only while its position is uncommitted.
// So any goroutine reads committed positions without a lock.
type window struct {
	height  int
	first   uint64
	edge    *[64]merkle.Hash // by level: the complete subtrees that make up the tree of size first
	bundles []*bundle
	spare   []bundle // for the next positions
}

// newWindow returns an empty window. edge is as merkle.Edge gives it, the largest subtree first.
func newWindow(height int, first uint64, edge []merkle.Hash) *window {
	w := &window{height: height, first: first, edge: new([64]merkle.Hash)}
	for rest := first; rest != 0; rest &= rest - 1 {
		w.edge[bits.TrailingZeros64(rest)] = edge[bits.OnesCount64(rest)-1]
	}
	return w
}

func (w *window) locate(position uint64) (b *bundle, slot uint64) {
	return w.bundles[(position-w.first)>>w.height], position & (1<<w.height - 1)
}

func (w *window) entry(position uint64) []byte {
	b, slot := w.locate(position)
	return b.entries[slot]
}

// Node returns ErrMissing for a node that ends before the window and is not on its edge.
func (w *window) Node(level int, index uint64) (merkle.Hash, error) {
	if last := (index+1)<<level - 1; last >= w.first {
		b, slot := w.locate(last)
		return b.nodes[nodesBefore(slot)+uint64(level)], nil
	}
	if index&1 == 0 && index+1 == w.first>>level {
		return w.edge[level], nil
	}
	return merkle.Hash{}, ErrMissing
}

// put sets the entry that follows the last one. It returns a new window if that needs a new bundle.
func (w *window) put(hasher *treehash.Hasher, position uint64, data []byte, leaf merkle.Hash) *window {
	w = w.putUnhashed(position, data)
	*w.leaf(position) = leaf
	w.complete(hasher, Span{position, position + 1}, 0, allLevels)
	return w
}

func (w *window) putUnhashed(position uint64, data []byte) *window {
	if (position-w.first)>>w.height == uint64(len(w.bundles)) {
		grown := *w
		if len(grown.spare) == 0 {
			grown.spare = newBundles(w.height, position>>w.height)
		}
		grown.bundles, grown.spare = append(w.bundles, &grown.spare[0]), grown.spare[1:] // The old window never looks past its own length.
		w = &grown
	}
	b, slot := w.locate(position)
	b.entries[slot] = data
	return w
}

// newBundles makes the next few bundles together, from the one with this number on.
func newBundles(height int, number uint64) []bundle {
	const count = 15 // whose hashes nearly fill 32 KiB, the most that Go allocates without a lock
	bundles, entries := make([]bundle, count), make([][]byte, count<<height)
	nodes := make([]merkle.Hash, nodesBefore((number+count)<<height)-nodesBefore(number<<height))
	for i := range bundles {
		b, own := &bundles[i], nodesBefore((number+1)<<height)-nodesBefore(number<<height)
		b.entries, b.nodes = entries[:1<<height:1<<height], nodes[:own:own]
		entries, nodes, number = entries[1<<height:], nodes[own:], number+1
	}
	return bundles
}

// leaf returns where the hash of an entry lies.
func (w *window) leaf(position uint64) *merkle.Hash {
	b, slot := w.locate(position)
	return &b.nodes[nodesBefore(slot)]
}

const allLevels = 64

// complete makes the nodes that end within a span, above a level at which it has its nodes, and up to the level top.
func (w *window) complete(hasher *treehash.Hasher, span Span, level, top int) {
	for hasher.Flush(); level < top && span.First>>(level+1) < span.End>>(level+1); level++ {
		for index := span.First >> (level + 1); index < span.End>>(level+1); index++ {
			left, _ := w.Node(level, 2*index) // a left sibling is in the window or on its edge
			b, slot := w.locate((index+1)<<(level+1) - 1)
			completed := b.nodes[nodesBefore(slot):]
			hasher.QueueNode(&completed[level+1], &left, &completed[level])
		}
		hasher.Flush()
	}
}

// from returns the window without what precedes first, a bundle boundary.
func (w *window) from(first uint64) *window {
	edge, _ := merkle.EdgeAt(w, first) // as in put
	later := newWindow(w.height, first, edge.Hashes())
	later.bundles = append(make([]*bundle, 0, len(w.bundles)), w.bundles[(first-w.first)>>w.height:]...)
	return later
}

// bundle returns the whole bundle that begins at a position.
func (w *window) bundle(position uint64) (*pack.Bundle, error) {
	b, _ := w.locate(position)
	root, err := w.Node(w.height, position>>w.height)
	return &pack.Bundle{First: position, Root: root, Waypoint: b.waypoint.Load(), Entries: b.entries}, err
}

// cost estimates the memory that an entry takes in a window.
func cost(data []byte) int {
	const sliceAndTwoHashes = 24 + 2*32
	return len(data) + sliceAndTwoHashes
}
