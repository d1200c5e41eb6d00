//go:build goexperiment.simd

package lthash

import (
	"encoding/binary"
	"math"
	"simd/archsimd"
)

// This file is built only with GOEXPERIMENT=simd. It makes a row's key stream in registers and adds it
// to the sum from there. The sums are the same.
//
// It is off by default because Go may still change package archsimd. Turn it on for nodes whose processor
// is what limits them, and for all once Go has settled that package. It saves about 0.9 µs
// of the 2.3 that hashing costs a write; journal/decisions/cost-of-a-write.md has the figures.

var hasVectors = archsimd.X86.AVX2() && archsimd.X86.VAES()

var (
	// Byte shuffles of one block. A negative index gives 0.
	reversed        = twice([16]int8{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0})
	lastWordRotated = twice([16]int8{13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12})
	upOneWord       = twice([16]int8{-1, -1, -1, -1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
	upTwoWords      = twice([16]int8{-1, -1, -1, -1, -1, -1, -1, -1, 0, 1, 2, 3, 4, 5, 6, 7})

	secondBlock, twoBlocksOn = [4]uint64{0, 0, 1, 0}, [4]uint64{2, 0, 2, 0}
)

func twice(shuffle [16]int8) [32]int8 { return [32]int8(append(shuffle[:], shuffle[:]...)) }

func shuffle(x archsimd.Uint8x32, indexes *[32]int8) archsimd.Uint8x32 {
	return x.PermuteOrZeroGrouped(archsimd.LoadInt8x32(indexes))
}

func loadTwice(block []byte) (both archsimd.Uint8x32) {
	one := archsimd.LoadUint8x16Slice(block)
	return both.SetLo(one).SetHi(one)
}

// addByVectors adds a seed's lanes to a sum, or subtracts them. It declines if the processor lacks the
// instructions, or the counter would carry out of its lower half.
func addByVectors(sum *Sum, seed *[32]byte, subtract bool) (done bool) {
	if !hasVectors || binary.BigEndian.Uint64(seed[24:]) > math.MaxUint64-Size/16 {
		return false
	}
	// With four equal columns, a last round of AES is the key schedule's substitution.
	var keys [len(roundConstants)]archsimd.Uint32x8
	first := loadTwice(seed[:16])
	for i, key := 0, first; i < len(keys); i++ {
		word := shuffle(key, &lastWordRotated).AESEncryptLastRound(archsimd.BroadcastUint32x8(roundConstants[i]))
		key = key.Xor(shuffle(key, &upOneWord))
		key = key.Xor(shuffle(key, &upTwoWords)).Xor(word)
		keys[i] = key.AsUint32x8()
	}
	counters := shuffle(loadTwice(seed[16:]), &reversed).AsUint64x4().Add(archsimd.LoadUint64x4(&secondBlock))
	for offset := 0; offset < Size; offset += 32 {
		blocks := shuffle(counters.AsUint8x32(), &reversed).Xor(first)
		counters = counters.Add(archsimd.LoadUint64x4(&twoBlocksOn))
		blocks = blocks.AESEncryptOneRound(keys[0]).AESEncryptOneRound(keys[1]).AESEncryptOneRound(keys[2])
		blocks = blocks.AESEncryptOneRound(keys[3]).AESEncryptOneRound(keys[4]).AESEncryptOneRound(keys[5])
		blocks = blocks.AESEncryptOneRound(keys[6]).AESEncryptOneRound(keys[7]).AESEncryptOneRound(keys[8])
		stream, part := blocks.AESEncryptLastRound(keys[9]).AsUint16x16(), (*[32]byte)(sum[offset:])
		if lanes := archsimd.LoadUint8x32(part).AsUint16x16(); subtract {
			lanes.Sub(stream).AsUint8x32().Store(part)
		} else {
			lanes.Add(stream).AsUint8x32().Store(part)
		}
	}
	archsimd.ClearAVXUpperBits() // or the SHA instructions that follow are slow
	return true
}

// roundConstants are those of FIPS 197, §5.2.
var roundConstants = [...]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}
