package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

// This file reads what is left of damaged tables. The caller must check the rows against their digest.

// Remain is the newest version of a row that can still be read.
type Remain struct {
	Value   []byte
	Deleted bool
	Sure    bool // no bad block can have a newer one
}

// Remains returns, by key, the flushed rows from start up to end, which must not lie past NextBlock(start). An empty end means
// no limit. It mends a block that has one wrong bit, passes over other bad ones, and tells whether there were none.
func (v *View) Remains(start, end []byte) (rows map[string]Remain, whole bool) {
	rows, whole = map[string]Remain{}, true
	for _, r := range v.version.runs {
		from := slices.MaxFunc([][]byte{start, r.from}, bytes.Compare)
		within := func(key []byte) bool {
			return bytes.Compare(key, from) >= 0 && (len(end) == 0 || bytes.Compare(key, end) < 0)
		}
		t := r.tableOf(from)
		if t == nil || !within(from) {
			continue
		}
		page, pages, err := t.find(from)
		if err == nil {
			_, err = t.visitBlock(page, t.mendedBlock(page, pages), func(found *row) {
				if _, hidden := rows[string(found.key)]; !hidden && within(found.key) {
					rows[string(found.key)] = Remain{bytes.Clone(found.value), found.deleted, whole}
				}
			})
		}
		whole = whole && err == nil
	}
	return rows, whole
}

// mendedBlock returns a block with its one wrong bit put right, or nil if that is not what it needs.
func (t *table) mendedBlock(page, pages int) []byte {
	block := aligned(pages * pageBytes)
	if t.readPages(block, page, false) != nil {
		return nil
	}
	bit, found := disk.WrongBit(binary.LittleEndian.Uint32(block), disk.Checksum(t.place(page), block[4:]), len(block)-4)
	if !found {
		return nil
	}
	block[bit/8] ^= 1 << (bit % 8)
	return block
}

// visitBlock lends out the rows of the block that begins at a page, and returns how many pages it has. It reads the block unless it is given it.
func (t *table) visitBlock(page int, block []byte, visit func(*row)) (pages int, err error) {
	c := cursor{tables: []*table{t}, page: page, window: block}
	defer c.close()
	for c.next() {
		if visit(&c.row); len(c.list) == 0 {
			return c.page - page, nil
		}
	}
	if c.err == nil { // No block is empty.
		c.err = t.damage(page)
	}
	return 0, c.err
}

// rebuildSeparators reads the whole table. Bad pages that adjoin become one block, in which every key that they may hold is sought.
func (t *table) rebuildSeparators() (separators, error) {
	var w separatorWriter
	next, afterBad := bytes.Clone(t.first), false // the least key that the next page may hold
	for page := 0; page < t.pages; {
		var first, last []byte
		pages, err := t.visitBlock(page, nil, func(r *row) {
			if last = append(last[:0], r.key...); first == nil {
				first = bytes.Clone(r.key)
			}
		})
		if err == nil {
			w.add(first, page, pages)
			next = slices.Concat(last, []byte{0})
		} else if !afterBad {
			w.add(next, page, 1)
		}
		page, afterBad = page+max(pages, 1), err != nil
	}
	rebuilt, ok := parseSeparators(w.appendTo(nil))
	if !ok {
		return rebuilt, t.damage(t.pages)
	}
	return rebuilt, nil
}
