package runs

import (
	"bytes"
	"slices"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// lookup is a read that is not yet answered.
type lookup struct {
	read     *kv.Read
	hash     uint64
	nextRun  int
	table    *table
	admitted bool
}

// fetchState is memory that one fetch in a lane leaves to the next.
type fetchState struct {
	runs             []*run
	seeking, reading []lookup
	requests         []direct.Request
	pages            direct.Pages
}

// Fetch implements kv.Store.
func (s *Store) Fetch(reads []kv.Read) error { return kv.InLanes(len(s.lanes), reads, s.FetchLane) }

// FetchLane may run beside itself in other lanes. It takes a few reads at a time, so that the disk starts early.
func (s *Store) FetchLane(lane int, reads []kv.Read) error {
	pinned, f := s.pin(), &s.lanes[lane]
	defer s.unpin(pinned)
	f.runs = append(append(f.runs[:0], pinned...), s.copies...)
	f.pages.Reset()
	for some := range slices.Chunk(reads, 128) {
		if err := s.fetch(f, s.config.Lanes[lane], some); err != nil {
			return err
		}
	}
	return nil
}

// fetch goes in rounds. Each reads one page for each open look-up, and only a filter's mistake needs a second.
func (s *Store) fetch(f *fetchState, reader direct.Reader, reads []kv.Read) error {
	f.seeking = f.seeking[:0]
	for i := range reads {
		hash := kv.Hash(reads[i].Key)
		row, found := s.pending.Get(reads[i].Key, hash)
		if reads[i].Value = row.Value; !found {
			f.seeking = append(f.seeking, lookup{read: &reads[i], hash: hash})
		}
	}
	for len(f.seeking) > 0 {
		f.reading, f.requests = f.reading[:0], f.requests[:0]
		for i := range f.runs {
			f.probe(i)
		}
		if err := reader.ReadAll(f.requests); err != nil {
			return err
		}
		f.seeking = f.seeking[:0] // no run admitted these
		for i, l := range f.reading {
			list, err := direct.Content(f.requests[i].Into)
			if err != nil {
				return err
			}
			if _, l.read.Value = seek(list, l.read.Key); l.read.Value == nil {
				f.seeking = append(f.seeking, l)
			}
		}
	}
	return nil
}

// probe moves the look-ups that a run admits from seeking to reading. The filters have a loop of their own, in
// which the processor overlaps their cache misses.
func (f *fetchState) probe(index int) {
	r := f.runs[index]
	for i := range f.seeking {
		l := &f.seeking[i]
		if l.table = nil; l.nextRun > index {
			continue
		}
		if at := r.search(l.read.Key); at < len(r.tables) && r.tables[at].Keys > 0 && bytes.Compare(r.tables[at].First, l.read.Key) <= 0 {
			l.table = r.tables[at]
		}
	}
	for i := range f.seeking {
		l := &f.seeking[i]
		l.admitted = l.table != nil && l.table.admits(l.hash)
	}
	left := f.seeking[:0]
	for _, l := range f.seeking {
		if !l.admitted {
			left = append(left, l)
			continue
		}
		l.nextRun = index + 1
		f.reading = append(f.reading, l)
		f.requests = append(f.requests, direct.Request{FD: l.table.fd, Offset: int64(l.table.page(l.read.Key)) * direct.Page, Into: f.pages.Take()})
	}
	f.seeking = left
}
