package runs

import (
	"bytes"
	"errors"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// cursor walks one run.
type cursor struct {
	row kv.Row
	age int // a smaller one shadows a larger
	err error

	tables []*table
	page   int // the next to read
	ahead  int // doubles with each page, so that a short scan reads little
	list   []byte
	window direct.Window
}

func (c *cursor) next() bool {
	for len(c.list) == 0 {
		if len(c.tables) > 0 && c.page == c.tables[0].Pages {
			c.tables, c.page = c.tables[1:], 0
		}
		if len(c.tables) == 0 {
			return false
		}
		var b []byte
		if b, c.err = c.window.From(c.tables[0].file, int64(c.page)*direct.Page, c.ahead); c.err != nil {
			return false
		}
		if c.list, c.err = direct.Content(b); c.err != nil {
			return false
		}
		c.page, c.ahead = c.page+1, min(2*c.ahead, direct.Chunk)
	}
	key, value, end, class := entryAt(c.list, 0)
	c.row.Key = append(c.row.Key[:c.list[0]], c.list[key:value]...)
	c.row.Value, c.row.Class, c.list = c.list[value:end], class, c.list[end:]
	return true
}

func (c *cursor) before(other *cursor) bool {
	order := bytes.Compare(c.row.Key, other.row.Key)
	return order < 0 || order == 0 && c.age < other.age
}

// sink moves the first cursor to its place among the others, which are in order. With a dozen runs, of which the
// largest is mostly first, that takes fewer comparisons than a heap.
func sink(cursors []*cursor) {
	for i := 1; i < len(cursors) && cursors[i].before(cursors[i-1]); i++ {
		cursors[i], cursors[i-1] = cursors[i-1], cursors[i]
	}
}

// walk visits the newest version of each key from a given one on, deletions included.
func walk(runs []*run, from []byte, visit func(kv.Row) (more bool)) (err error) {
	var cursors []*cursor
	for age, r := range runs {
		c := &cursor{age: age, tables: r.tables[r.search(from):], ahead: direct.Page}
		defer func() {
			c.window.Release()
			err = errors.Join(err, c.err)
		}()
		if len(c.tables) > 0 {
			c.page = c.tables[0].page(from)
		}
		more := c.next()
		for more && bytes.Compare(c.row.Key, from) < 0 {
			more = c.next()
		}
		if more {
			cursors = append([]*cursor{c}, cursors...)
			sink(cursors)
		} else if c.err != nil {
			return nil
		}
	}
	var last []byte
	for len(cursors) > 0 {
		c := cursors[0]
		if !bytes.Equal(c.row.Key, last) {
			if last = append(last[:0], c.row.Key...); !visit(c.row) {
				break
			}
		}
		if c.next() {
			sink(cursors)
		} else if cursors = cursors[1:]; c.err != nil {
			break
		}
	}
	return nil
}
