package store

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/FastFilter/xorfilter"
)

// wideFuse returns the filter that earlier releases gave to a young run.
func wideFuse(t testing.TB, hashes []uint64) []byte {
	f, err := xorfilter.NewBinaryFuse[uint16](slices.Clone(hashes))
	must(t, err)
	var b []byte
	for _, field := range []any{f.Seed, f.SegmentLength, f.SegmentCount, f.Fingerprints} {
		b, err = binary.Append(b, binary.LittleEndian, field)
		must(t, err)
	}
	return b
}

// If a key's bits moved, stored rows would vanish.
func TestABloomFilterHasTheDocumentedBytes(t *testing.T) {
	const hash = 0o_77_70_50_40_30_20_11_00 // Each pair of digits is a bit's number.
	want, err := hex.DecodeString("0100000000000000" + "0002000000000000" + "0000010000000000" + "0000000100000000" +
		"0000000001000000" + "0000000000010000" + "0000000000000001" + "0000000000000080")
	must(t, err)
	head := make([]byte, 2*lineBytes) // with the first line, which stays empty
	head[12] = 2
	if got := appendBloom(nil, slices.Repeat([]uint64{1<<63 | hash}, keysPerLine)); !slices.Equal(got, append(head, want...)) {
		t.Errorf("the filter is %x", got)
	}
}

func TestFiltersAdmitTheirKeysAndFewOthers(t *testing.T) {
	const probes = 400_000
	random := rand.New(rand.NewPCG(8, 8))
	for _, count := range []int{1, 2, 3, 100, 50_000} {
		hashes := make([]uint64, count)
		for i := range hashes {
			hashes[i] = random.Uint64()
		}
		hashes = append(hashes, hashes[0]) // two keys may have one hash
		narrow, err := appendFuse(nil, slices.Clone(hashes))
		must(t, err)
		for oneIn, b := range map[int][]byte{220: narrow, 3000: appendBloom(make([]byte, 24), hashes)[24:], 20_000: wideFuse(t, hashes)} {
			f, ok := parseFilter(b)
			if !ok || slices.ContainsFunc(hashes, func(hash uint64) bool { return !f.admits(hash) }) {
				t.Fatalf("a filter of %d keys has lost one", count)
			}
			for _, slot := range f.appendSlots(nil, hashes[0]) {
				if f.bloom != nil {
					break // Its slot stands for a whole line.
				}
				if *slot++; f.admits(hashes[0]) {
					t.Errorf("a filter of %d keys does not read a slot that is fetched for it", count)
				}
				*slot--
			}
			wrong := 0
			for range probes {
				if f.admits(random.Uint64()) {
					wrong++
				}
			}
			if wrong > probes/oneIn {
				t.Errorf("a filter of %d keys admits %d of %d others, more than one in %d", count, wrong, probes, oneIn)
			}
		}
	}
}
