package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/tidewater/internal/node/state/rowcache"
)

// A read that misses the cache takes 20 microseconds or more, and far more if it waits for the disk.
const (
	coldShare      = 6 // reads that are worth another goroutine
	maxColdReaders = 8
)

func (s *diskStore) load(slots []*slot) {
	cold, shown := slots[:0], s.frozen.shown.Load()
	for some := range slices.Chunk(slots, rowcache.TouchRows) {
		if len(some) > 1 {
			s.cache.Touch(len(some), func(i int) []byte { return some[i].key })
		}
		for _, wanted := range some {
			value, answer, _ := s.cache.Get(wanted.key)
			if answer == rowcache.Known || answer == rowcache.Unchanged && s.frozen.lacks(wanted.key, shown) {
				wanted.found(value)
			} else {
				cold = append(cold, wanted)
			}
		}
	}
	if len(cold) == 0 {
		return
	}
	// In order, neighbours share the work of opening each file. The cache gets the rows when they are written.
	slices.SortFunc(cold, func(a, b *slot) int { return bytes.Compare(a.key, b.key) })
	readers := min(max(1, len(cold)/coldShare), maxColdReaders)
	forEach(readers, func(i int) { s.loadCold(cold[i*len(cold)/readers : (i+1)*len(cold)/readers]) })
}

func (s *diskStore) loadCold(slots []*slot) {
	rest := slots[:0]
	for _, wanted := range slots {
		if value, known, _ := s.recall(wanted.key); known {
			wanted.found(value)
		} else {
			rest = append(rest, wanted)
		}
	}
	if len(rest) > 0 {
		_ = s.use(func() error { return s.readInOrder(rest) })
	}
}

// recall answers from the cache or the frozen files, if they can tell.
func (s *diskStore) recall(key []byte) (value []byte, known bool, ticket rowcache.Ticket) {
	shown := s.frozen.shown.Load()
	value, answer, ticket := s.cache.Get(key)
	if answer == rowcache.Unchanged {
		value, known = s.frozen.get(key, shown)
	}
	return value, known || answer == rowcache.Known, ticket
}

func (s *diskStore) readInOrder(slots []*slot) error {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	for _, wanted := range slots {
		var value []byte
		if it.SeekPrefixGE(wanted.key) { // a key is its own whole prefix
			value, err = it.ValueAndErr()
		}
		if err = errors.Join(err, it.Error()); err != nil {
			break
		}
		wanted.found(bytes.Clone(value))
	}
	return errors.Join(err, it.Close())
}

func (s *diskStore) get(key []byte) ([]byte, error) {
	value, known, ticket := s.recall(key)
	if known {
		return value, nil
	}
	value, err := s.read(key)
	s.cache.Fill(key, value, ticket)
	return value, err
}

func (s *diskStore) read(key []byte) (value []byte, err error) {
	err = s.use(func() error {
		lent, closer, err := s.db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value = bytes.Clone(lent)
		return closer.Close()
	})
	return value, err
}

func (s *diskStore) scan(span KeyRange, begin func(uint64), visit func(key, value []byte) bool) error {
	return s.use(func() error {
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: progressKey, UpperBound: prefixEnd(progressKey)})
		if err != nil {
			return err
		}
		var at progress
		if it.First() {
			at, err = decodeProgress(it.Value())
		}
		if err == nil && it.Error() == nil {
			begin(at.size)
			err = visitRows(it, span, visit)
		}
		return errors.Join(err, it.Close())
	})
}

func visitRows(it *pebble.Iterator, span KeyRange, visit func(key, value []byte) bool) error {
	if len(span.End) == 0 {
		span.End = nil
	}
	it.SetBounds(span.Start, span.End)
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil || !visit(it.Key(), value) {
			return err
		}
	}
	return it.Error()
}
