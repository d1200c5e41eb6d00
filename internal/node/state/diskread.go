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

// coldRow is a row that the cache lacks.
type coldRow struct {
	index      int
	key, value []byte
}

func (s *diskStore) load(keys [][]byte, found func(int, []byte)) error {
	var cold []coldRow
	shown := s.frozen.shown.Load()
	for i, key := range keys {
		if some := keys[i:min(len(keys), i+rowcache.TouchRows)]; i%rowcache.TouchRows == 0 && len(some) > 1 {
			s.cache.Touch(len(some), func(i int) []byte { return some[i] })
		}
		value, answer, _ := s.cache.Get(key)
		if answer == rowcache.Known || answer == rowcache.Unchanged && s.frozen.lacks(key, shown) {
			found(i, value)
		} else {
			cold = append(cold, coldRow{index: i, key: key})
		}
	}
	if len(cold) == 0 {
		return nil
	}
	// In order, neighbours share the work of opening each file. The cache gets the rows when they are written.
	slices.SortFunc(cold, func(a, b coldRow) int { return bytes.Compare(a.key, b.key) })
	errs := make([]error, min(max(1, len(cold)/coldShare), maxColdReaders))
	forEach(len(errs), func(i int) { errs[i] = s.loadCold(cold[i*len(cold)/len(errs) : (i+1)*len(cold)/len(errs)]) })
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for _, row := range cold {
		found(row.index, row.value)
	}
	return nil
}

func (s *diskStore) loadCold(rows []coldRow) error {
	var rest []*coldRow
	for i := range rows {
		if value, known, _ := s.recall(rows[i].key); known {
			rows[i].value = value
		} else {
			rest = append(rest, &rows[i])
		}
	}
	if len(rest) == 0 {
		return nil
	}
	return s.use(func() error { return s.readInOrder(rest) })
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

func (s *diskStore) readInOrder(rows []*coldRow) error {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	for _, wanted := range rows {
		var value []byte
		if it.SeekPrefixGE(wanted.key) { // a key is its own whole prefix
			value, err = it.ValueAndErr()
		}
		if err = errors.Join(err, it.Error()); err != nil {
			break
		}
		wanted.value = bytes.Clone(value)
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
