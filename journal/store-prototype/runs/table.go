package runs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/FastFilter/xorfilter"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

const (
	tableKeys  = 1 << 19 // enough for a filter of 9.1 bits a key, which takes 13 MB to build
	tablePages = 1 << 14
	fenceGroup = 16
)

// tableInfo is what the manifest says of a file. That holds pages, and then a summary: fences, the offsets of
// their groups, and the filter's fingerprints. A page's fence is the shortest key that parts it from the page before.
type tableInfo struct {
	ID                      int64
	First, Last             []byte
	Pages, Keys             int // index rows are not among the keys
	FenceBytes, FilterBytes int
	FenceSum, FilterSum     uint32
	Seed                    uint64
	Segments, SegmentLength uint32
}

// table is a file that never changes. Its summary stays in memory.
type table struct {
	tableInfo
	file           *os.File
	fd             int
	fences, groups []byte
	filter         xorfilter.BinaryFuse[uint8] // without fingerprints it admits every key
}

func tablePath(dir string, id int64) string { return filepath.Join(dir, fmt.Sprintf("%d.table", id)) }

// openTable reads a table's summary, with or without the filter.
func openTable(dir string, info tableInfo, filtered bool) (*table, error) {
	file, err := direct.Open(tablePath(dir, info.ID))
	if err != nil {
		return nil, err
	}
	size := info.FenceBytes
	if filtered {
		size += info.FilterBytes
	}
	summary := direct.Buffer(direct.RoundUp(size, direct.Page))
	if _, err := file.ReadAt(summary, int64(info.Pages)*direct.Page); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	fences, fingerprints := summary[:info.FenceBytes], summary[info.FenceBytes:size]
	if direct.Checksum(fences) != info.FenceSum || filtered && direct.Checksum(fingerprints) != info.FilterSum {
		return nil, errors.Join(direct.ErrDamaged, file.Close())
	}
	split := len(fences) - 4*(1+direct.RoundUp(info.Pages, fenceGroup)/fenceGroup)
	return &table{tableInfo: info, file: file, fd: int(file.Fd()), fences: fences[:split], groups: fences[split:],
		filter: xorfilter.BinaryFuse[uint8]{
			Seed: info.Seed, SegmentLength: info.SegmentLength, SegmentLengthMask: info.SegmentLength - 1,
			SegmentCount: info.Segments, SegmentCountLength: info.Segments * info.SegmentLength, Fingerprints: fingerprints,
		}}, nil
}

func (t *table) admits(hash uint64) bool {
	return len(t.filter.Fingerprints) == 0 || t.filter.Contains(hash)
}

func (t *table) group(i int) []byte {
	return t.fences[binary.LittleEndian.Uint32(t.groups[4*i:]):binary.LittleEndian.Uint32(t.groups[4*i+4:])]
}

// page returns the only page that can hold a key.
func (t *table) page(key []byte) int {
	group := sort.Search(len(t.groups)/4-2, func(i int) bool {
		list := t.group(i + 1)
		start, end, _, _ := entryAt(list, 0)
		return bytes.Compare(list[start:end], key) > 0
	})
	count, _ := seek(t.group(group), key)
	return group*fenceGroup + max(count-1, 0)
}

// filterBuilder is shared, since it is large.
var filterBuilder struct {
	sync.Mutex
	xorfilter.BinaryFuseBuilder
}

// writer turns ascending rows into tables. After an error it does nothing.
type writer struct {
	store  *Store
	pace   *pace
	tables []*table
	err    error

	file                      *direct.Writer
	info                      tableInfo
	page                      [direct.Page]byte
	list                      []byte // within page
	fences, groups, lastFence []byte
	hashes                    []uint64
}

func (w *writer) add(row kv.Row) {
	shared := commonPrefix(row.Key, w.info.Last)
	if len(w.list) > 0 && len(w.list)+largestEntryHead+len(row.Key)-shared+len(row.Value) > direct.PageRoom {
		if w.endPage(); len(w.hashes) >= tableKeys || w.info.Pages == tablePages {
			w.endTable()
		}
	}
	if w.file == nil && w.err == nil {
		w.info = tableInfo{ID: w.store.lastID.Add(1), First: slices.Clone(row.Key)}
		w.file, w.err = direct.Create(tablePath(w.store.dir, w.info.ID))
	}
	if largestEntryHead+len(row.Key)+len(row.Value) > direct.PageRoom {
		w.err = errors.New("a row is larger than a page")
	}
	if w.err != nil {
		return
	}
	if len(w.list) == 0 {
		w.addFence(row.Key[:shared+1])
		w.list, shared = direct.Room(w.page[:]), 0
	}
	w.list = appendEntry(w.list, row, shared)
	w.info.Last = append(w.info.Last[:shared], row.Key[shared:]...)
	if row.Key[0] != kv.IndexPrefix {
		w.hashes = append(w.hashes, kv.Hash(row.Key))
	}
}

func (w *writer) addFence(fence []byte) {
	if w.info.Pages == 0 {
		fence = w.info.First
	}
	if w.info.Pages%fenceGroup == 0 {
		w.groups, w.lastFence = binary.LittleEndian.AppendUint32(w.groups, uint32(len(w.fences))), w.lastFence[:0]
	}
	w.fences = appendEntry(w.fences, kv.Row{Key: fence}, commonPrefix(fence, w.lastFence))
	w.lastFence = append(w.lastFence[:0], fence...)
}

func (w *writer) endPage() {
	direct.Seal(w.page[:], len(w.list))
	_, w.err = w.file.Write(w.page[:])
	w.info.Pages, w.list = w.info.Pages+1, nil
	w.pace.wrotePage()
}

func (w *writer) appendFilter(summary []byte) ([]byte, error) {
	if len(w.hashes) == 0 {
		return summary, nil
	}
	filterBuilder.Lock()
	defer filterBuilder.Unlock()
	filter, err := xorfilter.BuildBinaryFuse[uint8](&filterBuilder.BinaryFuseBuilder, w.hashes)
	w.info.Seed, w.info.Segments, w.info.SegmentLength = filter.Seed, filter.SegmentCount, filter.SegmentLength
	w.info.Keys, w.info.FilterBytes, w.info.FilterSum = len(w.hashes), len(filter.Fingerprints), direct.Checksum(filter.Fingerprints)
	return append(summary, filter.Fingerprints...), err
}

func (w *writer) endTable() {
	fences := binary.LittleEndian.AppendUint32(append(w.fences, w.groups...), uint32(len(w.fences)))
	w.info.FenceBytes, w.info.FenceSum = len(fences), direct.Checksum(fences)
	summary, filterErr := w.appendFilter(fences)
	summary = append(summary, make([]byte, direct.RoundUp(len(summary), direct.Page)-len(summary))...)
	_, err := w.file.Write(summary)
	if w.err = errors.Join(w.err, filterErr, err, w.file.Sync(), w.file.Close()); w.err == nil {
		var t *table
		t, w.err = openTable(w.store.dir, w.info, true)
		w.tables = append(w.tables, t)
	}
	w.file, w.fences, w.groups, w.hashes = nil, summary[:0], w.groups[:0], w.hashes[:0]
}

// finish returns the tables, which are durable.
func (w *writer) finish() ([]*table, error) {
	if w.file != nil && w.err == nil {
		w.endPage()
		w.endTable()
	}
	return w.tables, w.err
}

// pace holds a merge to a rate of writing. A nil one does not.
type pace struct {
	start          time.Time
	bytesPerSecond float64
	pages          int
}

func (p *pace) wrotePage() {
	if p == nil {
		return
	}
	if p.pages++; p.pages%(direct.Chunk/direct.Page) == 0 {
		due := p.start.Add(time.Duration(float64(p.pages) * direct.Page / p.bytesPerSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
	}
}
