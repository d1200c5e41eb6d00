package state

import "bytes"

// gatherBytes is more than a turn changes. Leaders of 0.2.0 had no turns, and could make a unit that rewrites the
// same rows for gigabytes.
const gatherBytes = 16 << 20

// gathered holds the net changes of the rest of such a unit. A unit is kept or undone whole, so the log need not have
// the versions between.
type gathered struct {
	byKey map[string]*touchedRow
	rows  []*touchedRow
}

func (g *gathered) find(key []byte) *touchedRow {
	if g == nil {
		return nil
	}
	return g.byKey[string(key)]
}

// add keeps the row's value from before its first change.
func (g *gathered) add(row *touchedRow) {
	kept := g.find(row.key)
	if kept == nil {
		kept = new(*row)
		kept.key = bytes.Clone(row.key)
		g.byKey[string(row.key)], g.rows = kept, append(g.rows, kept)
	}
	kept.value = bytes.Clone(row.value)
}

// gather keeps the changes of later entries out of the log, until acceptGathered.
func (t *txn) gather() {
	if t.gathered == nil {
		t.gathered = &gathered{byKey: map[string]*touchedRow{}}
	}
}

// acceptGathered is accept for all that has been gathered.
func (t *txn) acceptGathered() (total int64) {
	g := t.gathered
	if t.gathered = nil; g == nil {
		return 0
	}
	for _, row := range g.rows {
		t.rows, *row = append(t.rows, *row), touchedRow{} // so that no row is in memory twice for long
		total += t.accept()
	}
	return total
}
