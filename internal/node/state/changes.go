package state

import (
	"iter"
	"slices"
)

// netChanges is what a stretch of the log does to the rows, all told. A value that the stretch both sets
// and replaces is left out, so a hot row is hashed and stored only once. The bytes are the log's.
type netChanges struct {
	rows []struct{ first, last address } // of its versions
	// For each version: its place, and its row's index in rows.
	places  []address
	indexes []int32
}

// pieceVersions are netted at a time. They are still in the processor's cache when their rows are used.
const pieceVersions = 512

// inPieces yields the changes of a stretch that begins no earlier than the store's state. A row comes once for each piece that changes it.
func (c *netChanges) inPieces(l *versionLog, from, end address) iter.Seq[rowChange] {
	return func(yield func(rowChange) bool) {
		for at := from; at < end; {
			at = c.gather(l, at, end)
			for _, row := range c.rows {
				if first := l.at(row.first); !yield(rowChange{first.key(), first.previous(), l.at(row.last).value()}) {
					return
				}
			}
		}
	}
}

// gather replaces the changes with those of a stretch's first piece, and returns where that ends.
func (c *netChanges) gather(l *versionLog, from, end address) address {
	c.rows, c.places, c.indexes = c.rows[:0], c.places[:0], c.indexes[:0]
	touched := from
	for p, v := range l.between(from, end) {
		if len(c.places) == pieceVersions {
			return p
		} else if p >= touched {
			touched = l.touch(p, end)
		}
		index := int32(len(c.rows))
		if v.older() >= from {
			older, _ := slices.BinarySearch(c.places, v.older())
			index = c.indexes[older]
			c.rows[index].last = p
		} else {
			c.rows = append(c.rows, struct{ first, last address }{p, p})
		}
		c.places = append(c.places, p)
		c.indexes = append(c.indexes, index)
	}
	return end
}
