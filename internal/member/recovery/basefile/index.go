package basefile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// Is tells whether a path is that of a regular file which begins as a base does.
func Is(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	header := make([]byte, len(fileHeader))
	_, err = io.ReadFull(file, header)
	return err == nil && string(header) == fileHeader
}

// Index reads a base at any position, for a later recovery. Nothing that it gives is checked, so its caller must replay it.
type Index struct {
	Start, End uint64 // Start is the size of its state, or 0 if it has none
	StartRoot  merkle.Hash
	Carried    []Carried
	Outlines   [][]byte
	// Certificate is its last, or nil. Confirmed says that its entries have the root which that names.
	Certificate *entry.Certificate
	Confirmed   bool
	// Last is the tree just before its last root entry, as that entry has it. If the file has an end mark, it is the whole tree.
	Last merkle.Prefix
	// Marked says that the file has an end mark, and that its entries have the root in that.
	Marked bool
	// Damage is set if some entries disagree with the root entry after them. All others can still be read.
	Damage error

	file   io.ReaderAt
	pieces []piece
	// Of the last read, since the next one mostly follows it.
	loaded       *piece
	entries      [][]byte
	certificates []*entry.Certificate
}

// Carried is a stretch of earlier history without its entries, which Read gives.
type Carried struct {
	ledger.Span
	Edge, Proof []merkle.Hash
	Waypoints   []*entry.Certificate
}

// piece is about BatchBytes of entries in a row, with the certificates among them.
type piece struct {
	before      *merkle.Edge
	end         uint64
	offset, len int64
}

// NewIndex reads a base through. With an error it still returns all that came before.
func NewIndex(ctx context.Context, file io.ReaderAt) (*Index, error) {
	x := &Index{file: file}
	section := io.NewSectionReader(file, 0, math.MaxInt64)
	b := &Reader{in: bufio.NewReaderSize(section, BatchBytes)}
	offset := func() int64 {
		read, _ := section.Seek(0, io.SeekCurrent) // That cannot fail.
		return read - int64(b.in.Buffered())
	}
	_, err := b.in.Discard(len(fileHeader))
	tree, atStart := new(merkle.Edge), new(merkle.Edge)
	var last []byte      // entry
	var stretch *Carried // nil between stretches
	for begins := true; err == nil; err = cmp.Or(err, ctx.Err()) {
		if begins {
			x.pieces = append(x.pieces, piece{before: tree.Clone(), offset: offset()})
		}
		kind, content, unread := b.record()
		if errors.Is(unread, io.EOF) && (x.Marked || endsBase(last)) {
			return x, nil
		} else if unread != nil || x.Marked {
			return x, cmp.Or(unlessEnd(unread), ErrDamaged)
		}
		p, r := &x.pieces[len(x.pieces)-1], entry.NewReader(content)
		switch begins = true; kind {
		case recordEntry:
			x.take(content, tree)
			last, p.end, p.len = content, tree.Size(), offset()-p.offset
			begins = p.len >= BatchBytes
		case recordCertificate:
			c := r.Certificate()
			if whole := r.Finish("certificate") == nil; whole && stretch != nil {
				stretch.Waypoints = append(stretch.Waypoints, c)
			} else if whole && c.Size > tree.Size() {
				x.Certificate, x.Confirmed = c, false
			}
			begins = false
		case recordEdge:
			s := readEdge(&r)
			stretch = &Carried{Span: ledger.Span{First: s.First}, Edge: s.Edge}
			tree, err = treeAfter(s)
		case recordState:
			x.Start, atStart, err = tree.Size(), tree.Clone(), state.SkipRows(b.in)
			x.StartRoot, stretch = tree.Root(), nil
		case recordEnd:
			if root := tree.Root(); !bytes.Equal(content, root[:]) {
				return x, ErrDamaged
			}
			x.Marked, x.Last = true, merkle.Prefix{Size: tree.Size(), Root: tree.Root()}
		case recordOutline:
			x.Outlines = append(x.Outlines, content)
		case recordProof:
			if stretch != nil {
				stretch.End, stretch.Proof = tree.Size(), r.Hashes(entry.MaxPathLength+1)
				x.Carried = append(x.Carried, *stretch)
			}
			tree, last, stretch = atStart.Clone(), nil, nil
		default:
			err = ErrDamaged
		}
	}
	return x, err
}

// endsBase tells whether a base can end with an entry and no mark. nil stands for the end of its earlier history.
func endsBase(last []byte) bool {
	return last == nil || slices.Contains([]entry.Kind{entry.KindRoot, entry.KindOrder, entry.KindGenesis}, entry.KindOf(last))
}

func (x *Index) take(e []byte, tree *merkle.Edge) {
	if entry.KindOf(e) == entry.KindRoot {
		root, err := entry.ParseRoot(e)
		if x.Damage == nil && (err != nil || root.Tree != tree.Root()) {
			x.Damage = fmt.Errorf("an entry up to position %d is damaged", tree.Size())
		}
		if err == nil && tree.Size() > x.Last.Size {
			x.Last = merkle.Prefix{Size: tree.Size(), Root: root.Tree}
		}
	}
	tree.Append(merkle.LeafHash(e))
	x.End = max(x.End, tree.Size())
	if c := x.Certificate; c != nil && c.Size == tree.Size() {
		x.Confirmed = c.Root == tree.Root()
	}
}

// Reopen returns a Reader of the whole file.
func (x *Index) Reopen() (*Reader, error) { return Open(io.NewSectionReader(x.file, 0, math.MaxInt64)) }

// Read returns some entries from a position on, and the certificates that lie near them.
func (x *Index) Read(from uint64) ([][]byte, []*entry.Certificate, error) {
	if err := x.load(from); err != nil {
		return nil, nil, err
	}
	return x.entries[from-x.loaded.before.Size():], x.certificates, nil
}

// EdgeAt returns the tree just before an entry that the base has.
func (x *Index) EdgeAt(position uint64) (*merkle.Edge, error) {
	if err := x.load(position); err != nil {
		return nil, err
	}
	tree := x.loaded.before.Clone()
	for _, e := range x.entries[:position-tree.Size()] {
		tree.Append(merkle.LeafHash(e))
	}
	return tree, nil
}

func (x *Index) load(position uint64) error {
	has := func(p piece) bool { return p.before.Size() <= position && position < p.end }
	if x.loaded != nil && has(*x.loaded) {
		return nil
	}
	i := slices.IndexFunc(x.pieces, has)
	if i < 0 {
		return errors.New("the base lacks it, since it starts at a later state")
	}
	p := &x.pieces[i]
	x.loaded, x.entries, x.certificates = nil, nil, nil
	for b := (&Reader{in: bufio.NewReader(io.NewSectionReader(x.file, p.offset, p.len))}); p.before.Size()+uint64(len(x.entries)) < p.end; {
		kind, content, err := b.record()
		if r := entry.NewReader(content); err != nil {
			return err
		} else if kind == recordEntry {
			x.entries = append(x.entries, content)
		} else if c := r.Certificate(); r.Finish("certificate") == nil {
			x.certificates = append(x.certificates, c)
		}
	}
	x.loaded = p
	return nil
}
