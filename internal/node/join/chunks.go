package join

import (
	"slices"
	"sort"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
)

// chunkEntries is how much history is read from a disk in a row. It is a whole number of bundles.
const chunkEntries = 1 << 15

// chunks is some spans, cut at the multiples of a length. The newest chunk comes first: recent history is asked for most, and
// older leftovers cannot be checked without it. A hole of ten years has a million chunks, so they are numbered and not listed.
type chunks struct {
	length uint64
	spans  []copies.Span // the newest first
	starts []int         // the number of each span's first chunk
	count  int
}

// chunksOf cuts ascending spans at the multiples of chunkEntries, and between segments.
func (n *Node) chunksOf(spans []copies.Span) chunks {
	return newChunks(spans, min(chunkEntries, n.Ledger.SegmentEntries()))
}

func newChunks(spans []copies.Span, length uint64) chunks {
	c := chunks{length: length}
	for _, s := range slices.Backward(spans) {
		c.spans, c.starts = append(c.spans, s), append(c.starts, c.count)
		c.count += int((s.End-1)/length-s.First/length) + 1
	}
	return c
}

func (c chunks) at(number int) ledger.Span {
	i := sort.SearchInts(c.starts, number+1) - 1
	s := c.spans[i]
	first := ((s.End-1)/c.length - uint64(number-c.starts[i])) * c.length
	return ledger.Span{First: max(first, s.First), End: min(first+c.length, s.End)}
}

// firstBefore returns the number of the first chunk that begins before a position, or count.
func (c chunks) firstBefore(position uint64) int {
	return sort.Search(c.count, func(number int) bool { return c.at(number).First < position })
}

func (c chunks) list() []ledger.Span {
	list := make([]ledger.Span, c.count)
	for number := range list {
		list[number] = c.at(number)
	}
	return list
}
