package book

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// Filter selects documents. A field that is zero selects all.
type Filter struct {
	Kind         trade.Kind
	Customers    []string // any of them
	Unread       []string // the marks of documents that may have one of those customers, since they have one that could not be read
	Part         string   // of the number, in upper case; only a part with a slash may reach into the issuer's name
	State        byte
	Since, Until entry.Time // the first and last moment at which it may have entered the book
	Before       int64      // the Next of the page before
	Limit        int
}

// Found is a page of a search, newest first.
type Found struct {
	Place
	Documents []Document
	Next      int64
	Counts    [math.MaxUint8 + 1]int // by state, on all pages, of what the filter selects but for its State
	// Unreadable counts those that are not selected, but might be if their numbers and customers were known.
	Unreadable int
}

// Search returns a page of the documents that a filter selects.
func (b Book) Search(f Filter) (*Found, error) {
	s := &search{Filter: f, part: []byte(f.Part), withIssuer: bytes.ContainsRune([]byte(f.Part), '/')}
	return &s.found, b.read(func(t *txn) {
		s.found.Place = t.place()
		s.scan(t)
		for i, serial := range s.serials {
			d := &s.found.Documents[i]
			t.each(func(row *sqlite3.Stmt) {
				_, d.ID, _ = trade.SplitKey(row.ColumnRawBlob(0))
				d.Changed, d.Value = entry.Time(row.ColumnInt64(1)), row.ColumnBlob(2, nil)
			}, "SELECT key, changed, value FROM documents WHERE serial = ?", serial)
			if d.ID == "" {
				t.garbled()
			}
		}
	})
}

type search struct {
	Filter
	part       []byte
	withIssuer bool
	found      Found
	serials    []int64 // of found.Documents
	lines      [blockLines]line
}

func (s *search) scan(t *txn) {
	if len(s.Customers) == 0 {
		t.each(func(row *sqlite3.Stmt) { s.scanBlock(t, row, math.MaxUint64, math.MaxUint64) }, "SELECT number, lines FROM blocks ORDER BY number DESC")
		return
	}
	marked, possible := t.marksOf(s.Customers), t.marksOf(slices.Concat(s.Customers, s.Unread))
	for _, block := range slices.Backward(slices.Sorted(maps.Keys(possible))) {
		t.each(func(row *sqlite3.Stmt) { s.scanBlock(t, row, marked[block], possible[block]) }, "SELECT number, lines FROM blocks WHERE number = ?", block)
	}
}

// marksOf returns, for each block, the bits of the lines that have any of some customers.
func (t *txn) marksOf(parties []string) map[int64]uint64 {
	marked := map[int64]uint64{}
	for _, party := range parties {
		t.each(func(row *sqlite3.Stmt) { marked[row.ColumnInt64(0)] |= uint64(row.ColumnInt64(1)) }, "SELECT block, marked FROM customers WHERE party = ?", party)
	}
	return marked
}

// scanBlock considers those of a block's lines whose bits are set in possible. Only those in marked are known to have the customer.
func (s *search) scanBlock(t *txn, row *sqlite3.Stmt, marked, possible uint64) {
	block, lines := row.ColumnInt64(0), t.parseLines(s.lines[:0], row.ColumnRawBlob(1))
	for index := len(lines) - 1; index >= 0; index-- {
		l := &lines[index]
		if possible>>index&1 == 0 || s.Kind != 0 && l.kind != s.Kind || l.entered < s.Since || s.Until != 0 && l.entered > s.Until {
			continue
		}
		inState := s.State == 0 || l.state == s.State
		if hasPart := s.hasPart(l); !hasPart || marked>>index&1 == 0 {
			if inState && (hasPart || l.lacksNumber()) {
				s.found.Unreadable++
			}
			continue
		}
		s.found.Counts[l.state]++
		switch serial := serialAt(block, index); {
		case !inState, s.Before != 0 && serial >= s.Before:
		case len(s.serials) < s.Limit:
			s.serials = append(s.serials, serial)
			s.found.Documents = append(s.found.Documents, Document{Kind: l.kind, State: l.state, Entered: l.entered})
		case len(s.serials) > 0:
			s.found.Next = s.serials[len(s.serials)-1]
		}
	}
}

func (s *search) hasPart(l *line) bool {
	if len(s.part) == 0 {
		return true
	}
	text, start := l.number, bytes.IndexByte(l.number, '/')+1
	if s.withIssuer {
		return bytes.Contains(text, s.part) && (!l.lacksNumber() || bytes.Contains(text[:start], s.part))
	}
	return bytes.Contains(text[start:], s.part) && !l.lacksNumber()
}

// lacksNumber tells whether a line has a sealed id, in upper case, in place of its number.
func (l *line) lacksNumber() bool {
	end := len(l.number) - trade.SealedIDLength
	return end > 0 && bytes.HasSuffix(l.number[:end], []byte("/~S"))
}
