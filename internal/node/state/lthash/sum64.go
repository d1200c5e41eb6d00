package lthash

import (
	"encoding/binary"
	"sync"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"
)

// Size64 is the size of a Sum64 in bytes.
const Size64 = 1024

// Sum64 is the hash of a set in 64-bit lanes. The zero value is that of the empty set.
type Sum64 [Size64 / 8]uint64

// Add adds the rows of another set.
func (s *Sum64) Add(other *Sum64) {
	for i := range s {
		s[i] += other[i]
	}
}

// Subtract takes out the rows of another set.
func (s *Sum64) Subtract(other *Sum64) {
	for i := range s {
		s[i] -= other[i]
	}
}

// Append appends the lanes, each little-endian.
func (s *Sum64) Append(b []byte) []byte {
	for _, lane := range s {
		b = binary.LittleEndian.AppendUint64(b, lane)
	}
	return b
}

// AddBytes adds lanes in the form that Append gives them.
func (s *Sum64) AddBytes(lanes *[Size64]byte) {
	for i := range s {
		s[i] += binary.LittleEndian.Uint64(lanes[8*i:])
	}
}

// rowsAtOnce go through each step together. The processor then works on several, and a lane is stored once for all.
const rowsAtOnce = 8

// expansions is the lanes of some rows.
type expansions [rowsAtOnce][Size64]byte

func (s *Sum64) addAll(e *expansions) {
	lane := func(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }
	for i := 0; i <= Size64-8; i += 8 {
		s[i/8] += lane(e[0][i:i+8]) + lane(e[1][i:i+8]) + lane(e[2][i:i+8]) + lane(e[3][i:i+8]) +
			lane(e[4][i:i+8]) + lane(e[5][i:i+8]) + lane(e[6][i:i+8]) + lane(e[7][i:i+8])
	}
}

// Hasher64 sums rows into a Sum64.
type Hasher64 struct {
	expanded       expansions
	added, removed tally
	hash           *blake3.Hasher // for long rows
}

// tally is a sum, and the rows that are still to go into it. Each is at most one chunk of BLAKE3, as nearly all rows are.
type tally struct {
	sum     Sum64
	rows    [rowsAtOnce][guts.ChunkSize + guts.BlockSize]byte // each is followed by zeros, to the end of its block
	lengths [rowsAtOnce]int
	waiting int
}

func (t *tally) block(row, number int) [16]uint32 {
	return guts.PadBlock(t.rows[row][number*guts.BlockSize:][:guts.BlockSize])
}

var hashers64 = sync.Pool{New: func() any { return &Hasher64{hash: blake3.New(Size64, nil)} }}

// NewHasher64 returns a Hasher64 of the empty set.
func NewHasher64() *Hasher64 { return hashers64.Get().(*Hasher64) }

// Add adds a row.
func (h *Hasher64) Add(key, value []byte) { h.count(&h.added, key, value) }

// Remove takes a row out.
func (h *Hasher64) Remove(key, value []byte) { h.count(&h.removed, key, value) }

func (h *Hasher64) count(t *tally, key, value []byte) {
	room := &t.rows[t.waiting]
	row := append(binary.AppendUvarint(room[:0], uint64(len(key))), key...)
	if len(row)+len(value) > guts.ChunkSize {
		h.hash.Reset()
		_, _ = h.hash.Write(row) // It never fails.
		_, _ = h.hash.Write(value)
		h.hash.Sum(h.expanded[0][:0])
		t.sum.AddBytes(&h.expanded[0])
		return
	}
	length := len(append(row, value...))
	*(*[guts.BlockSize]byte)(room[length:]) = [guts.BlockSize]byte{}
	t.lengths[t.waiting] = length
	if t.waiting++; t.waiting == rowsAtOnce {
		h.expand(t)
		t.sum.addAll(&h.expanded)
	}
}

// expand takes the waiting rows, and returns their lanes. Each block of a row must wait for the one before, so this goes
// through the first blocks of all the rows, then the second blocks, and so on.
func (h *Hasher64) expand(t *tally) [][Size64]byte {
	var chained [rowsAtOnce][16]uint32 // the first half of each is the value so far
	lengths := t.lengths[:t.waiting]
	for i := range lengths {
		*(*[8]uint32)(chained[i][:]) = guts.IV
	}
	for block, flags, more := 0, uint32(guts.FlagChunkStart), true; more; block, flags = block+1, 0 {
		more = false
		for i, length := range lengths {
			if length > (block+1)*guts.BlockSize {
				before, words := [8]uint32(chained[i][:]), t.block(i, block)
				guts.Compress(&chained[i], &before, &words, 0, guts.BlockSize, flags)
				more = true
			}
		}
	}
	for i, length := range lengths {
		last := (length - 1) / guts.BlockSize
		root := guts.Node{CV: [8]uint32(chained[i][:]), Block: t.block(i, last), BlockLen: uint32(length - last*guts.BlockSize), Flags: guts.FlagChunkEnd | guts.FlagRoot}
		if last == 0 {
			root.Flags |= guts.FlagChunkStart
		}
		guts.CompressBlocks(&h.expanded[i], root)
	}
	t.waiting = 0
	return h.expanded[:len(lengths)]
}

// Finish returns the sum of the rows. The Hasher64 must not be used again.
func (h *Hasher64) Finish() Sum64 {
	for _, t := range []*tally{&h.added, &h.removed} {
		for i := range h.expand(t) {
			t.sum.AddBytes(&h.expanded[i])
		}
	}
	sum := h.added.sum
	sum.Subtract(&h.removed.sum)
	h.added.sum, h.removed.sum = Sum64{}, Sum64{}
	hashers64.Put(h)
	return sum
}
