// Package snapshot keeps snapshots of the state in a bucket, or in a folder that is laid out like one.
//
// A snapshot is an object under rows/NAME/ for each range of keys, and then a list of those ranges at snapshots/NAME.
// None of it is trusted: the reader has the root entry at which the snapshot ends, and that has the digest of the rows.
package snapshot

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/state"
)

const (
	folder     = "snapshots"
	rowsFolder = "rows"
	version    = 1

	maxListBytes  = 16 << 20
	maxRangeBytes = 256 << 20 // a state of 4 TB, in as many ranges as there may be
	maxKeyBytes   = 4 << 10
	rangesAtOnce  = state.MaxPartsAtOnce / 2
)

// Name names a snapshot.
type Name struct {
	Size    uint64     // of the ledger, whose last entry is then a root entry
	Time    entry.Time // of that entry
	attempt uint64     // so that no upload writes over the rows of another
}

func (n Name) String() string { return fmt.Sprintf("%015d-%d-%016x", n.Size, n.Time, n.attempt) }

func parseName(text string) (n Name, ok bool) {
	_, err := fmt.Sscanf(text, "%d-%d-%x", &n.Size, &n.Time, &n.attempt)
	return n, err == nil && n.String() == text && n.Size > 0
}

func (n Name) key() string          { return folder + "/" + n.String() }
func (n Name) rowsKey(i int) string { return fmt.Sprintf("%s/%05d", n.rowsFolder(), i) }
func (n Name) rowsFolder() string   { return rowsFolder + "/" + n.String() }

// Shelf is where a node stores snapshots: a bucket.Bucket or a Disk.
type Shelf interface {
	bucket.Source
	Write(ctx context.Context, key string, from io.Reader, size int64) error
}

// Stored is a snapshot that has been uploaded whole.
type Stored struct {
	Name
	listBytes int64
}

// List returns the stored snapshots, newest first.
func List(ctx context.Context, from bucket.Source) (found []Stored, err error) {
	objects, err := from.List(ctx, folder)
	for _, o := range objects {
		if n, ok := parseName(o.Name); ok && 0 < o.Size && o.Size <= maxListBytes {
			found = append(found, Stored{n, o.Size})
		}
	}
	slices.SortFunc(found, func(a, b Stored) int { return cmp.Compare(b.Size, a.Size) })
	return found, err
}

// Upload is a snapshot on its way to a bucket.
type Upload struct {
	Name
	rows   *state.Snapshot
	ranges []state.KeyRange // the Bytes of those that are done are their objects'
	done   int
}

// NewUpload takes the rows as of a root entry. They must stay open for as long as it is used.
func NewUpload(rows *state.Snapshot, size uint64, time entry.Time) *Upload {
	return &Upload{Name: Name{size, time, rand.Uint64()}, rows: rows, ranges: rows.Ranges()}
}

// Continue returns nil once the bucket has given all of the snapshot back. After a failure it may be called again.
// pace is told of the bytes of each range.
func (u *Upload) Continue(ctx context.Context, to Shelf, pace func(bytes int)) error {
	var rows bytes.Buffer
	compressor := s2.NewWriter(&rows, s2.WriterSnappyCompat(), s2.WriterConcurrency(1))
	for ; u.done < len(u.ranges); u.done++ {
		rows.Reset()
		compressor.Reset(&rows)
		if err := cmp.Or(u.rows.Export(pacedWriter{compressor, pace}, u.ranges[u.done]), compressor.Close()); err != nil {
			return err
		} else if err := store(ctx, to, u.rowsKey(u.done), rows.Bytes()); err != nil {
			return err
		}
		u.ranges[u.done].Bytes = uint64(rows.Len())
	}
	list := entry.AppendUint([]byte{version}, uint64(len(u.ranges)))
	for _, r := range u.ranges {
		list = entry.AppendUint(entry.AppendBytes(list, r.End), r.Bytes)
	}
	return store(ctx, to, u.key(), list)
}

type pacedWriter struct {
	*s2.Writer
	pace func(bytes int)
}

func (w pacedWriter) Write(b []byte) (int, error) {
	w.pace(len(b))
	return w.Writer.Write(b)
}

func store(ctx context.Context, to Shelf, key string, data []byte) error {
	if err := to.Write(ctx, key, bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	}
	back := make([]byte, len(data))
	if err := to.Read(ctx, key, back, 0); err != nil || !bytes.Equal(back, data) {
		return fmt.Errorf("%s does not read back: %w", key, cmp.Or(err, errors.New("it has other bytes")))
	}
	return nil
}

func parseList(list []byte) (ranges []state.KeyRange, err error) {
	r := entry.NewReader(list)
	if v := r.Byte(); v != version {
		r.Failf("it has version %d, which is unknown to this release", v)
	}
	var start []byte
	for range r.Count(state.MaxRanges) {
		keys := state.KeyRange{Start: start, End: r.Bytes(maxKeyBytes), Bytes: r.Below(maxRangeBytes)}
		ranges, start = append(ranges, keys), keys.End
	}
	return ranges, r.Finish("list of a snapshot's ranges")
}

func (s Stored) ranges(ctx context.Context, from bucket.Source) ([]state.KeyRange, error) {
	list := make([]byte, s.listBytes)
	if err := bucket.Insist(ctx, from, s.key(), list, 0); err != nil {
		return nil, err
	}
	ranges, err := parseList(list)
	return ranges, useless(err)
}

func (s Stored) openRows(ctx context.Context, from bucket.Source, i int, r state.KeyRange) (*bufio.Reader, error) {
	data := make([]byte, r.Bytes)
	return bufio.NewReader(s2.NewReader(bytes.NewReader(data))), bucket.Insist(ctx, from, s.rowsKey(i), data, 0)
}

// Download builds a store from a snapshot. The caller vouches that root is the committed entry before the snapshot's size.
// It keeps the ranges that an earlier call has received. progress is told of each range, on any goroutine.
func (s Stored) Download(ctx context.Context, from bucket.Source, root *entry.Root, into state.Config, progress func(bytes, total uint64)) error {
	ranges, err := s.ranges(ctx, from)
	if err != nil {
		return err
	}
	rows, err := state.NewImport(into, s.Size, root, ranges)
	if err != nil {
		return err
	}
	defer rows.Close()
	var total uint64
	for _, r := range ranges {
		total += r.Bytes
	}
	receiving, ctx := errgroup.WithContext(ctx)
	receiving.SetLimit(rangesAtOnce)
	for i, r := range ranges {
		receiving.Go(func() error {
			defer progress(r.Bytes, total)
			if _, received := rows.Received(i); received || ctx.Err() != nil {
				return ctx.Err()
			}
			exported, err := s.openRows(ctx, from, i, r)
			if err == nil {
				_, err = rows.Receive(i, exported)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", s.rowsKey(i), err)
			}
			return nil
		})
	}
	if err := receiving.Wait(); err != nil {
		return err
	}
	return rows.Finish()
}
