package store

import (
	"bytes"
	"slices"
)

// View is the rows after one Write. It is safe for concurrent use, and keeps its files on disk until it is closed.
type View struct {
	at             Progress
	active, frozen changes
	held           [2]*memtable
	version        *version
	leftOut        int  // of the version's oldest runs
	direct         bool // long reads pass the page cache by
}

// View returns the state after the last Write, whether flushed or not. It is cheap, and never delays a Write.
func (s *Store) View() (*View, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.current == nil {
		return nil, ErrClosed
	}
	return &View{
		at: s.active.at, active: s.active.hold(), frozen: s.frozen.hold(), held: [2]*memtable{s.active, s.frozen}, version: s.current.hold(),
		direct: s.current.direct(),
	}, nil
}

// RecentView is View without the archive, and without the older runs once the newer ones have so many bytes. It lacks
// the rows that have not changed lately, and each row that it has is right. It reads through the page cache, as Preload does.
func (s *Store) RecentView(bytes uint64) (*View, error) {
	v, err := s.View()
	if err != nil {
		return nil, err
	}
	v.direct = false
	for i, r := range v.runs() {
		if r.tier > baseTier || r.diskBytes > bytes {
			v.leftOut = len(v.version.runs) - i
			break
		}
		bytes -= r.diskBytes
	}
	return v, nil
}

func (v *View) runs() []*run { return v.version.runs[:len(v.version.runs)-v.leftOut] }

// Within returns the keys of a range that are also in another, which must have an End, and tells whether there are any.
func (r Range) Within(other Range) (Range, bool) {
	if bytes.Compare(r.Start, other.Start) > 0 {
		other.Start = r.Start
	}
	if len(r.End) > 0 && bytes.Compare(r.End, other.End) < 0 {
		other.End = r.End
	}
	return other, bytes.Compare(other.Start, other.End) < 0
}

// Progress returns that of the view's Write.
func (v *View) Progress() Progress { return v.at }

// Close must be called once, after all other calls have returned.
func (v *View) Close() {
	v.held[0].release()
	v.held[1].release()
	v.version.release()
}

// Scan visits the rows from start up to end in order, until visit returns false. An empty end means no limit.
// The bytes are only lent.
func (v *View) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	w := walker{span: Range{Start: start, End: end}, direct: v.direct}
	defer w.close()
	w.addLists(v.active)
	w.addLists(v.frozen)
	wanted := func(t *table) bool { return t.hasIndex }
	if len(start) == 0 || len(end) == 0 || !v.version.store.isIndex(start) || !v.version.store.isIndex(end) {
		wanted = anyTable
		w.addChanges(v.active)
		w.addChanges(v.frozen)
	}
	for _, r := range v.runs() {
		w.addRun(r, wanted)
	}
	return w.walk(func(r *row) bool { return r.deleted || visit(r.key, r.value) })
}

// Ranges cuts all keys into at most limit ranges, of about so many bytes each if that allows. Index rows weigh nothing,
// and so do rows that are not flushed.
func (v *View) Ranges(size uint64, limit int) []Range {
	samples, total := v.samples(size)
	size = max(size, total/uint64(max(limit, 1))+1)
	ranges := []Range{{}}
	for _, sample := range samples {
		last := &ranges[len(ranges)-1]
		if last.Bytes >= size && len(ranges) < limit && bytes.Compare(sample.Start, last.Start) > 0 {
			last.End = bytes.Clone(sample.Start)
			ranges = append(ranges, Range{Start: last.End})
		}
		ranges[len(ranges)-1].Bytes += sample.Bytes
	}
	return ranges
}

// samples returns, in order, keys from the separators with the bytes that follow each, several for a range of some size.
func (v *View) samples(size uint64) (samples []Range, total uint64) {
	step := int(max(1, min(size/(16*separatorGroup*pageBytes), 1<<20)))
	for _, r := range v.runs() {
		for _, t := range r.tables {
			groups := t.separators.groups()
			for i := 0; i < groups; i += step {
				if key := t.separators.firstKey(i); len(key) > 0 && !v.version.store.isIndex(key) && bytes.Compare(key, r.from) >= 0 {
					weight := uint64(t.pages * pageBytes / groups * min(step, groups-i))
					samples, total = append(samples, Range{Start: key, Bytes: weight}), total+weight
				}
			}
		}
	}
	slices.SortFunc(samples, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	return samples, total
}
