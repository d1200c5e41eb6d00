package canonical

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/gowebpki/jcs"
)

// agree requires both libraries' sum for any text that Read takes, and reports whether it took it.
func agree(t *testing.T, text []byte) bool {
	form, fault := Read(text)
	if fault != nil {
		return false
	}
	first := jsontext.Value(bytes.Clone(text))
	err := first.Canonicalize()
	second, secondErr := jcs.Transform(text)
	if sum := form.Sum(0); err != nil || secondErr != nil || sum != sha256.Sum256(first) || sum != sha256.Sum256(second) {
		t.Fatalf("%q has the sum of neither %q nor %q: %v, %v", text, first, second, err, secondErr)
	}
	for name, member := range (Span{Value: text}).Members() {
		want := member.Value.Clone()
		if err := want.Canonicalize(); err != nil || form.Sum(member.Offset) != sha256.Sum256(want) {
			t.Fatalf("%q has a wrong sum for %q: %v", text, name, err)
		}
	}
	return true
}

func draw(random *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	text := func() string {
		parts := []string{"a", "b", "é", `\u00e9`, "\ue000", "\uffff", `\ud7ff`, "😀", `\ud83d\ude01`, `\n`, `\u001F`, `\/`, `\\`, `\"`, "\x7f", "<", "\u2028", ""}
		return `"` + pick(parts...) + pick(parts...) + `"`
	}
	kind := random.IntN(5)
	switch {
	case depth > 0 && kind == 0:
		return text()
	case depth > 3, depth > 0 && kind < 3:
		return pick("true", "null", "false", pick("", "-")+pick("0", "7", "100", "123456789012345")+pick("", ".5", ".50", ".0", ".000001", ".0000001")+pick("", "", "e2", "E-7", "e21"))
	}
	var items []string
	for range random.IntN(5) {
		item := pick("", " ", "\r\n") + draw(random, depth+1) + pick("", "\t")
		if kind != 3 {
			item = pick("", " ") + text() + pick(":", " :") + item
		}
		items = append(items, item)
	}
	if kind == 3 {
		return "[" + strings.Join(items, ",") + "]"
	}
	return "{" + strings.Join(items, ",") + pick("", " ") + "}"
}

func TestAgreesWithTwoLibraries(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	const texts = 20_000
	for range texts {
		if agree(t, []byte(draw(random, 0))) {
			taken++
		}
	}
	if taken < texts/2 {
		t.Errorf("only %d of %d texts were taken", taken, texts)
	}
}

func FuzzSum(f *testing.F) {
	f.Add([]byte(` {"b": [1.50, {"y": -0, "x": "\u00e9"}], "\ufb33": 0.000001, "\ud83d\ude00": {}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if value := jsontext.Value(text); (value.Kind() == '{' || value.Kind() == '[') && value.IsValid(jsontext.AllowDuplicateNames(true)) {
			if agree(t, text) && !value.IsValid() {
				t.Fatalf("%q repeats a key, and was taken", text)
			}
		}
	})
}

func TestManyKeysTakeLittleMemory(t *testing.T) {
	text := []byte(`{"":0`)
	for i := range 200_000 {
		text = fmt.Appendf(text, `,"%d":0`, i)
	}
	text = append(text, '}')
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	form, fault := Read(text)
	if fault != nil {
		t.Fatal(fault)
	}
	form.Sum(0)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 12*uint64(len(text)) {
		t.Errorf("%d bytes of text took %d", len(text), after.TotalAlloc-before.TotalAlloc)
	}
}
