package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// writeBackBytes is how much is written before the disk is told to begin on it. A sync of the ledger would otherwise
// queue behind a whole table.
const writeBackBytes = 512 << 10

// writer turns ascending rows into tables of one tier. After an error it does nothing.
type writer struct {
	folder *folder
	tier   int
	pace   *pace // or nil
	tables []tableInfo
	err    error

	file             vfs.File // nil between tables
	info             tableInfo
	*scratch             // nil between tables
	block            int // where the open block begins in the buffer, or -1
	written, started int64
	separators       separatorWriter
}

// scratch is memory that one table leaves to the next.
type scratch struct {
	buffer []byte // whole blocks that are not yet written, and then the open one
	hashes []uint64
}

// scratches has enough for a flush and two merges. A sync.Pool would drop them between two tables.
var scratches = make(chan *scratch, 3)

func newScratch() *scratch {
	select {
	case s := <-scratches:
		return s
	default:
		return new(scratch)
	}
}

func (s *scratch) release() {
	s.hashes = s.hashes[:0]
	select {
	case scratches <- s:
	default:
	}
}

// full tells whether it is time to cut.
func (w *writer) full() bool {
	return w.file != nil && (len(w.hashes) >= w.folder.tuning.tableKeys || w.info.pages >= w.folder.tuning.tablePages)
}

func (w *writer) add(r *row) {
	if w.file == nil && w.err == nil {
		w.scratch = newScratch()
		w.info, w.block, w.written, w.started = tableInfo{id: random(), first: bytes.Clone(r.key)}, -1, 0, 0
		if w.file, w.err = w.folder.FS.Create(w.folder.path(tableName(w.info.id)), vfs.WriteCategoryUnspecified); w.err != nil {
			w.file = nil // It may have come as a nil *os.File.
		}
	}
	if w.err != nil {
		return
	}
	shared := commonPrefix(r.key, w.info.last)
	if w.block >= 0 && len(w.buffer)-w.block+largestItemHead+len(r.key)-shared+len(r.value) <= pageBytes {
		w.buffer = w.buffer[:len(appendItem(w.buffer, r, shared))] // It has room, and a new pointer would trouble the collector.
	} else {
		w.endBlock()
		w.block = len(w.buffer)
		w.buffer = appendItem(append(slices.Grow(w.buffer, pageBytes), make([]byte, blockHead)...), r, 0)
		w.separators.add(r.key[:shared+1], w.info.pages, roundUp(len(w.buffer)-w.block, pageBytes)/pageBytes)
	}
	w.info.last = w.info.last[:shared]
	w.info.last = append(w.info.last, r.key[shared:]...)
	w.info.hasIndex = w.info.hasIndex || w.folder.isIndex(r.key)
	// A filter is asked about an index row only to learn whether a deletion has a row to hide.
	if w.tier != bottomTier && (!r.deleted || !w.folder.isIndex(r.key)) {
		w.hashes = append(w.hashes, w.folder.secret.hash(r.key))
	}
}

func padded(b []byte, unit int) []byte {
	return append(b, make([]byte, roundUp(len(b), unit)-len(b))...)
}

func (w *writer) endBlock() {
	if w.block < 0 {
		return
	}
	length := len(w.buffer) - w.block - blockHead
	w.buffer = padded(w.buffer, pageBytes)
	sealBlock(w.buffer[w.block:], length, w.info.place(w.info.pages))
	w.info.pages, w.block = w.info.pages+(len(w.buffer)-w.block)/pageBytes, -1
	if len(w.buffer) >= chunkBytes {
		w.write()
	}
}

func (w *writer) write() {
	size := len(w.buffer)
	if w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
	w.folder.written.Add(uint64(size))
	if w.buffer, w.written = w.buffer[:0], w.written+int64(size); w.err == nil && w.written-w.started >= writeBackBytes {
		_, w.err = w.file.SyncTo(w.written)
		w.started = w.written
	}
	if w.err == nil && w.pace != nil {
		w.err = w.pace.spend(size)
	}
}

// cut ends the open table, if there is one, and syncs its bytes but not its name.
func (w *writer) cut() error {
	if w.file == nil {
		return w.err
	}
	if w.endBlock(); w.err == nil {
		w.err = w.appendSummary()
	}
	if w.write(); w.err == nil {
		w.err = w.file.SyncData()
	}
	w.tables, w.err = append(w.tables, w.info), errors.Join(w.err, w.file.Close())
	w.release()
	w.file, w.separators, w.scratch = nil, separatorWriter{}, nil
	return w.err
}

func (w *writer) appendSummary() (err error) {
	start := len(w.buffer)
	b := disk.Seal(w.separators.appendTo(w.buffer), start, w.info.place(w.info.pages))
	w.info.separatorBytes = len(b) - start
	if len(w.hashes) > 0 {
		b = padded(b, 8)
		start = len(b)
		// Young runs are many, small and short-lived, so time counts for more than memory there.
		if w.tier < baseTier {
			b = appendBloom(b, w.hashes)
		} else if b, err = appendFuse(b, w.hashes); err != nil {
			return err
		}
		b = disk.Seal(b, start, w.info.place(w.info.pages+1))
		w.info.filterBytes = len(b) - start
	}
	w.buffer = padded(b, pageBytes)
	return nil
}

// abort removes the tables, which no manifest may list. What it fails to remove, the next start does.
func (w *writer) abort() {
	if w.file != nil {
		_ = w.file.Close()
		w.file, w.tables = nil, append(w.tables, w.info)
	}
	for _, t := range w.tables {
		_ = w.folder.FS.Remove(w.folder.path(tableName(t.id)))
	}
	w.tables = nil
}
