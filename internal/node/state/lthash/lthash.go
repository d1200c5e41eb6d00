// Package lthash has two incremental hashes of a set of rows, both of the kind that Bellare and Micciancio call LtHash.
// Each expands varint(len(key)) | key | value into little-endian lanes. A set's sum adds its rows lane by lane, and
// drops the carries, so rows go in and out in any order.
//
//   - Sum is LtHash16 of Lewi, Kim, Maykov and Weis, with 1,024 lanes of 16 bits. The halves of the row's SHA-256 are
//     the key and the first counter of an AES-128-CTR key stream, whose first 2,048 bytes are the lanes.
//   - Sum64 has 128 lanes of 64 bits, which are the first 1,024 bytes of the row's BLAKE3. It costs half as much or less, and makes no garbage.
//
// Both resist collisions only between sets: 65,536 copies of a row give the Sum of no rows. Whoever checks rows against
// a sum must refuse repeated keys.
//
// # How strong it is
//
// A dishonest member can choose rows, and can serve a snapshot with any rows at all. To pass, it needs two different
// sets of rows with one sum. A snapshot's keys must ascend strictly, so no row counts twice. If BLAKE3's output is as
// good as random, the member must therefore find random vectors that add up to zero with each taken once or negated
// once. That is the short integer solution problem, on which LtHash (Bellare and Micciancio) rests. These are the
// known attacks on the new sum, of 1,024 bytes, each with its work and the source of that figure:
//
//   - a collision of BLAKE3's 256-bit state, or of the final SHA-256: 2^128. Source: the birthday bound, which limits
//     the Merkle tree too.
//   - Wagner's generalized birthday attack: 2^180, and a snapshot of 2^89 rows. Source: 2^(2√n - 1) for a sum of n =
//     8,192 bits, as given in Wuille, "Rolling UTXO set hashes" (bitcoin-dev, May 2017).
//   - lattice reduction: over 2^1000. Source: the CRYSTALS team's estimator (pq-crystals/security-estimates), for 128
//     equations modulo 2^64 and coefficients of at most 1.
//
// The old sum has the published parameters of LtHash16 (Lewi, Kim, Maykov and Weis). The size of the new sum is this
// project's own choice, from the estimates above, and no cryptographer has reviewed it.
package lthash

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// Size is the size of a Sum in bytes.
const Size = 2048

// Sum is the hash of a set. The zero value is that of the empty set.
type Sum [Size]byte

// Each 64-bit word holds four lanes, which are added at once.
const (
	laneTops  = 0x8000_8000_8000_8000
	laneOnes  = 0x0001_0001_0001_0001
	evenLanes = 0x0000_ffff_0000_ffff
)

func (s *Sum) word(offset int) uint64 { return binary.LittleEndian.Uint64(s[offset : offset+8]) }

func (s *Sum) setWord(offset int, w uint64) { binary.LittleEndian.PutUint64(s[offset:offset+8], w) }

// Add adds the rows of another set.
func (s *Sum) Add(other *Sum) {
	for i := 0; i <= Size-8; i += 8 {
		s.setWord(i, addLanes(s.word(i), other.word(i)))
	}
}

// Subtract takes out the rows of another set.
func (s *Sum) Subtract(other *Sum) {
	for i := 0; i <= Size-8; i += 8 {
		a, b := s.word(i), other.word(i)
		s.setWord(i, ((a|laneTops)-b&^laneTops)^(^(a^b)&laneTops))
	}
}

// Digest returns the short form of the sum.
func (s *Sum) Digest() [sha256.Size]byte { return sha256.Sum256(s[:]) }

func addLanes(a, b uint64) uint64 { return (a&^laneTops + b&^laneTops) ^ (a^b)&laneTops }

// Hasher sums rows. It expands four before it adds any, which saves most of the loads and stores.
type Hasher struct {
	sum      Sum
	expanded [4]Sum
	waiting  int
	removed  uint16
	row      []byte
	seed     [sha256.Size]byte
}

var (
	hashers = sync.Pool{New: func() any { return new(Hasher) }}
	zeros   Sum
	ones    = Sum(bytes.Repeat([]byte{0xff}, Size))
)

// NewHasher returns a Hasher of the empty set.
func NewHasher() *Hasher { return hashers.Get().(*Hasher) }

// Add adds a row.
func (h *Hasher) Add(key, value []byte) { h.addRow(key, value, false) }

// Remove takes a row out.
func (h *Hasher) Remove(key, value []byte) { h.addRow(key, value, true) }

// addRow adds a row's lanes. To remove them it adds each lane's complement, and Finish the 1 that
// makes that its negative.
func (h *Hasher) addRow(key, value []byte, remove bool) {
	h.row = append(append(binary.AppendUvarint(h.row[:0], uint64(len(key))), key...), value...)
	h.seed = sha256.Sum256(h.row)
	mask := &zeros
	if remove {
		h.removed, mask = h.removed+1, &ones
	}
	block, _ := aes.NewCipher(h.seed[:16]) // fails only on a key of the wrong length
	cipher.NewCTR(block, h.seed[16:]).XORKeyStream(h.expanded[h.waiting][:], mask[:])
	if h.waiting++; h.waiting < len(h.expanded) {
		return
	}
	h.waiting = 0
	for i := 0; i <= Size-8; i += 8 {
		s, a, b, c, d := h.sum.word(i), h.expanded[0].word(i), h.expanded[1].word(i), h.expanded[2].word(i), h.expanded[3].word(i)
		// Summed alone, the even lanes carry into gaps. Taking that from the plain sum leaves the odd ones.
		even := s&evenLanes + a&evenLanes + b&evenLanes + c&evenLanes + d&evenLanes
		h.sum.setWord(i, even&evenLanes|(s+a+b+c+d-even)&^evenLanes)
	}
}

// Finish returns the sum of the rows. The Hasher must not be used again.
func (h *Hasher) Finish() Sum {
	sum := h.sum
	for i := range h.waiting {
		sum.Add(&h.expanded[i])
	}
	for i := 0; i <= Size-8; i += 8 {
		sum.setWord(i, addLanes(sum.word(i), uint64(h.removed)*laneOnes))
	}
	h.sum, h.waiting, h.removed = Sum{}, 0, 0
	hashers.Put(h)
	return sum
}
