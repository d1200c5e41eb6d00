package store

import (
	"bytes"
	"math"
	"slices"
	"sort"
)

// walker merges cursors, which are added from the newest to the oldest. It must be closed.
//
// It is a tree of losers with offset-value coding. So nearly every comparison is of two numbers, and needs no branch.
type walker struct {
	span    Range
	direct  bool
	cursors []*cursor
	err     error

	// Cursor i is the leaf len(cursors)+i, and node n has the children 2n and 2n+1. A node holds the one that lost there,
	// with its lead over the one that won.
	losers []entrant
	winner entrant // with its lead over the winner before it
}

type entrant struct {
	lead   lead
	cursor int
}

// lead says where a key first differs from one that is no greater. Its top bits fall as the two have more in common, and
// the others are the key's leadBytes around that place. If two keys have different leads over one key, they are in the
// order of those, and the greater has the same lead over the smaller.
type lead uint64

const (
	leadBytes      = 6
	sameKey   lead = 0
	noKey     lead = math.MaxUint64 // of a cursor that has ended
)

func leadOf(key []byte, shared int) lead {
	if shared == len(key) {
		return sameKey
	}
	words := uint(shared) / leadBytes
	return lead(MaxKeyBytes-words)<<(8*leadBytes) | lead(firstWord(key[words*leadBytes:])>>(64-8*leadBytes))
}

// addChanges adds a cursor for each layer that has rows in the span. It leaves the index rows out.
func (w *walker) addChanges(c changes) {
	for _, y := range slices.Backward(c.layers) {
		w.addSorted(cursor{log: c.log, offsets: y.sorted}, w.span.Start)
	}
}

// addLists adds the index rows that some changes make. No two lists share a key, so their order means nothing.
func (w *walker) addLists(c changes) {
	for _, y := range slices.Backward(c.layers) {
		for i, name := range y.names {
			listed, start := y.listed[y.starts[i]:y.starts[i+1]], w.span.Start
			if len(listed) == 0 || name < string(start[:min(len(name), len(start))]) || len(w.span.End) > 0 && name >= string(w.span.End) {
				continue
			}
			start, within := bytes.CutPrefix(start, []byte(name))
			if !within {
				start = nil
			}
			w.addSorted(cursor{log: c.log, offsets: listed, name: name, number: i}, start)
		}
	}
}

// addSorted adds a cursor of changes, from the first whose own key is not before start.
func (w *walker) addSorted(c cursor, start []byte) {
	c.offsets = c.offsets[sort.Search(len(c.offsets), func(i int) bool { return bytes.Compare(c.log.key(c.offsets[i]), start) >= 0 }):]
	if c.next() && !w.past(c.row.key) {
		w.cursors = append(w.cursors, &c)
	}
}

// addRun adds a run, unless none of its tables in the span is wanted.
func (w *walker) addRun(r *run, wanted func(*table) bool) {
	start := w.span.Start
	if bytes.Compare(r.from, start) > 0 {
		start = r.from
	}
	tables := r.tables[r.search(start):]
	tables = tables[:sort.Search(len(tables), func(i int) bool { return w.past(tables[i].first) })]
	if w.err != nil || w.past(start) || !slices.ContainsFunc(tables, wanted) {
		return
	}
	c := &cursor{tables: tables, direct: w.direct}
	if c.page, _, w.err = tables[0].find(start); w.err == nil {
		w.add(c, start)
	}
}

func anyTable(*table) bool { return true }

func (w *walker) past(key []byte) bool {
	return len(w.span.End) > 0 && bytes.Compare(key, w.span.End) >= 0
}

func (w *walker) add(c *cursor, start []byte) {
	for c.next() {
		if bytes.Compare(c.row.key, start) >= 0 {
			w.cursors = append(w.cursors, c)
			return
		}
	}
	c.close()
	w.err = c.err
}

// start goes to the first row, once all cursors have been added.
func (w *walker) start() {
	if w.winner.lead = noKey; len(w.cursors) > 0 && w.err == nil {
		w.losers = make([]entrant, len(w.cursors))
		w.winner = w.play(1)
	}
}

// play fills a subtree, and returns its winner.
func (w *walker) play(node int) (winner entrant) {
	if leaf := node - len(w.cursors); leaf >= 0 {
		return entrant{leadOf(w.cursors[leaf].row.key, 0), leaf}
	}
	winner, w.losers[node] = w.compare(w.play(2*node), w.play(2*node+1))
	return winner
}

// compare goes by the whole keys, and then by age.
func (w *walker) compare(a, b entrant) (winner, loser entrant) {
	if a.cursor > b.cursor {
		a, b = b, a
	}
	newer, older := w.cursors[a.cursor].row.key, w.cursors[b.cursor].row.key
	shared := commonPrefix(newer, older)
	if shared == len(newer) || shared < len(older) && newer[shared] < older[shared] {
		return a, entrant{leadOf(older, shared), b.cursor}
	}
	return b, entrant{leadOf(newer, shared), a.cursor}
}

// more tells whether the walker is at a row. It ends at the first error, since the rows of a run that cannot be read might
// hide those of the others.
func (w *walker) more() bool { return w.winner.lead != noKey }

// first returns the cursor that is at the row.
func (w *walker) first() *cursor { return w.cursors[w.winner.cursor] }

// isHidden tells whether the row has the key of the one before it, which is newer.
func (w *walker) isHidden() bool { return w.winner.lead == sameKey }

// advance goes to the next row, also if that is hidden.
func (w *walker) advance() {
	c, losers, rising := w.first(), w.losers, entrant{noKey, w.winner.cursor}
	if c.next() {
		rising.lead = leadOf(c.row.key, c.shared)
	} else if c.err != nil {
		w.winner, w.err = rising, c.err
		return
	}
	for node := uint(len(losers)+rising.cursor) / 2; node > 0; node /= 2 {
		staying := losers[node]
		if staying.lead == rising.lead && rising.lead != noKey {
			rising, losers[node] = w.compare(rising, staying)
			continue
		}
		if staying.lead < rising.lead {
			rising, staying = staying, rising
		}
		losers[node] = staying
	}
	w.winner = rising
}

// walk visits the newest row of each key, deleted ones too.
func (w *walker) walk(visit func(*row) (more bool)) error {
	for w.start(); w.more(); w.advance() {
		if r := &w.first().row; !w.isHidden() && (w.past(r.key) || !visit(r)) {
			break
		}
	}
	return w.err
}

// hides tells whether the row has met an older one with its key.
func (w *walker) hides() bool {
	for node := (len(w.losers) + w.winner.cursor) / 2; node > 0; node /= 2 {
		if w.losers[node].lead == sameKey {
			return true
		}
	}
	return false
}

func (w *walker) close() {
	for _, c := range w.cursors {
		c.close()
	}
}
