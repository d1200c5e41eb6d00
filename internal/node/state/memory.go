package state

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// maxPins bounds the snapshots that a store keeps. The oldest goes first.
const maxPins = 3

// MemoryStore is a store for simulations. It outlives the machines that use it, as a disk would.
type MemoryStore struct {
	mutex sync.Mutex
	rows  map[string][]byte
	at    progress
	pins  []*MemoryStore // never changed once pinned
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore { return new(MemoryStore) }

// Size returns the number of entries that the store reflects.
func (s *MemoryStore) Size() uint64 { return s.progress().size }

// Clone returns an independent copy.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &MemoryStore{rows: maps.Clone(s.rows), at: s.at, pins: slices.Clone(s.pins)}
}

// Snapshots returns the sizes at which the store is pinned, in ascending order.
func (s *MemoryStore) Snapshots() (sizes []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pin := range s.pins {
		sizes = append(sizes, pin.at.size)
	}
	return sizes
}

// Snapshot returns a copy of the state that was pinned at size, or nil if there is none.
func (s *MemoryStore) Snapshot(size uint64) *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pin := range s.pins {
		if pin.at.size == size {
			return pin.Clone()
		}
	}
	return nil
}

// CopyTo puts the state into a folder, as a disk would hold it. root is its last entry.
func (s *MemoryStore) CopyTo(config Config, root *entry.Root) error {
	at := s.progress()
	im, err := NewImport(config, at.size, root, []KeyRange{{}})
	if err != nil {
		return err
	}
	defer im.Close()
	rows := &Snapshot{since: at.sum.since, scan: func(span KeyRange, visit func(key, value []byte) bool) error {
		return s.scan(span, func(uint64) {}, visit)
	}}
	if _, err := im.take(0, func(add func(key, value []byte) error) error { return rows.Rows(KeyRange{}, nil, add) }); err != nil {
		return err
	}
	return im.Finish()
}

func (s *MemoryStore) progress() progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.at
}

func (s *MemoryStore) get(key []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rows[string(key)], nil
}

func (s *MemoryStore) load(keys [][]byte, found func(int, []byte)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, key := range keys {
		found(i, s.rows[string(key)])
	}
	return nil
}

// scan derives the index rows as it goes, which is slow but plainly right.
func (s *MemoryStore) scan(span KeyRange, begin func(uint64), visit func(key, value []byte) bool) error {
	found := map[string][]byte{}
	s.mutex.Lock()
	size := s.at.size
	for key, value := range s.rows {
		found[key] = value
		trade.Index([]byte(key), value, func(indexKey []byte) { found[string(indexKey)] = []byte{} })
	}
	s.mutex.Unlock()
	begin(size)
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if span.contains([]byte(key)) && !visit([]byte(key), found[key]) {
			break
		}
	}
	return nil
}

func (s *MemoryStore) write(rows iter.Seq[rowChange], at *progress) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rows == nil {
		s.rows = map[string][]byte{}
	}
	for row := range rows {
		if row.value == nil {
			delete(s.rows, string(row.key))
		} else {
			s.rows[string(row.key)] = slices.Clone(row.value)
		}
	}
	s.at = *at
	return nil
}

func (s *MemoryStore) save() error { return nil }

func (s *MemoryStore) saved() uint64 { return s.Size() }

func (s *MemoryStore) pin(uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pins = append(s.pins[max(0, len(s.pins)-maxPins+1):], &MemoryStore{rows: maps.Clone(s.rows), at: s.at})
	return nil
}

func (s *MemoryStore) close() error { return nil }
