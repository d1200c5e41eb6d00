package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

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
	read    func(object int) []byte // nil if it cannot be read
	sound   map[int][][]byte        // the stretches of the objects that are in use

	at     place  // of the last row that has lain below a call's range
	atKey  []byte // that row's
	resume []byte // the first key after the hole at which the last call has failed, if that is known
}

type place struct{ object, stretch, offset int }

// OpenDamaged lists a snapshot's objects. note is told of each one that cannot be read.
func (s Stored) OpenDamaged(ctx context.Context, from bucket.Source, note func(error)) (*Damaged, error) {
	listed, err := from.List(ctx, s.rowsFolder())
	if err != nil {
		return nil, err
	}
	ranges, err := s.ranges(ctx, from)
	note(err)
	d, sizes := &Damaged{objects: max(len(ranges), 1), sound: map[int][][]byte{}}, map[int]int64{}
	for _, o := range listed {
		if i, err := strconv.Atoi(o.Name); err == nil && i < state.MaxRanges {
			d.objects, sizes[i] = max(d.objects, i+1), min(o.Size, maxRangeBytes)
		}
	}
	d.read = func(i int) []byte {
		data := make([]byte, sizes[i])
		if len(data) == 0 {
			return nil
		} else if err := bucket.Insist(ctx, from, s.rowsKey(i), data, 0); err != nil {
			note(fmt.Errorf("%s: %w", s.rowsKey(i), err))
			return nil
		}
		return data
	}
	return d, nil
}

// soundStretches decompresses each run of sound chunks. The first is the object's beginning, and may be empty.
func soundStretches(object []byte) [][]byte {
	stretches, total := [][]byte{nil}, 0
	reader := s2.NewReader(nil, s2.ReaderIgnoreStreamIdentifier(), s2.ReaderMaxBlockSize(maxChunkBytes))
	const identifierBytes = 10
	for object = object[min(identifierBytes, len(object)):]; len(object) > chunkHeadBytes && total < maxRowsBytes; {
		last, length := &stretches[len(stretches)-1], chunkHeadBytes+int(object[1])+int(object[2])<<8+int(object[3])<<16
		if object[0] <= lastDataType && length <= min(len(object), maxChunkBytes) {
			reader.Reset(bytes.NewReader(object[:length]))
			if rows, err := io.ReadAll(reader); err == nil && len(rows) > 0 {
				*last, object, total = append(*last, rows...), object[length:], total+len(rows)
				continue
			}
		}
		if object = object[1:]; len(*last) > 0 || len(stretches) == 1 { // The length may be what is damaged.
			stretches = append(stretches, nil)
		}
	}
	return stretches
}

// stretchesOf keeps the objects around a hole in memory, since a join comes back to those for each row.
func (d *Damaged) stretchesOf(object int) [][]byte {
	if d.sound[object] == nil {
		maps.DeleteFunc(d.sound, func(i int, stretches [][]byte) bool {
			return i != d.at.object && slices.ContainsFunc(stretches, func(rows []byte) bool { return len(rows) > 0 }) && i != object-1
		})
		d.sound[object] = soundStretches(d.read(object))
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
