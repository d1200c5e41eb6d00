package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/s2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/state"
)

// An object is in Snappy's framing format. Each chunk has a type, a length in three bytes, a checksum, and at most 64 KiB of rows.
const (
	chunkHeadBytes = 4
	maxChunkBytes  = 128 << 10
	lastDataType   = 1
	maxRowsBytes   = 4 * maxRangeBytes // of one object
)

var errFarEnough = errors.New("no more rows are wanted")

// Damaged is what can still be read of a snapshot, as a state.Copy. Its objects are one run of rows with holes in it, so it
// does without the list of ranges. Calls are quick if their keys ascend.
type Damaged struct {
	objects int
	read    func(object int) [][]byte // its sound stretches
	sound   map[int][][]byte          // the stretches of the objects that are in use

	at     place  // of the last row that has lain below a call's range
	atKey  []byte // that row's
	resume []byte // the first key after the hole at which the last call has failed, if that is known
}

type place struct{ object, stretch, offset int }

// Located is a snapshot, and where it is.
type Located struct {
	Stored
	From bucket.Source
}

// OpenDamaged lists a snapshot's objects. note is told of each one that cannot be read. Snapshots of one root entry mostly
// have the very same bytes, so a bad chunk comes from any such among the others.
func (s Located) OpenDamaged(ctx context.Context, others []Located, note func(error)) (*Damaged, error) {
	sizes, err := s.objectSizes(ctx)
	if err != nil {
		return nil, err
	}
	ranges, err := s.ranges(ctx, s.From)
	note(err)
	d := &Damaged{objects: max(len(ranges), 1), sound: map[int][][]byte{}}
	for i := range sizes {
		d.objects = max(d.objects, i+1)
	}
	d.read = func(i int) [][]byte {
		return soundStretches(s.object(ctx, i, sizes[i], note), sync.OnceValue(func() (twins [][]byte) {
			for _, other := range others {
				if other.Size != s.Size || other.Time != s.Time {
					continue
				}
				theirs, err := other.objectSizes(ctx)
				if note(err); theirs[i] != sizes[i] {
					continue
				} else if twin := other.object(ctx, i, sizes[i], note); twin != nil {
					twins = append(twins, twin)
				}
			}
			return twins
		}))
	}
	return d, nil
}

func (s Located) objectSizes(ctx context.Context) (map[int]int64, error) {
	sizes := map[int]int64{}
	listed, err := s.From.List(ctx, s.rowsFolder())
	for _, o := range listed {
		if i, err := strconv.Atoi(o.Name); err == nil && i < state.MaxRanges {
			sizes[i] = min(o.Size, maxRangeBytes)
		}
	}
	return sizes, err
}

// object returns nil if it cannot be read.
func (s Located) object(ctx context.Context, i int, size int64, note func(error)) []byte {
	if size <= 0 {
		return nil
	}
	data := make([]byte, size)
	if err := bucket.Insist(ctx, s.From, s.rowsKey(i), data, 0); err != nil {
		note(fmt.Errorf("%s: %w", s.rowsKey(i), err))
		return nil
	}
	return data
}

// soundStretches decompresses each run of sound chunks. The first is the object's beginning, and may be empty.
// twins gives other objects that should have the same bytes.
func soundStretches(object []byte, twins func() [][]byte) [][]byte {
	reader := s2.NewReader(nil, s2.ReaderIgnoreStreamIdentifier(), s2.ReaderMaxBlockSize(maxChunkBytes))
	stretches, total := [][]byte{nil}, 0
	const identifierBytes = 10
	for at := identifierBytes; at+chunkHeadBytes < len(object) && total < maxRowsBytes; {
		rows, length := readChunk(reader, object[at:])
		for i := 0; rows == nil && i < len(twins()); i++ {
			rows, length = readChunk(reader, twins()[i][at:])
		}
		if last := &stretches[len(stretches)-1]; rows != nil {
			*last, at, total = append(*last, rows...), at+length, total+len(rows)
		} else if at++; len(*last) > 0 || len(stretches) == 1 { // The length may be what is damaged.
			stretches = append(stretches, nil)
		}
	}
	return stretches
}

// readChunk returns nil unless some bytes begin with a sound chunk of rows.
func readChunk(reader *s2.Reader, b []byte) (rows []byte, length int) {
	if length = chunkHeadBytes + int(binary.LittleEndian.Uint32(b)>>8); b[0] > lastDataType || length > min(len(b), maxChunkBytes) {
		return nil, 0
	}
	reader.Reset(bytes.NewReader(b[:length]))
	if rows, err := io.ReadAll(reader); err == nil && len(rows) > 0 {
		return rows, length
	}
	return nil, 0
}

// stretchesOf keeps the objects around a hole in memory, since a join comes back to those for each row.
func (d *Damaged) stretchesOf(object int) [][]byte {
	if d.sound[object] == nil {
		maps.DeleteFunc(d.sound, func(i int, stretches [][]byte) bool {
			return i != d.at.object && slices.ContainsFunc(stretches, func(rows []byte) bool { return len(rows) > 0 }) && i != object-1
		})
		d.sound[object] = d.read(object)
	}
	return d.sound[object]
}

// Rows implements state.Copy.
func (d *Damaged) Rows(rest state.KeyRange, last []byte, visit func(key, value []byte) error) error {
	if d.resume = nil; bytes.Compare(d.atKey, rest.Start) >= 0 {
		d.at, d.atKey = place{}, nil
	}
	w, from := &walk{Damaged: d, rest: rest, visit: visit}, d.at
	for object := from.object; object < d.objects; object++ {
		for i, stretch := range d.stretchesOf(object) {
			w.place = place{object: object, stretch: i}
			if object == from.object && i == from.stretch {
				w.place = from
			} else if object == from.object && i < from.stretch || i > 0 && len(last) == 0 {
				continue
			} else if i > 0 { // It may begin anywhere in a row, so only a known key shows where one begins.
				w.offset = bytes.Index(stretch, entry.AppendBytes(nil, last))
			}
			if w.offset < 0 {
				continue
			}
			err := state.ReadRows(bufio.NewReader(bytes.NewReader(stretch[w.offset:])), w.row)
			if err == nil {
				break
			} else if errors.Is(err, errFarEnough) {
				return w.hole
			} else if w.hole = fmt.Errorf("its object %05d: %w", w.object, err); w.begun {
				return w.hole
			}
		}
	}
	return w.hole
}

// Remains implements state.Copy. A snapshot has no older versions of its rows.
func (d *Damaged) Remains(state.KeyRange) (state.Remains, error) {
	return state.Remains{End: d.resume}, nil
}

// walk is one call of Rows.
type walk struct {
	*Damaged
	rest    state.KeyRange
	visit   func(key, value []byte) error
	place          // of the next row
	encoded []byte // scratch
	begun   bool   // a row has been visited
	hole    error  // since the last row
}

func (w *walk) row(key, value []byte) error {
	at, order := w.place, bytes.Compare(key, w.rest.Start)
	w.encoded = entry.AppendBytes(entry.AppendBytes(w.encoded[:0], key), value)
	w.offset += len(w.encoded)
	switch {
	case state.IsExportHead(key):
		return w.visit(key, value)
	case order < 0:
		w.at, w.atKey, w.hole = at, append(w.atKey[:0], key...), nil
		return nil
	case order > 0 && w.hole != nil:
		w.resume = bytes.Clone(key)
		return errFarEnough
	case len(w.rest.End) > 0 && bytes.Compare(key, w.rest.End) >= 0:
		return errFarEnough
	}
	w.begun, w.hole = true, nil
	return w.visit(key, value)
}
