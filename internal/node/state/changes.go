package state

import "slices"

// netChanges is what a stretch of the log does to the rows, all told. A value that the stretch both sets
// and replaces is left out, so a hot row is hashed and stored only once. The bytes are the log's.
type netChanges struct {
	rows []rowChange
	// For each version: its place, and its row's index in rows.
	places  []place
	indexes []int32
}

// gather replaces the changes with those of a stretch that begins no earlier than the store's state.
func (c *netChanges) gather(l *versionLog, from, end place) []rowChange {
	c.rows, c.places, c.indexes = c.rows[:0], c.places[:0], c.indexes[:0]
	for p, v := range l.between(from, end) {
		index := int32(len(c.rows))
		if v.older() >= from {
			older, _ := slices.BinarySearch(c.places, v.older())
			index = c.indexes[older]
			c.rows[index].value = v.value()
		} else {
			c.rows = append(c.rows, rowChange{key: v.key(), previous: v.previous(), value: v.value()})
		}
		c.places, c.indexes = append(c.places, p), append(c.indexes, index)
	}
	return c.rows
}
