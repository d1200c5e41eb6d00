package state

import (
	"bytes"
	"slices"
)

// sortRows sorts rows whose keys agree in their first depth bytes, using as many spare rows.
//
// It is a radix sort from the first byte. Keys share long prefixes, such as a list and a member's
// name, which a comparison sort would read again at every step.
func sortRows(rows, spare []Row, depth int) {
	const few = 24
	if len(rows) <= few {
		slices.SortFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key[depth:], b.Key[depth:]) })
		return
	}
	shared := rows[0].Key[depth:]
	for i := 1; i < len(rows) && len(shared) > 0; i++ {
		for !bytes.HasPrefix(rows[i].Key[depth:], shared) {
			shared = shared[:len(shared)-1]
		}
	}
	depth += len(shared)
	bucket := func(row *Row) int { // 0 for keys that end here, which are equal
		if len(row.Key) == depth {
			return 0
		}
		return 1 + int(row.Key[depth])
	}
	var next [258]int32
	for i := range rows {
		next[bucket(&rows[i])+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	for i := range rows {
		at := &next[bucket(&rows[i])]
		spare[*at] = rows[i]
		*at++
	}
	copy(rows, spare)
	for i := range 256 { // each bucket now begins where the one before has ended
		if from, to := next[i], next[i+1]; to-from > 1 {
			sortRows(rows[from:to], spare[from:to], depth+1)
		}
	}
}
