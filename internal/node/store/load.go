package store

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// lookupsAtOnce bounds the look-ups of a Load that are open, and the pages that it reads together. So it bounds its
// memory, and lets the disk start early on a large one.
const lookupsAtOnce = 256

// lookup is a key that is not yet answered.
type lookup struct {
	index     int
	hash      uint64
	tables    []*table // whose filters are asked next, and together
	inArchive bool     // Most rows that exist are live, so the archive waits.
	table     *table   // to be read
}

// answer is a row that a memtable has, or nil for one that it has deleted.
type answer struct {
	index int
	value []byte
}

// loader is memory that one Load leaves to the next.
type loader struct {
	keys    [][]byte
	found   func(int, []byte)
	version *version
	held    [2]*memtable // if there are answers

	hashes                    []uint64
	answers                   []answer
	unknown, seeking, reading []lookup
	admitted                  []bool
	slots                     []*byte
	requests                  []request
	pages                     []byte
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

// Load looks up keys, all in the state after one Write, and issues their reads together. It calls found once for each,
// in any order and on the caller's goroutine, with nil for no row. The value is only lent. After an error some keys
// have had no call.
func (s *Store) Load(keys [][]byte, found func(i int, value []byte)) error {
	l := loaders.Get().(*loader)
	defer l.recycle()
	l.keys, l.found = keys, found
	if err := l.askMemtables(s); err != nil {
		return err
	}
	defer l.version.release()
	for _, a := range l.answers {
		found(a.index, a.value)
	}
	for some := range slices.Chunk(l.unknown, lookupsAtOnce) {
		if err := l.askRuns(some); err != nil {
			return err
		}
	}
	return nil
}

// Get returns a copy of a row's value, or nil if there is no such row.
func (s *Store) Get(key []byte) (value []byte, err error) {
	err = s.Load([][]byte{key}, func(_ int, lent []byte) { value = slices.Clone(lent) })
	return value, err
}

// WentToDiskWithin tells whether a look-up has had to wait for the disk of late.
func (s *Store) WentToDiskWithin(d time.Duration) bool {
	last := s.wentToDisk.Load()
	return last != nil && time.Since(*last) < d
}

func (l *loader) recycle() {
	l.held[0].release()
	l.held[1].release()
	clear(l.held[:])
	clear(l.answers)
	l.keys, l.found, l.version, l.answers, l.unknown = nil, nil, nil, l.answers[:0], l.unknown[:0]
	loaders.Put(l)
}

func (r row) answer() []byte {
	if r.deleted {
		return nil
	}
	return r.value
}

func (l *loader) askMemtables(s *Store) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.current == nil {
		return ErrClosed
	}
	l.version = s.current.hold()
	l.hashes = l.hashes[:0]
	for _, key := range l.keys {
		l.hashes = append(l.hashes, uint64(memtableHash(key))<<32)
	}
	if s.active.touch(l.hashes); s.frozen != nil {
		s.frozen.touch(l.hashes)
	}
	for i, key := range l.keys {
		hash := uint32(l.hashes[i] >> 32)
		r, known := s.active.get(key, hash)
		if !known && s.frozen != nil {
			r, known = s.frozen.get(key, hash)
		}
		if known || len(key) == 0 || s.isIndex(key) {
			l.answers = append(l.answers, answer{i, r.answer()})
		} else {
			l.unknown = append(l.unknown, lookup{index: i})
		}
	}
	if len(l.answers) > 0 {
		l.held = [2]*memtable{s.active, s.frozen}
		s.active.hold()
		s.frozen.hold()
	}
	return nil
}

// askRuns goes in rounds. Each reads one block for each open look-up, and only a filter's mistake needs a second.
func (l *loader) askRuns(lookups []lookup) error {
	s := l.version.store
	l.seeking = append(l.seeking[:0], lookups...)
	for i := range l.seeking {
		k := &l.seeking[i]
		k.hash, k.tables = s.secret.hash(l.keys[k.index]), l.version.live.tablesOf(l.keys[k.index])
	}
	for len(l.seeking) > 0 {
		for l.reading = l.reading[:0]; len(l.seeking) > 0; {
			l.probe()
		}
		if len(l.reading) > 0 {
			s.reads.Add(uint64(len(l.reading)))
			if err := l.read(); err != nil {
				return err
			}
		}
	}
	return nil
}

// probe asks the next filters of every look-up in seeking. It moves those that one admits to reading, and answers those
// that have no table left.
func (l *loader) probe() {
	admitted := l.admitted[:0]
	for rest := l.seeking; len(rest) > 0; {
		some := rest[:l.touchFilters(rest)]
		for i := range some {
			for _, t := range some[i].tables {
				admitted = append(admitted, t.filter.admits(some[i].hash))
			}
		}
		rest = rest[len(some):]
	}
	l.admitted = admitted
	left := l.seeking[:0]
	for _, k := range l.seeking {
		count := len(k.tables)
		if i := slices.Index(admitted[:count], true); i >= 0 {
			k.table, k.tables = k.tables[i], k.tables[i+1:]
			l.reading = append(l.reading, k)
		} else if !k.inArchive {
			k.tables, k.inArchive = l.version.archive.tablesOf(l.keys[k.index]), true
			left = append(left, k)
		} else {
			l.found(k.index, nil)
		}
		admitted = admitted[count:]
	}
	l.seeking = left
}

// touchedSlots is about how many places in filters are fetched together. Each lies on another page of memory, and with
// thousands the processor would have forgotten where the first ones are by the time that they are used.
const touchedSlots = 192

// touchFilters brings into the processor's cache what probe will read for the first few look-ups, and returns how many those are.
// Asked one by one, each filter costs a whole miss.
func (l *loader) touchFilters(lookups []lookup) (count int) {
	slots := l.slots[:0]
	for ; count < len(lookups) && len(slots) < touchedSlots; count++ {
		k := &lookups[count]
		for _, t := range k.tables {
			slots = t.filter.appendSlots(slots, k.hash)
		}
	}
	touch(slots)
	clear(slots) // The tables may go.
	l.slots = slots
	return count
}

// read answers the look-ups in reading, or moves them back to seeking.
func (l *loader) read() error {
	for left := l.reading; len(left) > 0; left = left[len(l.requests):] {
		if err := l.readSome(left); err != nil {
			return err
		}
	}
	return nil
}

// plan makes requests for the first few look-ups: as many as fit in lookupsAtOnce pages and can have their files open, and at least one.
func (l *loader) plan(lookups []lookup) error {
	l.requests = l.requests[:0]
	used := 0
	for i, k := range lookups {
		if i%bisectionsAtOnce == 0 && len(lookups) > 1 {
			l.touchSeparators(lookups[i:min(len(lookups), i+bisectionsAtOnce)])
		}
		page, pages, err := k.table.find(l.keys[k.index])
		if err != nil {
			return err
		}
		size := pages * pageBytes
		if used > 0 && used+size > lookupsAtOnce*pageBytes {
			break
		}
		file, err := k.table.open(used > 0)
		if errors.Is(err, errAllInUse) {
			break
		} else if err != nil {
			return err
		}
		if used+size > len(l.pages) { // The earlier requests keep the old memory.
			l.pages = aligned(max(used+size, min(2*(used+size), lookupsAtOnce*pageBytes)))
		}
		direct := l.version.direct() && !k.table.preloaded.Load()
		l.requests, used = append(l.requests, request{file: file, page: page, into: l.pages[used:][:size], direct: direct}), used+size
	}
	return nil
}

func (l *loader) readSome(lookups []lookup) error {
	defer func() {
		for _, r := range l.requests {
			r.file.release()
		}
		clear(l.requests)
	}()
	if err := l.plan(lookups); err != nil {
		return err
	}
	if waited, err := readAll(l.requests); err != nil {
		return err
	} else if waited {
		l.version.store.wentToDisk.Store(new(time.Now()))
	}
	for i, k := range lookups[:len(l.requests)] {
		r := &l.requests[i]
		list, intact := unsealBlock(r.into, k.table.place(r.page))
		switch count, last, equal := seek(list, l.keys[k.index]); {
		case !intact || count < 0:
			return k.table.damage(r.page)
		case equal:
			l.found(k.index, row{value: list[last.value:last.end()], deleted: last.deleted()}.answer())
		default:
			l.seeking = append(l.seeking, k)
		}
	}
	return nil
}
