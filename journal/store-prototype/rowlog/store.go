// Package rowlog keeps live rows in a circular log with a hash index in memory. At 47 bits a key that index cannot
// cover final rows, and it has no order, so those and the index rows go to package runs.
//
// Two keys with the same tag and buckets in one page would be confused. A real store would begin a new page.
package rowlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/runs"
)

// Store implements kv.Store.
type Store struct {
	dir         string
	rest        *runs.Store
	lanes       []lane
	flushWrites uint64
	position    uint64

	shards [shardCount]shard
	index  []byte // their memory

	file                 *os.File
	fd                   int
	filePages            uint64
	head, tail, openedAt uint64 // pages since the log began
	written              atomic.Uint64
	recent, list         []byte // list is the tail page's records
	jobs, spareJobs      chan *flushJob

	// Scratch space.
	window  direct.Window
	records []record
	changes []kv.Row
}

// lane is what one goroutine needs for its share of a Fetch.
type lane struct {
	reader   direct.Reader
	pages    direct.Pages
	requests []direct.Request
	asked    []*kv.Read
	others   []kv.Read
}

// rowsPerPage sizes the file: cleaning keeps it to twice the live rows, and it has a tenth to spare.
const rowsPerPage = 36

// Open opens or creates a store for a fixed number of live rows.
func Open(dir string, live int, config runs.Config) (s *Store, err error) {
	s = &Store{
		dir: dir, flushWrites: uint64(config.FlushWrites), filePages: uint64(live)*22/10/rowsPerPage + 10*recentPages,
		recent: direct.Buffer(recentPages * direct.Page), jobs: make(chan *flushJob, 2), spareJobs: make(chan *flushJob, 2),
	}
	s.spareJobs <- new(flushJob)
	s.spareJobs <- new(flushJob)
	for _, reader := range config.Lanes {
		s.lanes = append(s.lanes, lane{reader: reader})
	}
	config.AroundFlush = s.aroundFlush
	if s.rest, err = runs.Open(dir, config); err != nil {
		return nil, err
	}
	size := live*100/loadPercent/bucketSlots/shardCount + 64
	var buckets []bucket
	if buckets, s.index, err = direct.Map[bucket](size * shardCount); err != nil {
		return nil, err
	}
	_ = unix.Madvise(s.index, unix.MADV_HUGEPAGE) // only a matter of speed
	for i := range s.shards {
		s.shards[i] = buckets[i*size:][:size]
	}
	if s.file, err = os.OpenFile(filepath.Join(dir, "log"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600); err != nil {
		return nil, err
	}
	s.fd, s.position = int(s.file.Fd()), s.rest.Position()
	err = errors.Join(unix.Fallocate(s.fd, 0, 0, int64(s.filePages)*direct.Page), s.recover())
	s.openedAt, s.list = s.tail, direct.Room(s.recentPage(s.tail))
	s.written.Store(s.tail)
	return s, err
}

// Position implements kv.Store.
func (s *Store) Position() uint64 { return s.rest.Position() }

// Fetch implements kv.Store.
func (s *Store) Fetch(reads []kv.Read) error { return kv.InLanes(len(s.lanes), reads, s.fetchLane) }

func (s *Store) fetchLane(number int, reads []kv.Read) error {
	l := &s.lanes[number]
	l.requests, l.asked = l.requests[:0], l.asked[:0]
	l.pages.Reset()
	var scratch [4]place
	for i := range reads {
		read, hash := &reads[i], kv.Hash(reads[i].Key)
		if read.Value = nil; !kv.MayBeLive(read.Key) {
			continue
		}
		for _, p := range s.shards[shardOf(hash)].appendPlaces(scratch[:0], hash) {
			if list, ok, err := s.inMemory(p); err != nil {
				return err
			} else if !ok {
				l.asked = append(l.asked, read)
				l.requests = append(l.requests, direct.Request{FD: s.fd, Offset: int64(p) * direct.Page, Into: l.pages.Take()})
			} else if read.Value == nil {
				read.Value = find(list, read.Key)
			}
		}
	}
	if err := l.reader.ReadAll(l.requests); err != nil {
		return err
	}
	for i, read := range l.asked {
		if list, err := direct.Content(l.requests[i].Into); err != nil {
			return err
		} else if read.Value == nil {
			read.Value = find(list, read.Key)
		}
	}
	l.asked, l.others = l.asked[:0], l.others[:0]
	for i := range reads {
		if reads[i].Value == nil {
			l.asked, l.others = append(l.asked, &reads[i]), append(l.others, reads[i])
		}
	}
	err := s.rest.FetchLane(number, l.others)
	for i, read := range l.asked {
		read.Value = l.others[i].Value
	}
	return err
}

// locate returns the page of a row that is known to be in the log. It reads only if the index offers several.
func (s *Store) locate(key []byte, hash uint64) (place, error) {
	var scratch [4]place
	places := s.shards[shardOf(hash)].appendPlaces(scratch[:0], hash)
	if len(places) == 1 {
		return places[0], nil
	}
	for _, p := range places {
		list, ok, err := s.inMemory(p)
		if !ok {
			var page [direct.Page]byte
			if _, err = direct.ReadAt(s.file, page[:], int64(p)*direct.Page); err == nil {
				list, err = direct.Content(page[:])
			}
		}
		if err != nil || find(list, key) != nil {
			return p, err
		}
	}
	return nowhere, fmt.Errorf("the log lacks row %q", key)
}

// Apply implements kv.Store.
func (s *Store) Apply(changes []kv.Row, position uint64) error {
	s.changes, s.position = s.changes[:0], position
	before := s.tail
	for _, change := range changes {
		if change.Class != kv.Live {
			s.changes, change.Value = append(s.changes, change), nil
		}
		if change.Class == kv.Live || change.Replaces {
			if err := s.put(change); err != nil {
				return err
			}
		}
	}
	for turns := 3 * (s.tail - before); turns > 0 && s.tail-s.head > s.filePages*10/11; turns-- {
		if err := s.clean(); err != nil {
			return err
		}
	}
	if s.rest.Due(position) {
		bounds, err := s.beginFlush(position)
		if err != nil {
			return err
		}
		s.changes = append(s.changes, bounds)
	}
	return s.rest.Apply(s.changes, position)
}

func (s *Store) put(row kv.Row) (err error) {
	r, hash := record{row.Key, row.Value, nowhere}, kv.Hash(row.Key)
	if row.Replaces {
		if r.from, err = s.locate(row.Key, hash); err != nil {
			return err
		}
	}
	return s.append(r, hash)
}

// Flush implements kv.Store.
func (s *Store) Flush() error {
	bounds, err := s.beginFlush(s.position)
	if err != nil {
		return err
	}
	return errors.Join(s.rest.Apply([]kv.Row{bounds}, s.position), s.rest.Flush())
}

// Scan implements kv.Store, but only while nothing is written. For any range of bills it must read the whole log,
// and sort what it finds in memory.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte) bool) (err error) {
	var found, records []record
	var arena []byte
	var window direct.Window
	defer window.Release()
	for page := s.head; page < s.tail && kv.MayBeLive(prefix); page++ {
		if records, err = s.appendRecords(records[:0], &window, page); err != nil {
			return err
		}
		for _, r := range s.current(slices.DeleteFunc(records, func(r record) bool { return !bytes.HasPrefix(r.key, prefix) }), page) {
			if cap(arena)-len(arena) < direct.Page {
				arena = make([]byte, 0, 1<<20)
			}
			arena = append(append(arena[len(arena):], r.key...), r.value...)
			found = append(found, record{key: arena[:len(r.key)], value: arena[len(r.key):]})
		}
	}
	slices.SortFunc(found, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	more := true
	visitUpTo := func(key []byte) {
		for ; more && len(found) > 0 && (key == nil || bytes.Compare(found[0].key, key) < 0); found = found[1:] {
			more = visit(found[0].key, found[0].value)
		}
	}
	err = s.rest.Scan(prefix, func(key, value []byte) bool {
		visitUpTo(key)
		more = more && visit(key, value)
		return more
	})
	visitUpTo(nil)
	return err
}

// Describe implements kv.Store.
func (s *Store) Describe() string {
	return fmt.Sprintf("log %d MiB, index %d MB; %s", (s.tail-s.head)*direct.Page>>20, len(s.index)/1e6, s.rest.Describe())
}

// withoutLive is a source of all other rows.
type withoutLive struct{ kv.Source }

func (w withoutLive) Ranges(classes kv.Classes, age, ages int) []kv.Range {
	return w.Source.Ranges(classes&^kv.Of(kv.Live), age, ages)
}

// Load fills an empty store.
func (s *Store) Load(source kv.Source) error {
	for _, rows := range source.Ranges(kv.Of(kv.Live), 0, 1) {
		for row := range rows {
			err := s.put(row)
			if err == nil && s.tail-s.written.Load() > recentPages/2 {
				err = s.writePages(s.tail)
			}
			if err != nil {
				return err
			}
		}
	}
	err := errors.Join(s.rest.Load(withoutLive{source}), s.Flush())
	for i := 0; i < shardCount && err == nil; i++ {
		err = direct.Replace(s.dir, shardName(i), s.appendShard(nil, i))
	}
	return err
}
