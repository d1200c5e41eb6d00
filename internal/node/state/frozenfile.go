package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errNotPlain = errors.New("the file holds more than plain rows and their deletions")

// frozenFile is one of Pebble's tables, read without Pebble's database.
type frozenFile struct {
	first, last []byte
	bytes       uint64
	age         int32  // of two files that have a key, the younger is right
	filter      []byte // nil if the file has none
	reader      *sstable.Reader
}

func newFrozenFile(table *pebble.SSTableInfo, age int32) *frozenFile {
	return &frozenFile{first: bytes.Clone(table.Smallest.UserKey), last: bytes.Clone(table.Largest.UserKey), bytes: table.Size, age: age}
}

// open must be followed by close, even if it fails.
func (f *frozenFile) open(fs vfs.FS, dir string, table *pebble.SSTableInfo, options sstable.ReaderOptions) error {
	file, err := fs.Open(fs.PathJoin(dir, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		options.CacheOpts.FileNum = table.BackingSSTNum
		f.reader, err = sstable.NewReader(context.Background(), readable, options)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	layout, err := f.reader.Layout() // which also brings the index into the cache
	if err != nil {
		return err
	}
	if table.Virtual || layout.RangeDel.Length > 0 {
		return errNotPlain
	}
	handle, found := layout.FilterByName("fullfilter." + filterPolicy.Name())
	if !found {
		return nil
	}
	stored := make([]byte, handle.Length+block.TrailerLen) // Pebble never compresses a filter
	if _, err := file.ReadAt(stored, int64(handle.Offset)); err != nil {
		return err
	}
	f.filter = stored[:handle.Length]
	return block.ValidateChecksum(f.reader.BlockReader().ChecksumType(), stored, handle)
}

func (f *frozenFile) close() {
	if f.reader != nil {
		_ = f.reader.Close() // it was only read
	}
}

// mayHave is for a key that is not before the file's first, and that the cache lacks. So a file that the
// cache has been shown does not have it.
func (f *frozenFile) mayHave(key []byte, shown int32) bool {
	return f.age >= shown && bytes.Compare(key, f.last) <= 0 && (f.filter == nil || filterPolicy.MayContain(pebble.TableFilter, f.filter, key))
}

// get also finds a deletion, whose value is nil.
func (f *frozenFile) get(key []byte) (value []byte, found bool, err error) {
	err = f.visit(key, func(first, lent []byte) bool {
		if found = bytes.Equal(first, key); found {
			value = bytes.Clone(lent)
		}
		return false
	})
	return value, found, err
}

// visit goes through the rows and deletions from a key on, until it is told to stop. Of two for one key
// the newer comes first.
func (f *frozenFile) visit(from []byte, visit func(key, value []byte) bool) error {
	var buffers block.BufferPool // keeps the rows' blocks out of the cache
	defer buffers.Release()
	it, err := f.reader.NewPointIter(context.Background(), sstable.IterOptions{Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &buffers}}})
	if err != nil {
		return err
	}
	for row := it.SeekGE(from, 0); row != nil; row = it.Next() {
		var value []byte
		switch row.Kind() {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			value, _, err = row.Value(nil)
		case pebble.InternalKeyKindDelete:
		default:
			err = errNotPlain
		}
		if err != nil || !visit(row.K.UserKey, value) {
			break
		}
	}
	return errors.Join(err, it.Error(), it.Close())
}
