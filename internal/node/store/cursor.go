package store

import (
	"bytes"
	"slices"
	"sort"
)

// cursor walks one run, or one sorted list of changes.
type cursor struct {
	row  row
	age  int // a smaller one hides a larger
	err  error
	lead lead // over the cursor before it in a walker

	log     changeLog
	offsets []uint32
	offset  uint32 // of the row

	tables []*table
	page   int    // of the first table: the next that is not in list
	list   []byte // what is left of a block
	window []byte // pages from page on, read ahead
	ahead  int    // doubles with each read, so that a short scan reads little
	direct bool   // for long reads
	chunk  *[chunkBytes]byte
}

// directBytes is the least that a cursor reads past the page cache. The first pages of a list are often read again.
const directBytes = 64 << 10

func (c *cursor) next() bool {
	if len(c.offsets) > 0 {
		c.row, c.offset, c.offsets = c.log.row(c.offsets[0]), c.offsets[0], c.offsets[1:]
		return true
	}
	for len(c.list) == 0 {
		if len(c.tables) > 0 && c.page == c.tables[0].pages {
			c.tables, c.page = c.tables[1:], 0
		}
		if len(c.tables) == 0 {
			return false
		}
		if c.err = c.nextBlock(); c.err != nil {
			return false
		}
		c.row.key = c.row.key[:0]
	}
	i := itemAt(c.list, 0)
	if i.end() > len(c.list) || i.shared > len(c.row.key) || i.rest == i.value {
		c.err = c.tables[0].damage(c.page - 1)
		return false
	}
	c.row = row{append(c.row.key[:i.shared], c.list[i.rest:i.value]...), c.list[i.value:i.end()], i.deleted()}
	c.list = c.list[i.end():]
	return true
}

func (c *cursor) nextBlock() error {
	t := c.tables[0]
	if len(c.window) == 0 {
		if err := c.read(pageBytes); err != nil {
			return err
		}
	}
	size := blockBytes(c.window)
	if size > (t.pages-c.page)*pageBytes {
		return t.damage(c.page)
	}
	if size > len(c.window) {
		if err := c.read(size); err != nil {
			return err
		}
	}
	list, intact := unsealBlock(c.window[:size], t.place(c.page))
	if !intact {
		return t.damage(c.page)
	}
	c.list, c.window, c.page = list, c.window[size:], c.page+size/pageBytes
	return nil
}

// read fills the window with at least so many bytes.
func (c *cursor) read(least int) error {
	t := c.tables[0]
	size := min(max(least, c.ahead), (t.pages-c.page)*pageBytes)
	if c.chunk == nil {
		c.chunk = chunks.Get().(*[chunkBytes]byte)
	}
	if size > chunkBytes {
		c.window = aligned(size)
	} else {
		c.window = c.chunk[:size]
	}
	direct := c.direct && c.ahead >= directBytes
	c.ahead = min(2*size, chunkBytes)
	return t.readPages(c.window, c.page, direct)
}

func (c *cursor) close() {
	if c.chunk != nil {
		chunks.Put(c.chunk)
	}
}

func (c *cursor) before(other *cursor) bool {
	order := bytes.Compare(c.row.key, other.row.key)
	return order < 0 || order == 0 && c.age < other.age
}

// walker merges cursors, which are added from the newest to the oldest. It must be closed.
type walker struct {
	span   Range
	direct bool
	all    []*cursor
	active []*cursor // in the order of their rows
	err    error
}

func (w *walker) addChanges(c changes) {
	for _, list := range slices.Backward(c.sorted) {
		first := sort.Search(len(list), func(i int) bool { return bytes.Compare(c.log.key(list[i]), w.span.Start) >= 0 })
		if first < len(list) && !w.past(c.log.key(list[first])) {
			w.add(&cursor{log: c.log, offsets: list[first:]}, nil)
		}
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
	c.age, w.all = len(w.all), append(w.all, c)
	for c.next() {
		if bytes.Compare(c.row.key, start) >= 0 {
			w.active = slices.Insert(w.active, 0, c)
			w.sink(nil)
			return
		}
	}
	w.err = c.err
}

// lead says where a key first differs from one that is no greater: the number of that word of eight bytes, and the word.
// Two keys with different leads over one key can be ordered by those alone. That is offset-value coding.
type lead struct {
	number int
	word   uint64
}

func leadOf(key, over []byte) lead {
	number := commonPrefix(key, over) / 8
	return lead{number, firstWord(key[8*number:])}
}

func (l lead) before(other lead) bool {
	return l.number > other.number || l.number == other.number && l.word < other.word
}

// sink moves the first cursor to its place among the others. The second one's lead must be over the key last.
// With a dozen runs, of which the largest is mostly first, that takes fewer comparisons than a heap.
func (w *walker) sink(last []byte) {
	a, c, i := w.active, w.active[0], 1
	for c.lead = leadOf(c.row.key, last); i < len(a) && !c.lead.before(a[i].lead); i++ {
		// If the leads differ, the greater key has the same lead over the smaller one.
		if other := a[i]; c.lead == other.lead {
			if c.before(other) {
				other.lead = leadOf(other.row.key, c.row.key)
				break
			}
			c.lead = leadOf(c.row.key, other.row.key)
		}
		a[i-1] = a[i]
	}
	a[i-1] = c
}

// walk visits the newest row of each key, deleted ones too. It stops at the first error, since the rows of a run that
// cannot be read might hide those of the others.
func (w *walker) walk(visit func(row) (more bool)) error {
	var last []byte
	for len(w.active) > 0 && w.err == nil {
		c := w.active[0]
		if !bytes.Equal(c.row.key, last) {
			if last = append(last[:0], c.row.key...); w.past(last) || !visit(c.row) {
				break
			}
		}
		if c.next() {
			w.sink(last)
		} else {
			w.active, w.err = w.active[1:], c.err
		}
	}
	return w.err
}

// hides tells whether the row that is being visited has met an older one with its key.
func (w *walker) hides() bool {
	c := w.active[0]
	return c.log != nil && c.log[c.offset+replacedByte] != 0 || len(w.active) > 1 && bytes.Equal(c.row.key, w.active[1].row.key)
}

func (w *walker) close() {
	for _, c := range w.all {
		c.close()
	}
}
