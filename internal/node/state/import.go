package state

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/state/lthash"
	"tidewater.example/tidewater/merkle"
)

var (
	// ErrBadSnapshot means that a source sent something that no snapshot could hold.
	ErrBadSnapshot = errors.New("the snapshot is malformed")
	// ErrMismatch means that the rows are not those that the root entry vouches for.
	ErrMismatch = errors.New("the snapshot's rows do not match the root entry's state digest")
)

// Limits on what a source may send, and on the memory that one Receive takes.
const (
	maxKeyBytes     = 4 << 10
	maxValueBytes   = 16 << 20
	importFileBytes = 32 << 20
)

const importFolder = "import"

// Import builds a store from a snapshot. Rows go straight into sorted files, which become a store
// only once they are known to be right.
type Import struct {
	config  Config
	options *pebble.Options
	failure *failure
	size    uint64
	root    *entry.Root
	parts   []importPart
}

// importPart is what has been received of one range.
type importPart struct {
	span          KeyRange
	received      bool
	sum           lthash.Sum
	tables, notes []string // files
	pieces        []listPiece
}

// NewImport begins to build the state at size in an empty folder. The caller vouches that root is
// the committed entry at position size-1.
func NewImport(config Config, size uint64, root *entry.Root, ranges []KeyRange) (*Import, error) {
	if len(ranges) == 0 || len(ranges) > MaxRanges || len(ranges[len(ranges)-1].End) > 0 {
		return nil, fmt.Errorf("%w: its %d ranges do not cover all keys, or are too many", ErrBadSnapshot, len(ranges))
	}
	im := &Import{config: config.withDefaults(), failure: newFailure(), size: size, root: root, parts: make([]importPart, len(ranges))}
	var end []byte
	for i, r := range ranges {
		if !bytes.Equal(r.Start, end) || !r.contains(r.Start) || i > 0 && len(end) == 0 {
			return nil, fmt.Errorf("%w: range %d does not begin where the one before ends", ErrBadSnapshot, i)
		}
		im.parts[i].span, end = r, r.End
	}
	im.options = pebbleOptions(im.config, new(pace), func(err error) { _ = im.failure.set(err) })
	if err := im.Close(); err != nil {
		return nil, err
	}
	return im, im.config.FS.MkdirAll(im.path(importFolder), 0o755)
}

func (im *Import) path(names ...string) string {
	return im.config.FS.PathJoin(append([]string{im.config.Dir}, names...)...)
}

func (im *Import) scratch(format string, numbers ...any) string {
	return im.path(importFolder, fmt.Sprintf(format, numbers...))
}

// Close removes what has been received but not finished.
func (im *Import) Close() error { return im.config.FS.RemoveAll(im.path(importFolder)) }

// Receive reads one Export of range i, in place of any earlier one, and returns the digest of its
// rows. Different ranges may be received at once.
func (im *Import) Receive(i int, r *bufio.Reader) (merkle.Hash, error) {
	part := &im.parts[i]
	for _, file := range slices.Concat(part.tables, part.notes) {
		if err := im.config.FS.RemoveAll(file); err != nil {
			return merkle.Hash{}, err
		}
	}
	*part = importPart{span: part.span}
	w, hasher := partWriter{im: im, number: i, part: part, notes: listNotes{}}, lthash.NewHasher()
	err := readRows(r, part.span, func(key, value []byte) error {
		hasher.Add(key, value)
		return w.add(key, value)
	})
	err = errors.Join(err, w.cut())
	part.sum, part.received = hasher.Finish(), err == nil
	return part.sum.Digest(), err
}

// readRows reads an export. Keys must ascend strictly: the digest cannot tell 65,536 copies of a row from none.
func readRows(r *bufio.Reader, span KeyRange, visit func(key, value []byte) error) (err error) {
	var key, previous, value []byte
	for {
		if key, err = readField(r, key, maxKeyBytes); err != nil || len(key) == 0 {
			return err
		}
		if value, err = readField(r, value, maxValueBytes); err != nil {
			return err
		}
		switch {
		case bytes.Compare(key, previous) <= 0:
			return fmt.Errorf("%w: key %.60q is repeated or out of order", ErrBadSnapshot, key)
		case !span.contains(key) || !isStateKey(key) || len(value) == 0:
			return fmt.Errorf("%w: key %.60q has no value, or does not belong in its range", ErrBadSnapshot, key)
		}
		if err := visit(key, value); err != nil {
			return err
		}
		key, previous = previous, key
	}
}

// errOverflow is ReadUvarint's error for a number that is too long, which its package does not export.
var _, errOverflow = binary.ReadUvarint(bytes.NewReader(bytes.Repeat([]byte{0x80}, binary.MaxVarintLen64)))

func readField(r *bufio.Reader, buffer []byte, limit uint64) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if length > limit || errors.Is(err, errOverflow) {
		return nil, fmt.Errorf("%w: a field is longer than %d bytes", ErrBadSnapshot, limit)
	}
	if err == nil {
		buffer = slices.Grow(buffer[:0], int(length))[:length]
		_, err = io.ReadFull(r, buffer)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot ends early: %w", err)
	}
	return buffer, nil
}

// partWriter writes a range's rows to sorted files, and notes the index rows that they imply.
type partWriter struct {
	im     *Import
	number int
	part   *importPart
	table  *sstable.Writer
	bytes  int
	notes  listNotes
}

func (im *Import) createTable(path string) (*sstable.Writer, error) {
	f, err := im.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: im.options.BytesPerSync})
	options := im.options.MakeWriterOptions(len(im.options.Levels)-1, im.options.FormatMajorVersion.MaxTableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(f), options), nil
}

func (w *partWriter) add(key, value []byte) (err error) {
	if w.table == nil {
		path := w.im.scratch("rows-%d-%d.sst", w.number, len(w.part.tables))
		w.part.tables = append(w.part.tables, path)
		if w.table, err = w.im.createTable(path); err != nil {
			return err
		}
	}
	w.notes.add(key, value)
	if err := w.table.Set(key, value); err != nil {
		return err
	}
	if w.bytes += len(key) + len(value); w.bytes >= importFileBytes {
		return w.cut()
	}
	return nil
}

// cut ends the present files.
func (w *partWriter) cut() error {
	if w.table == nil {
		return nil
	}
	path := w.im.scratch("notes-%d-%d", w.number, len(w.part.notes))
	pieces, err := w.notes.spill(w.im.config.FS, path)
	w.part.notes, w.part.pieces = append(w.part.notes, path), append(w.part.pieces, pieces...)
	err = errors.Join(err, w.table.Close())
	w.table, w.bytes = nil, 0
	return err
}

// Finish checks all rows against the root entry. If they match, it leaves a closed and synced store
// in the folder. After ErrMismatch, ranges may be received again.
func (im *Import) Finish() error {
	at := progress{ledger: im.config.Genesis.ID(), size: im.size, time: im.root.Time, term: im.root.Term, leader: im.root.Leader}
	for i := range im.parts {
		if !im.parts[i].received {
			return fmt.Errorf("range %d of the snapshot has not been received", i)
		}
		at.sum.Add(&im.parts[i].sum)
	}
	if at.sum.Digest() != im.root.State {
		return ErrMismatch
	}
	index, err := im.writeIndex()
	if err != nil {
		return fmt.Errorf("building the index rows: %w", err)
	}
	im.options.DisableAutomaticCompactions = true
	db, err := openPebble(im.path(rowsFolder), im.options)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- errors.Join(im.ingest(db, index, &at), db.Close()) }()
	select {
	case err = <-done:
	case <-im.failure.done: // Pebble may never return
		err = im.failure.err()
	}
	if err != nil {
		return fmt.Errorf("building the state store: %w", err)
	}
	fs, dir := im.config.FS, im.config.Dir
	return errors.Join(im.Close(), disk.SyncDir(fs, dir), disk.SyncDir(fs, fs.PathDir(dir)))
}

func (im *Import) ingest(db *pebble.DB, index []string, at *progress) error {
	var rows []string
	for i := range im.parts {
		rows = append(rows, im.parts[i].tables...)
	}
	// Apart, since a range of rows may reach across the index's keys.
	if err := errors.Join(db.Ingest(context.Background(), rows), db.Ingest(context.Background(), index)); err != nil {
		return err
	}
	if err := db.Set(progressKey, at.encode(), pebble.NoSync); err != nil {
		return err
	}
	return db.Flush()
}
