package lthash

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"lukechampine.com/blake3"
)

// The rows' lengths pass BLAKE3's blocks and chunks, and the library's buffer.
func TestSum64AgreesWithNaiveTwin(t *testing.T) {
	var want Sum64
	h := NewHasher64()
	for i := range 1200 {
		key, value := fmt.Appendf(nil, "%*d", i/1100*i, i), make([]byte, i+i/1100*i%200*100)
		stream := blake3.New(32, nil)
		_, _ = stream.Write(slices.Concat(binary.AppendUvarint(nil, uint64(len(key))), key, value))
		var lanes Sum64
		if err := binary.Read(stream.XOF(), binary.LittleEndian, &lanes); err != nil {
			t.Fatal(err)
		}
		if h.Add(key, value); i%3 == 0 {
			h.Remove(key, value)
		} else {
			want.Add(&lanes)
		}
	}
	if h.Finish() != want {
		t.Fatal("the sums differ")
	}
}

func BenchmarkAdd64(b *testing.B) {
	h, key, value := NewHasher64(), make([]byte, 28), make([]byte, 80)
	b.ReportAllocs()
	for b.Loop() {
		value[0]++
		h.Add(key, value)
	}
}
