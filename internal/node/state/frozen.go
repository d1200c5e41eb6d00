package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a start the row cache is empty, just when a backlog needs it most. A read through Pebble then opens
// an iterator on each of up to 32 layers of files. But a row that has not been written since the start is
// as those files had it, whatever Pebble has done since. So until the cache is warm the store holds them
// open, with their Bloom filters in memory, and reads the one file that has the row, or none.

const (
	// maxFrozenBytes is how much of a store is held, from its youngest file on. The filters of that take about 60 MB.
	maxFrozenBytes = 2 << 30
	// frozenIndexBytes has room for its index blocks.
	frozenIndexBytes = 32 << 20
	// frozenOpeners lets the waits for a cold disk overlap.
	frozenOpeners = 8
)

// frozenFiles is the files that a store had at one moment after it opened. The zero value knows nothing.
type frozenFiles struct {
	// shown counts the youngest files whose rows the cache has all been shown. Reads pass them over, and
	// so must load it before they ask the cache.
	shown atomic.Int32

	mutex   sync.RWMutex    // held for writing only to take up the files, and to let them go
	starts  [][]byte        // the files' first keys, in order
	reach   [][]*frozenFile // for each start, the files whose range holds it, youngest first
	whole   bool            // the store had no others
	release func()
}

// lacks tells whether the filters alone show that there was no such row.
func (f *frozenFiles) lacks(key []byte, shown int32) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.whole && !slices.ContainsFunc(f.around(key), func(file *frozenFile) bool { return file.mayHave(key, shown) })
}

// get returns a copy of a row, or nil if there was none. It leaves any trouble for Pebble to meet and report.
func (f *frozenFiles) get(key []byte, shown int32) (value []byte, known bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, file := range f.around(key) {
		if file.mayHave(key, shown) {
			if value, found, err := file.get(key); found || err != nil {
				return value, err == nil
			}
		}
	}
	return nil, f.whole
}

func (f *frozenFiles) around(key []byte) []*frozenFile {
	after := sort.Search(len(f.starts), func(i int) bool { return bytes.Compare(f.starts[i], key) > 0 })
	if after == 0 {
		return nil
	}
	return f.reach[after-1]
}

// hold takes up a store's youngest files, within a limit, and returns them in that order. It takes none
// if one cannot be opened: a compaction may have removed it.
func (f *frozenFiles) hold(fs vfs.FS, dir string, levels [][]pebble.SSTableInfo, limit uint64) (files []*frozenFile, whole bool) {
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
	tables := slices.Concat(levels...)
	for i := 0; i < len(tables) && tables[i].Size <= limit; i++ {
		files, limit = append(files, newFrozenFile(&tables[i], int32(i))), limit-tables[i].Size
	}
	indexes := pebble.NewCache(frozenIndexBytes)
	defer indexes.Unref()
	var options sstable.ReaderOptions
	options.CacheOpts.CacheHandle = indexes.NewHandle()
	release := func() {
		for _, file := range files {
			file.close()
		}
		options.CacheOpts.CacheHandle.Close()
	}
	errs := make([]error, len(files))
	forEach(frozenOpeners, func(opener int) {
		for i := opener; i < len(files); i += frozenOpeners {
			errs[i] = files[i].open(fs, dir, &tables[i], options)
		}
	})
	if errors.Join(errs...) != nil {
		release()
		return nil, false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.starts, f.reach = arrange(slices.Clone(files))
	f.whole, f.release = len(files) == len(tables), release
	return files, f.whole
}

func arrange(files []*frozenFile) (starts [][]byte, reach [][]*frozenFile) {
	slices.SortFunc(files, func(a, b *frozenFile) int { return bytes.Compare(a.first, b.first) })
	var open []*frozenFile
	for _, file := range files {
		open = slices.DeleteFunc(append(slices.Clone(open), file), func(f *frozenFile) bool { return bytes.Compare(f.last, file.first) < 0 })
		slices.SortFunc(open, func(a, b *frozenFile) int { return cmp.Compare(a.age, b.age) })
		starts, reach = append(starts, file.first), append(reach, open)
	}
	return starts, reach
}

// letGo closes the files, which frees the space of those that Pebble has removed.
func (f *frozenFiles) letGo() {
	f.mutex.Lock()
	release := f.release
	f.starts, f.reach, f.whole, f.release = nil, nil, false, nil
	f.mutex.Unlock()
	if release != nil { // the last close of a removed file can be slow
		release()
	}
}
