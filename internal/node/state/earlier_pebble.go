package state

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/tidewater/internal/node/disk"
)

// releasedStore reads the Pebble database of release 0.1.0. That held the progress as a row, under progressKey.
type releasedStore struct{ db *pebble.DB }

var progressKey = []byte{progressPrefix}

// quietLogger drops Pebble's diary. An error comes back from the read that meets it.
type quietLogger struct{}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Errorf(string, ...any)             {}
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func openReleased(c Config) (*releasedStore, error) {
	db, err := pebble.Open(c.path(releasedFolder), &pebble.Options{
		FS: c.FS, ReadOnly: true, DisableWAL: true, DisableTableStats: true, Logger: quietLogger{},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return &releasedStore{db}, asDamage(err)
}

// asDamage tells damage from a refusal by the operating system, such as a lack of descriptors, for which
// throwing the store away would be no cure.
func asDamage(err error) error {
	_, fromSystem := errors.AsType[syscall.Errno](err)
	if err == nil || fromSystem && !errors.Is(err, fs.ErrNotExist) && !disk.Unreadable(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (s *releasedStore) close() { _ = s.db.Close() } // It was only read.

func (s *releasedStore) progress() (progress, error) {
	row, lent, err := s.db.Get(progressKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return progress{}, nil
	} else if err != nil {
		return progress{}, asDamage(err)
	}
	defer lent.Close()
	at, err := decodeProgress(row)
	return at, asDamage(err)
}

// ranges cuts all keys where files begin, the same way each time. It also returns the size of all files.
func (s *releasedStore) ranges() (ranges []KeyRange, total uint64, err error) {
	levels, err := s.db.SSTables()
	tables := slices.Concat(levels...)
	slices.SortStableFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, table := range tables {
		total += table.Size
	}
	var next KeyRange
	for _, table := range tables {
		cut := bytes.Clone(table.Smallest.UserKey)
		if next.Bytes >= max(rangeBytes, 2*total/MaxRanges) && isStateKey(cut) && !bytes.Equal(cut, next.Start) {
			next.End = cut
			ranges, next = append(ranges, next), KeyRange{Start: cut}
		}
		next.Bytes += table.Size
	}
	return append(ranges, next), total, asDamage(err)
}

// visit returns add's errors as they are, since those are not the old store's.
func (s *releasedStore) visit(r KeyRange, add func(key, value []byte) error) error {
	for _, span := range stateParts(r) {
		if len(span.End) == 0 {
			span.End = nil
		}
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
		if err != nil {
			return asDamage(err)
		}
		for it.First(); it.Valid() && err == nil; it.Next() {
			value, readErr := it.ValueAndErr()
			if err = asDamage(readErr); err == nil {
				err = add(it.Key(), value)
			}
		}
		if err = errors.Join(asDamage(it.Close()), err); err != nil {
			return err
		}
	}
	return nil
}
