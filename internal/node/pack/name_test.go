package pack

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

// FuzzParseName compares ParseName with a slow twin, which takes whatever String gives back.
func FuzzParseName(f *testing.F) {
	for _, n := range []Name{{End: 32}, {First: 1e15, End: 1<<63 - 1, Hash: [32]byte{0xab}}, {End: 1 << 63}, {First: 5, End: 5}} {
		for _, name := range []string{n.String(), "0" + n.String(), "+" + n.String()[1:], n.String()[1:], n.String() + "x", strings.Replace(n.String(), "ab", "AB", 1)} {
			f.Add(name)
		}
	}
	f.Fuzz(func(t *testing.T, name string) {
		var want Name
		var text string
		_, err := fmt.Sscanf(name, "%d-%d-%64s", &want.First, &want.End, &text)
		hash, _ := hex.DecodeString(text)
		copy(want.Hash[:], hash)
		wantOK := err == nil && want.First < want.End && want.End < 1<<63 && want.String() == name
		if got, ok := ParseName(name); ok != wantOK || ok && got != want {
			t.Fatalf("%q gives %v, %v", name, got, ok)
		}
	})
}
