package lthash

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"testing"
)

// naiveSum follows the package comment one lane and one AES block at a time.
func naiveSum(rows [][2][]byte) (sum Sum) {
	for _, row := range rows {
		seed := sha256.Sum256(append(append(binary.AppendUvarint(nil, uint64(len(row[0]))), row[0]...), row[1]...))
		block, _ := aes.NewCipher(seed[:16])
		counter := new(big.Int).SetBytes(seed[16:])
		for offset := 0; offset < Size; offset += aes.BlockSize {
			stream := counter.FillBytes(make([]byte, aes.BlockSize))
			block.Encrypt(stream, stream)
			counter.Add(counter, big.NewInt(1))
			for i := 0; i < aes.BlockSize; i += 2 {
				lane := sum[offset+i:]
				binary.LittleEndian.PutUint16(lane, binary.LittleEndian.Uint16(lane)+binary.LittleEndian.Uint16(stream[i:]))
			}
		}
	}
	return sum
}

func sumOf(rows [][2][]byte) Sum {
	h := NewHasher()
	for _, row := range rows {
		h.Add(row[0], row[1])
	}
	return h.Finish()
}

func TestAgreesWithNaiveTwin(t *testing.T) {
	var rows [][2][]byte
	for i := range 40 {
		if sumOf(rows) != naiveSum(rows) {
			t.Fatalf("the sums of %d rows differ", i)
		}
		whole, front, back := sumOf(rows), sumOf(rows[:i/3]), sumOf(rows[i/3:])
		joined := front
		if joined.Add(&back); joined != whole {
			t.Fatalf("adding the sums of two parts of %d rows does not give the whole", i)
		}
		if whole.Subtract(&back); whole != front {
			t.Fatalf("taking a part out of %d rows does not leave the rest", i)
		}
		rows = append(rows, [2][]byte{fmt.Appendf(nil, "key %d", i), make([]byte, 7*i)})
	}
}

func TestRemoveUndoesAdd(t *testing.T) {
	for _, count := range []int{1, 2, 7, 1<<16 + 3} {
		h := NewHasher()
		for i := range count {
			h.Remove(fmt.Append(nil, i), []byte("gone"))
		}
		h.Add([]byte("key"), []byte("value"))
		for i := range count {
			h.Add(fmt.Append(nil, i), []byte("gone"))
		}
		if h.Finish() != sumOf([][2][]byte{{[]byte("key"), []byte("value")}}) {
			t.Fatalf("removing and adding %d rows changes the sum", count)
		}
	}
}

func TestKeyAndValueDoNotBlend(t *testing.T) {
	if sumOf([][2][]byte{{[]byte("ab"), []byte("c")}}) == sumOf([][2][]byte{{[]byte("a"), []byte("bc")}}) {
		t.Fatal("moving a byte from key to value leaves the sum unchanged")
	}
}

// TestDigestIsStable guards every ledger ever written: its root entries hold these digests.
func TestDigestIsStable(t *testing.T) {
	sum := sumOf([][2][]byte{{[]byte("key"), []byte("value")}})
	if got, want := fmt.Sprintf("%x", sum.Digest()), "46c560f325932086b62f68ffad9087b2c9fdc2ff7287f7d9ee9324ddd0e04920"; got != want {
		t.Fatalf("the digest is %s, want %s", got, want)
	}
}

func BenchmarkAdd(b *testing.B) {
	h, key, value := NewHasher(), make([]byte, 28), make([]byte, 80)
	b.ReportAllocs()
	for b.Loop() {
		value[0]++
		h.Add(key, value)
	}
}
