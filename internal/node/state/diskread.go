package state

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/state/rowcache"
)

// misses is the keys of one load that the cache lacks, and their places among all its keys.
type misses struct {
	keys   [][]byte
	places []int
	value  rowcache.Buffer // scratch for a hit
}

var missPool = sync.Pool{New: func() any { return new(misses) }}

// load does not fill the cache. The rows that it fetches are about to change, and get there when they are written.
func (s *diskStore) load(keys [][]byte, found func(int, []byte)) error {
	missed := missPool.Get().(*misses)
	defer func() {
		clear(missed.keys)
		missed.keys, missed.places = missed.keys[:0], missed.places[:0]
		missPool.Put(missed)
	}()
	s.cache.Load(keys, &missed.value, func(i int, value []byte) {
		if value != nil {
			found(i, value)
		} else {
			missed.keys, missed.places = append(missed.keys, keys[i]), append(missed.places, i)
		}
	})
	if len(missed.keys) == 0 {
		return nil
	}
	return s.fail(s.rows.Load(missed.keys, func(i int, value []byte) { found(missed.places[i], value) }))
}

// coldFor is how long after a look-up has gone to the disk the next ones are expected to.
const coldFor = 20 * time.Millisecond

// IsCold tells whether preparing a batch is likely to wait for the disk. Callers then do well to prepare
// several at once. Any goroutine may call it.
func (m *Machine) IsCold() bool {
	s, onDisk := m.store.(*diskStore)
	return onDisk && s.rows.WentToDiskWithin(coldFor)
}

func (s *diskStore) get(key []byte) ([]byte, error) {
	value, ticket := s.cache.Get(key)
	if value != nil {
		return value, nil
	}
	value, err := s.rows.Get(key)
	if err != nil {
		return nil, s.fail(err)
	}
	s.cache.Fill(key, value, ticket)
	return value, nil
}

func (s *diskStore) scan(span KeyRange, begin func(uint64), visit func(key, value []byte) bool) error {
	view, err := s.rows.View()
	if err != nil {
		return s.fail(err)
	}
	defer view.Close()
	begin(view.Progress().Size)
	return s.fail(view.Scan(span.Start, span.End, visit))
}
