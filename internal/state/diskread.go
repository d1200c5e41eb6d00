package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/tidewater/internal/state/rowcache"
)

// A read that misses the cache takes 20 microseconds or more, and far more if it waits for the disk.
const (
	coldShare      = 6 // reads that are worth another goroutine
	maxColdReaders = 8
)

func (s *diskStore) load(slots []*slot) {
	cold := slots[:0]
	for some := range slices.Chunk(slots, rowcache.TouchRows) {
		if len(some) > 1 {
			s.cache.Touch(len(some), func(i int) []byte { return some[i].key })
		}
		for _, wanted := range some {
			if value, known, _ := s.cache.Get(wanted.key); known {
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
	s.coldReaders.Add(int32(readers))
	forEach(readers, func(i int) {
		_ = s.use(func() error { return s.readInOrder(cold[i*len(cold)/readers : (i+1)*len(cold)/readers]) })
		s.coldReaders.Add(-1)
	})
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
	value, known, ticket := s.cache.Get(key)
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
