// Package feedindex tells which parts of the ledger concern a member, so that its feed can pass over the rest.
//
// The ledger is cut into segments, and a segment into 256 blocks. For each member that a segment concerns
// there is one bit a block. A background task indexes every segment that is complete, committed and whole,
// and appends the result to a file. That file only saves time: what is missing from it, or fails its
// checksum, is indexed again, and meanwhile a feed reads every entry there.
package feedindex

import (
	"math"
	"math/bits"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

const (
	blocksHeight = 8 // a segment has 1<<blocksHeight blocks
	// defaultBlockHeight makes a block of 256 entries. Two billion entries then take 1 MB for each member.
	defaultBlockHeight = 8
)

// blocks has a bit for each block of a segment.
type blocks [1 << blocksHeight / 64]uint64

func (b *blocks) set(block uint64) { b[block/64] |= 1 << (block % 64) }

// next returns the first block, from the given one on, whose bit is set.
func (b *blocks) next(from uint64) (block uint64, found bool) {
	for ; from < 1<<blocksHeight; from = from/64*64 + 64 {
		if rest := b[from/64] >> (from % 64); rest != 0 {
			return from + uint64(bits.TrailingZeros64(rest)), true
		}
	}
	return 0, false
}

// mark is the blocks of one segment that concern one member.
type mark struct {
	member string
	blocks blocks
}

// Index is safe for concurrent use. A nil Index knows nothing.
type Index struct {
	Config

	mutex    sync.RWMutex
	segments [][]mark // nil for a segment that is not indexed
}

// New returns an index that knows nothing until it runs.
func New(config Config) *Index {
	if config.BlockHeight == 0 {
		config.BlockHeight = defaultBlockHeight
	}
	return &Index{Config: config}
}

func (x *Index) segmentHeight() int { return x.BlockHeight + blocksHeight }

// Next returns the first stretch of positions, at or after from, whose entries may concern one of some
// members. None of the entries between from and first does.
func (x *Index) Next(members []string, from uint64) (first, end uint64) {
	if x == nil {
		return from, math.MaxUint64
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for number := from >> x.segmentHeight(); x.has(number); number++ {
		var wanted blocks
		for i := range x.segments[number] {
			wanted.include(&x.segments[number][i], members)
		}
		start := number << x.segmentHeight()
		if block, found := wanted.next((from - start) >> x.BlockHeight); found {
			start += block << x.BlockHeight
			return max(from, start), start + 1<<x.BlockHeight
		}
		from = start + 1<<x.segmentHeight()
	}
	return from, math.MaxUint64
}

func (b *blocks) include(m *mark, members []string) {
	for _, member := range members {
		if member == m.member {
			for i := range b {
				b[i] |= m.blocks[i]
			}
		}
	}
}

// has tells whether a segment is indexed. The caller holds the mutex, or is the one task that adds segments.
func (x *Index) has(number uint64) bool {
	return number < uint64(len(x.segments)) && x.segments[number] != nil
}

func (x *Index) add(number uint64, marks []mark) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for uint64(len(x.segments)) <= number {
		x.segments = append(x.segments, nil)
	}
	x.segments[number] = append([]mark{}, marks...)
}

// EachConcerned visits, perhaps more than once, the members in whose feeds an entry belongs. get reads a row
// from any state that includes the entry.
func EachConcerned(stored []byte, get func(key []byte) ([]byte, error), visit func(member string)) error {
	if entry.KindOf(stored) != entry.KindWrite {
		return nil
	}
	header, body, err := entry.ParseHeader(stored)
	if err != nil {
		return err
	}
	visit(header.Member)
	w, err := entry.ParseWrite(body)
	if err != nil || w.Op >= entry.FirstGovernanceOp {
		return err
	}
	return trade.EachConcerned(w, get, visit)
}
