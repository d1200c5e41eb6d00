package trail

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func grown(step, end uint64) (t Trail) {
	for size := step; size <= end; size += step {
		t = Merge(t, Trail{{Size: size, Root: merkle.Hash{byte(size)}}})
	}
	return t
}

func TestAGapIsShortBesideItsAge(t *testing.T) {
	for _, step := range []uint64{1, 7, 50_000} {
		end := 5000 * step
		trail := grown(step, end)
		if len(trail) > Length || trail[0].Size != step || trail[len(trail)-1].Size != end {
			t.Fatalf("in steps of %d, the trail is %v", step, trail)
		}
		for i, c := range trail[1:] {
			if gap := c.Size - trail[i].Size; gap > step+(end-trail[i].Size)/4 {
				t.Errorf("in steps of %d up to %d, nothing lies between %d and %d", step, end, trail[i].Size, c.Size)
			}
		}
	}
}

func TestAWrongBitCostsOneRecord(t *testing.T) {
	trail := grown(3, 9)
	for bit := range 8 * len(trail) * recordBytes {
		file := trail.Encode()
		file[bit/8] ^= 1 << (bit % 8)
		lost := bit / 8 / recordBytes
		if got := Decode(file); !slices.Equal(got, slices.Concat(trail[:lost], trail[lost+1:])) {
			t.Fatalf("bit %d leaves %v", bit, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(grown(3, 9).Encode())
	f.Fuzz(func(t *testing.T, file []byte) {
		if trail := Decode(file); !slices.Equal(Decode(trail.Encode()), trail) {
			t.Errorf("%v does not survive its file", trail)
		}
	})
}
