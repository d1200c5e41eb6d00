package pack

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	"tidewater.example/tidewater/merkle"
)

// Writer makes a pack. The same bundles always give the same bytes.
type Writer struct {
	layout  Layout
	to      io.Writer
	name    Name
	edge    *merkle.Edge // at the end so far
	tree    Hashes       // the edge at the start, and each subtree of a page or more
	rows    []row
	pending []byte
	flushed int64
	sum     hash.Hash

	splitter splitter
}

// NewWriter begins a pack at a bundle's first position. It takes the tree's edge there from nodes.
func NewWriter(layout Layout, to io.Writer, first uint64, nodes merkle.Nodes) (w *Writer, err error) {
	w = &Writer{layout: layout, to: to, name: Name{First: first, End: first}, tree: Hashes{}, sum: sha256.New()}
	for s := range Cover(0, first) {
		if w.tree[s], err = nodes.Node(s.Level, s.Index); err != nil {
			return nil, err
		}
	}
	w.edge, err = merkle.EdgeAt(w.tree, first)
	return w, err
}

// End returns the position of the next bundle.
func (w *Writer) End() uint64 { return w.name.End }

// Add adds the next bundle, and returns how many bytes wait for Flush.
func (w *Writer) Add(b *Bundle) (pending int) {
	height := w.layout.BundleHeight
	if b.First != w.name.End || b.record == nil && len(b.Entries) != 1<<height {
		panic(fmt.Sprintf("a pack that ends at %d is given %d entries from %d", w.name.End, len(b.Entries), b.First))
	}
	described := row{root: b.Root, waypoint: b.Waypoint != nil, offset: w.flushed + int64(len(w.pending))}
	if b.record != nil {
		w.pending, described.lengths = append(w.pending, b.record...), b.lengths
	} else {
		w.pending, described.lengths = w.appendRecord(w.pending, b)
	}
	w.rows = append(w.rows, described)
	w.edge.AppendSubtree(height, b.Root, func(level int, index uint64, hash merkle.Hash) {
		if level >= w.layout.PageHeight {
			w.tree[Subtree{level, index}] = hash
		}
	})
	w.name.End += 1 << height
	return len(w.pending)
}

// Flush writes what has been added, in one piece.
func (w *Writer) Flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	w.sum.Write(w.pending)
	_, err := w.to.Write(w.pending)
	w.flushed, w.pending = w.flushed+int64(len(w.pending)), w.pending[:0]
	return err
}

// Finish writes the index, after at least one bundle. It returns the pack's name, and the root at its end.
func (w *Writer) Finish() (Name, merkle.Hash, error) {
	for s := range Cover(0, w.name.End) {
		w.tree[s], _ = w.edge.Node(s.Level, s.Index) // Those are its subtrees.
	}
	for at, rows := w.name.First, w.rows; len(rows) > 0; {
		_, end := w.layout.pageAround(w.name, at)
		count := (end - at) >> w.layout.BundleHeight
		w.pending = w.layout.appendPage(w.pending, at, w.name.End, rows[:count], w.tree)
		at, rows = end, rows[count:]
	}
	if err := w.Flush(); err != nil {
		return Name{}, merkle.Hash{}, err
	}
	w.sum.Sum(w.name.Hash[:0])
	return w.name, w.edge.Root(), nil
}
