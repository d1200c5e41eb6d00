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

// AddBytes adds lanes in the form that Append gives them. A plain loop takes twice as long.
func (s *Sum64) AddBytes(lanes *[Size64]byte) {
	for i := 0; i < len(s); i += 4 {
		into, from := (*[4]uint64)(s[i:]), (*[32]byte)(lanes[8*i:])
		into[0] += binary.LittleEndian.Uint64(from[0:])
		into[1] += binary.LittleEndian.Uint64(from[8:])
		into[2] += binary.LittleEndian.Uint64(from[16:])
		into[3] += binary.LittleEndian.Uint64(from[24:])
	}
}

// Hasher64 sums rows into a Sum64.
type Hasher64 struct {
	expanded       [Size64]byte
	added, removed Sum64
	row            [guts.ChunkSize]byte
	hash           *blake3.Hasher // for longer rows
}

var hashers64 = sync.Pool{New: func() any { return &Hasher64{hash: blake3.New(Size64, nil)} }}

// NewHasher64 returns a Hasher64 of the empty set.
func NewHasher64() *Hasher64 { return hashers64.Get().(*Hasher64) }

// Add adds a row.
func (h *Hasher64) Add(key, value []byte) { h.added.AddBytes(h.expand(key, value)) }

// Remove takes a row out.
func (h *Hasher64) Remove(key, value []byte) { h.removed.AddBytes(h.expand(key, value)) }

func (h *Hasher64) expand(key, value []byte) *[Size64]byte {
	row := append(binary.AppendUvarint(h.row[:0], uint64(len(key))), key...)
	if len(row)+len(value) > len(h.row) {
		h.hash.Reset()
		_, _ = h.hash.Write(row) // It never fails.
		_, _ = h.hash.Write(value)
		h.hash.Sum(h.expanded[:0])
		return &h.expanded
	}
	// Nearly every row is one chunk of BLAKE3, and the library's own hasher would spend an eighth of its time on copies.
	root := guts.CompressSlice(append(row, value...), &guts.IV, 0, 0)
	root.Flags |= guts.FlagRoot
	guts.CompressBlocks(&h.expanded, root)
	return &h.expanded
}

// Finish returns the sum of the rows. The Hasher64 must not be used again.
func (h *Hasher64) Finish() Sum64 {
	sum := h.added
	sum.Subtract(&h.removed)
	h.added, h.removed = Sum64{}, Sum64{}
	hashers64.Put(h)
	return sum
}
