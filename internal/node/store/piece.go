package store

import (
	"bytes"
	"slices"
)

// piece is the keys that one core merges in one step.
type piece struct {
	*merge
	span Range
	// endsWhenFull says that the piece is alone, and sets its own end once it has filled a table.
	endsWhenFull bool

	kept, archived             writer
	keptTables, archivedTables []*table
}

// divide gives a step its pieces, at most one for each core.
func (m *merge) divide(cores int, bytesPerSecond int64) {
	spans := []Range{{}}
	if cores > 1 {
		spans = spansOf(m.inputs, m.store.tuning.tablePages)
	}
	for _, span := range spans[:min(cores, len(spans))] {
		f, p := m.store.folder, &pace{ctx: m.store.ctx, bytesPerSecond: bytesPerSecond}
		m.pieces = append(m.pieces, &piece{
			merge: m, span: span, endsWhenFull: cores == 1,
			kept: writer{folder: f, tier: m.into, pace: p}, archived: writer{folder: f, tier: archiveTier, pace: p},
		})
	}
}

// spansOf cuts the keys that are left of a merge's inputs into spans, in each of which those have about so many pages.
func spansOf(inputs []*run, pages int) []Range {
	const marksPerSpan = 64
	type mark struct {
		key   []byte
		pages int // that follow it in its table
	}
	var marks []mark
	step := max(1, pages/marksPerSpan/separatorGroup)
	for _, r := range inputs {
		for _, t := range r.tables {
			for i, groups := 0, t.separators.groups(); i < groups; i += step {
				key := t.first // The first separator has only one byte of it.
				if i > 0 {
					key = t.separators.firstKey(i)
				}
				if bytes.Compare(key, r.from) > 0 {
					marks = append(marks, mark{key, t.pages * min(step, groups-i) / groups})
				}
			}
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return bytes.Compare(a.key, b.key) })
	spans, filled := []Range{{}}, 0
	for _, mark := range marks {
		if last := &spans[len(spans)-1]; filled >= pages && bytes.Compare(mark.key, last.Start) > 0 {
			last.End = bytes.Clone(mark.key)
			spans, filled = append(spans, Range{Start: last.End}), 0
		}
		filled += mark.pages
	}
	return spans
}

// write merges the piece's rows into tables, and syncs and opens those.
func (p *piece) write() (err error) {
	if err = p.copyRows(); err == nil {
		p.keptTables, err = p.store.finish(&p.kept, p.direct())
	}
	if err == nil {
		p.archivedTables, err = p.store.finish(&p.archived, p.direct())
	}
	return err
}

func (p *piece) copyRows() error {
	s := p.store
	rows := walker{span: p.span, direct: p.direct()}
	defer rows.close()
	for _, r := range p.inputs {
		rows.addRun(r, anyTable)
	}
	older := p.runs[slices.Index(p.runs, p.inputs[len(p.inputs)-1])+1:]
	return rows.walk(func(r *row) bool {
		w := &p.kept
		switch {
		case p.endsWhenFull && (p.kept.full() || p.archived.full()):
			p.span.End = bytes.Clone(r.key)
			return false
		case r.deleted && (p.into >= baseTier || rows.hides()) && !s.mayHold(older, r.key):
			return true
		case p.into == baseTier && !s.isIndex(r.key) && (r.deleted || s.IsFinal(r.key, r.value)):
			w = &p.archived
		}
		if w.full() {
			_ = w.cut() // The writer keeps the error.
		}
		w.add(r)
		return w.err == nil
	})
}
