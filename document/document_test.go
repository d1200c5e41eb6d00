package document_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/gowebpki/jcs"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestChecksumsOfPublishedSamples(t *testing.T) {
	const folder = "../../shared/samples"
	list, err := os.ReadFile(filepath.Join(folder, "jcs-sha256.txt"))
	if err != nil {
		t.Skip("the published samples are not beside this checkout")
	}
	for line := range strings.Lines(string(list)) {
		want, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
		d := must(document.Read(filepath.Join(folder, name)))
		if d.Checksum.String() != want {
			t.Errorf("%s: got %v, want %s", name, d.Checksum, want)
		}
		if (name == "dcsa-td-dry.json" || name == "dcsa-issuance-request.json") && (d.Number != "62CD536BA8D34C469AFD" || !*d.ToOrder) {
			t.Errorf("%s: got %+v", name, d)
		}
	}
}

func TestSavingAnotherWayKeepsChecksum(t *testing.T) {
	original := must(os.ReadFile("../samples/bill.json"))
	var value any
	if err := json.Unmarshal(original, &value); err != nil {
		t.Fatal(err)
	}
	replace := func(old, with string) []byte { return bytes.ReplaceAll(original, []byte(old), []byte(with)) }
	want := must(document.Parse(original))
	for name, content := range map[string][]byte{
		"byte-order mark": append([]byte("\xef\xbb\xbf"), original...),
		"UTF-16":          must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(original)),
		"CRLF":            replace("\n", "\r\n"),
		"sorted keys":     must(json.MarshalIndent(value, "", "\t")),
		"escaped letter":  replace("é", `\u00E9`),
		"escaped slash":   replace("/", `\/`),
		"number":          replace("19360.5", "1.9360500E+4"),
	} {
		got, err := document.Parse(content)
		if err != nil || bytes.Equal(content, original) || got.Checksum != want.Checksum || got.Number != "TWL-2027-000117" || !*got.ToOrder {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
	if must(document.Parse(replace("19360.5", "19360.6"))).Checksum == want.Checksum {
		t.Error("a changed weight kept the checksum")
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for content, want := range map[string]string{
		"":                                     "empty",
		"{\"a\":{\"b\":1,\n\"\\u0062\":2}}":    `line 2: duplicate key "b"`,
		`[9007199254740993]`:                   "change the number 9007199254740993 to 9007199254740992",
		`[0.10000000000000000001]`:             "change the number 0.10000000000000000001 to 0.1",
		`[1e-999999999]`:                       "change the number 1e-999999999 to 0",
		`[1e400]`:                              "1e400 is too large",
		"[\n\"caf\xe9\"]":                      "line 2: byte 0xE9 is not UTF-8",
		`["\ud800"]`:                           "no RFC 8785 form",
		`{"transportDocumentReference":12345}`: "transportDocumentReference is 12345",
		`{"transportDocumentReference":"A","isToOrder":"no"}`:       `isToOrder is "no"`,
		strings.Repeat("[", 201) + strings.Repeat("]", 201):         "nested deeper",
		strings.Repeat("[", 100_000) + strings.Repeat("]", 100_000): "nested deeper",
		"[0." + strings.Repeat("0", 10_000) + "1e100005]":           "exponent beyond 400",
		"\xff\xfe[\x00\"\x00\x00\xd8\"\x00]\x00":                    "lone surrogate",
	} {
		if _, err := document.Parse([]byte(content)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", content, err, want)
		}
	}
}

func TestOtherFilesAreHashedAsTheyAre(t *testing.T) {
	broken := []byte("{\n\"a\": 1,\n}")
	for _, content := range [][]byte{must(os.ReadFile("../samples/credit.txt")), []byte("%PDF-1.7\r\n\xe2\xe3\xcf\xd3"), []byte("\xef\xbb\xbfnote"), []byte("1.0"), broken} {
		if d := must(document.Parse(content)); d.JSON || d.Checksum != sha256.Sum256(content) {
			t.Errorf("%.40q: got %+v", content, d)
		}
	}
	path := filepath.Join(t.TempDir(), "bill.JSON")
	if err := os.WriteFile(path, broken, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := document.Read(path); !errors.Is(err, document.ErrNotJSON) || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("a broken file that is named as JSON gave %v", err)
	}
	if _, err := document.ParseJSON([]byte("// a comment\n{}")); !errors.Is(err, document.ErrNotJSON) || !strings.Contains(err.Error(), "does not begin with") {
		t.Errorf("JSON after a comment gave %v", err)
	}
}

// The vector is in docs/documents.md, and was computed with Python's hmac and hashlib.
func TestCommitment(t *testing.T) {
	d := must(document.Parse([]byte(`{"b": 1.50, "a": "é"}`)))
	commitment, salt := d.Commit(make([]byte, 32), "shipper1/BL-1")
	if got := fmt.Sprint(d.Checksum, " ", hex.EncodeToString(salt), " ", commitment); got != "2c49ddb7484aa328e8548d51dd66aa8b939f14a89fd1057a857fd4275edbb500 6761e8e698c6185fc7dca853bbb61a82744887b02d1068b3d3c0c736b4cfef8f 61d334efa5fdf0013133f6ab44139afc84925108375074cd3e1b02f52af0665e" {
		t.Errorf("got %s", got)
	}
	issue := trade.IssueBill("shipper1/BL-1", 0, trade.BillTerms{Commitment: commitment, Holder: trade.Party{Member: "bank1"}})
	if err := d.Verify(issue, salt); err != nil {
		t.Error(err)
	}
	if err := must(document.Parse([]byte(`{"b": 1.51, "a": "é"}`))).Verify(issue, salt); !errors.Is(err, document.ErrMismatch) {
		t.Errorf("another document gave %v", err)
	}
	if d.Verify(issue, nil) == nil || d.Verify(issue, make([]byte, 32)) == nil || d.Verify(trade.Pledge("shipper1/BL-1", 1), salt) == nil {
		t.Error("verified with no salt, a wrong salt or no commitment")
	}
}

func TestExactDrawingsFitAndOneCentMoreDoesNot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	money := func(cents uint64) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }
	for range 5000 {
		original, tolerance := 1+random.Uint64N(1<<random.IntN(50)), random.Uint64N(20)
		total := pickTotal(random, original)
		limit := must(document.CapOf(money(total), money(original), fmt.Sprint(tolerance)))
		var drawn trade.Share
		var drawings uint64
		for left := total * (100 + tolerance) / 100; left > 0; drawings++ {
			amount := 1 + random.Uint64N(left)
			drawn, left = drawn+must(document.ShareOf(money(amount), money(original))), left-amount
		}
		if drawn > limit {
			t.Fatalf("%d drawings of exactly %s with %d%% come to %d, over the cap of %d", drawings, money(total), tolerance, drawn, limit)
		}
		// A cent shows only where it outweighs what rounding can hide.
		if original*(drawings+2) < 1e9 && tolerance == 0 && drawn+must(document.ShareOf("0.01", money(original))) <= limit {
			t.Fatalf("a cent more than %s fits after %d drawings", money(total), drawings)
		}
	}
}

// pickTotal returns the original amount, or one that an amendment might set.
func pickTotal(random *rand.Rand, original uint64) uint64 {
	return original + random.Uint64N(2)*random.Uint64N(original)
}

func TestAmountsThatAreRefused(t *testing.T) {
	for _, amount := range []string{"", "0", "0.00", "1,234", "537000,00", "-5", "1e3", "USD5", "1/3", "0x10", "1_0", "100001"} {
		if share, err := document.ShareOf(amount, "100"); err == nil {
			t.Errorf("%q became %v", amount, share)
		}
	}
}

// Whatever is accepted as JSON keeps its checksum through another program's reading and writing.
func FuzzParse(f *testing.F) {
	f.Add(must(os.ReadFile("../samples/bill.json")))
	f.Add([]byte(`[1e21, -0, "\ud83d\ude00", {"document": null}]`))
	f.Add([]byte(`{"\ud83d\ude00":[-0.0,1E-7,1e-6,123456789012345680000,5e-324],"\ufb33":"\u007f\u2028\/\b\u001F<","":{"b":1,"a":2}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		d, err := document.Parse(content)
		var value any
		if err != nil || !d.JSON || json.Unmarshal(content, &value) != nil {
			return
		}
		if twin, err := jcs.Transform(content); err != nil || sha256.Sum256(twin) != d.Checksum {
			t.Fatalf("%q has another RFC 8785 form by gowebpki/jcs: %q, %v", content, twin, err)
		}
		if again, err := document.Parse(must(json.Marshal(value))); err != nil || again.Checksum != d.Checksum {
			t.Fatalf("%q, written again, gives %+v, %v", content, again, err)
		}
	})
}

func BenchmarkParseJSON(b *testing.B) {
	content := must(os.ReadFile("../samples/bill.json"))
	b.ReportAllocs()
	for b.Loop() {
		must(document.ParseJSON(content))
	}
}
