package trail

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sort"

	"tidewater.example/tidewater/merkle"
)

// A cursor carries a short trail, its marks. The newest covers all that its reader has handled, and the others bound how
// much that reader must undo if the newest is not kept.
const (
	// FewMarks is how many marks a cursor has, unless it is a long one.
	FewMarks = 9
	maxMarks = 4 * Length
	// markBytes is how much of a root a mark keeps. Marks only tell certified histories apart, and prove nothing to others.
	markBytes = 8
	// nearEnough is a distance within which marks are not worth keeping apart.
	nearEnough = 16
)

// Mark returns as much of a checkpoint as a cursor keeps.
func Mark(c merkle.Prefix) merkle.Prefix {
	clear(c.Root[markBytes:])
	return c
}

// OnPath returns the marks that a verified path shows: that of the tree which ends with its leaf, and one where each of the
// subtrees to the left of that leaf ends.
func OnPath(leaf merkle.Hash, position, size uint64, path []merkle.Hash) (t Trail) {
	var left []merkle.Hash // the largest first
	for index, last, rest := position, size-1, path; last > 0; index, last = index/2, last/2 {
		if index%2 == 1 {
			left = slices.Insert(left, 0, rest[0])
		}
		if index%2 == 1 || index < last {
			rest = rest[1:]
		}
	}
	for i, root := range append(left, leaf) {
		for _, before := range slices.Backward(left[:i]) {
			root = merkle.NodeHash(before, root)
		}
		end := t.Newest().Size
		t = append(t, Mark(merkle.Prefix{Size: end + 1<<max(bits.Len64(position-end)-1, 0), Root: root}))
	}
	return t
}

// Has tells whether the trail has a checkpoint, as far as a mark shows.
func (t Trail) Has(c merkle.Prefix) bool {
	return slices.ContainsFunc(t, func(own merkle.Prefix) bool { return own.Size == c.Size && Mark(own) == Mark(c) })
}

// UpTo returns the checkpoints of at most a size. The result shares the trail's memory.
func (t Trail) UpTo(size uint64) Trail {
	return slices.Clip(t[:sort.Search(len(t), func(i int) bool { return t[i].Size > size })])
}

// Through returns the checkpoints before a size and the first that covers it, or nil if none does. The result is a copy.
func (t Trail) Through(size uint64) Trail {
	earlier := len(t.UpTo(max(size, 1) - 1))
	if earlier == len(t) {
		return nil
	}
	return slices.Clone(t[:earlier+1])
}

// Few returns at most FewMarks, with the newest. They are spread so that each lies about the same multiple further back than the next.
func (t Trail) Few() Trail {
	cover, marks := t.Newest().Size, slices.Clone(t)
	if len(marks) > 3*FewMarks { // The choice below is too slow for so many.
		marks = slices.CompactFunc(marks, func(a, b merkle.Prefix) bool { return bits.Len64(cover-a.Size) == bits.Len64(cover-b.Size) })
	}
	// The oldest is never dropped, so that a mark lives to grow old although each cursor is made from the one before.
	gap := func(i int) float64 {
		return float64(cover-marks[i-1].Size+nearEnough) / float64(cover-marks[i+1].Size+nearEnough)
	}
	for len(marks) > FewMarks {
		least := 1
		for i := 2; i < len(marks)-1; i++ {
			if gap(i) < gap(least) {
				least = i
			}
		}
		marks = slices.Delete(marks, least, least+1)
	}
	return marks
}

// Text returns marks as a cursor holds them: for each, how much larger it is than the one before, and the start of its root.
func (t Trail) Text() string {
	var data []byte
	var last uint64
	for _, c := range t {
		data, last = append(binary.AppendUvarint(data, c.Size-last), c.Root[:markBytes]...), c.Size
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

var errMarks = errors.New("its end is cut short or damaged")

// ParseMarks reads what Text returns.
func ParseMarks(text string) (t Trail, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	for err == nil && len(data) > 0 {
		step, n := binary.Uvarint(data)
		mark := t.Newest()
		if n <= 0 || len(data) < n+markBytes || step > math.MaxInt64-mark.Size || len(t) == maxMarks {
			return nil, errMarks
		}
		mark.Size += step
		copy(mark.Root[:markBytes], data[n:])
		t, data = append(t, mark), data[n+markBytes:]
	}
	if err != nil {
		return nil, errMarks
	}
	return t, nil
}
