package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"tidewater.example/tidewater/trade"
)

func TestMain(m *testing.M) {
	stillFor = 0 // only the test of changing files needs to wait
	os.Exit(m.Run())
}

var (
	held      = Terms{Holder: trade.Party{Member: "bank1"}}
	heldBlank = Terms{Holder: held.Holder, Blank: true}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// whole returns a whole transport document on one line, which is to order and names nobody.
func whole(number string) string {
	return strings.NewReplacer("TWL-2027-000117", number, "\n", "").Replace(string(must(os.ReadFile("../samples/bill.json"))))
}

func folderOf(t *testing.T, contents map[string]string) string {
	folder := t.TempDir()
	for name, content := range contents {
		write(t, filepath.Join(folder, name), content)
	}
	return folder
}

func write(t *testing.T, path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

// sent returns the places whose documents would be issued with --blank, from a folder or from its "bills" if it has that.
func sent(t *testing.T, contents map[string]string) (places []string) {
	source := Source{Path: folderOf(t, contents), Defaults: heldBlank}
	if contents["bills"] != "" {
		source.Path, source.NumberFromName = filepath.Join(source.Path, "bills"), true
	}
	for item := range must(source.Read()) {
		if item.Err == nil && !item.Skipped {
			places = append(places, item.Place)
		}
	}
	return places
}

func TestADocumentThatCannotBeReadKeepsItsNumber(t *testing.T) {
	sound := whole("A")
	if got := sent(t, map[string]string{"1.json": "{", "2.json": sound}); len(got) != 1 {
		t.Fatalf("beside a file with no number: %v", got)
	}
	for _, faulty := range []string{
		"{\"goods\": \"R\xf6sterei\", \"transportDocumentReference\": \"A\"}",
		`{"weight": 0.10000000000000001, "transportDocumentReference": "A"}`,
		`{"goods": "\ud800", "transportDocumentReference": "A"}`,
		`{"transportDocumentReference": "B", "transportDocumentReference": "A"}`,
		`{"transportDocumentReference": "A", "goods": "cut sh`,
		`{"issueTo": {}, "document": {"a": 1, "a": 2, "transportDocumentReference": "A"}}`,
	} {
		for _, name := range []string{"1.json", "3.json"} {
			if got := sent(t, map[string]string{name: faulty, "2.json": sound}); got != nil {
				t.Errorf("beside the file %s: %v", faulty, got)
			}
			if got := planned(t, "", map[string]string{name: faulty, "2.json": sound}); got != nil {
				t.Errorf("in a manifest, beside the file %s: %v", faulty, got)
			}
		}
		for _, line := range []string{faulty, `{"file": "1.json"}`} {
			for _, lines := range []string{line + "\n" + sound, sound + "\n" + line} {
				if got := sent(t, map[string]string{"bills": lines, "1.json": faulty}); got != nil {
					t.Errorf("beside the line %s, for %s: %v", line, faulty, got)
				}
			}
		}
	}
	for _, line := range []string{`{"file": "A.pdf"}`, `{"file": "1.json", "holder": "Bank 2"}`, `{"holder": "a", "Holder": "b", "Number": "a"}`} {
		if got := sent(t, map[string]string{"bills": line + "\n" + sound, "1.json": sound}); got != nil {
			t.Errorf("after the line %s: %v", line, got)
		}
	}
}

func TestANumberOfTheWrongTypeIsKeptForItsLine(t *testing.T) {
	for _, first := range []string{`{"number": 4711, "document": {"a": 1}}`, `{"transportDocumentReference": 4711}`} {
		if got := sent(t, map[string]string{"bills": first + "\n" + whole("4711")}); got != nil {
			t.Errorf("after the line %s: %v", first, got)
		}
	}
}

func TestAFolderGivesOnlyItsTransportDocuments(t *testing.T) {
	got := sent(t, map[string]string{
		"A booking.json": `{"transportDocumentReference": "A", "bookingStatus": "CONFIRMED"}`, "A.json": whole("A"), "A.pdf": "a scan",
		"B notice.json": `{"transportDocumentReference": "B", "isToOrder": true, "someLaterMessage": 1}`,
		"C.json":        whole("C"), "C.json.bak": strings.Replace(whole("C"), "320 bags", "319 bags", 1),
		"D": whole("D"), "D.json.part": whole("D")[:200], ".E.json": whole("E"), "Thumbs.db": "",
	})
	if !slices.Equal(got, []string{"A.json", "D"}) {
		t.Errorf("got %v", got)
	}
	if _, err := (Source{Path: t.TempDir(), NumberFromName: true}).Read(); !errors.Is(err, ErrNeedsManifest) {
		t.Errorf("numbered by name: %v", err)
	}
}

func TestALineThatIsADocumentAndNamesAnotherIsRefused(t *testing.T) {
	got := sent(t, map[string]string{"a.pdf": "a scan", "bills": `{"transportDocumentReference": "A", "file": "a.pdf"}
{"transportDocumentReference": "B", "document": {"transportDocumentReference": "B"}}
{"issueTo": {}, "number": "C", "File": "a.pdf"}
{"issueTo": {}, "number": "D", "Document": {"transportDocumentReference": "D"}}
{"issueTo": {}, "document": {"transportDocumentReference": "E"}, "file": "a.pdf"}
{"issueTo": {}, "document": {"transportDocumentReference": "F"}}`})
	if !slices.Equal(got, []string{"line 6"}) {
		t.Errorf("got %v", got)
	}
}

func TestBlankForAllSendsNoNamedBillToBearer(t *testing.T) {
	got := sent(t, map[string]string{"bills": `{"transportDocumentReference": "A", "isToOrder": false}
{"transportDocumentReference": "B", "documentParties": {"endorsee": {"partyName": "Ebb"}}}
{"number": "C", "document": {"data": {"consignee": "Ebb"}}}
{"transportDocumentReference": "D", "isToOrder": false, "blank": true}
{"transportDocumentReference": "E", "isToOrder": true}
{"transportDocumentReference": "F", "isToOrder": true, "endorsee": null}`})
	if !slices.Equal(got, []string{"line 4", "line 5"}) {
		t.Errorf("got %v", got)
	}
}

func TestALoneSurrogateInUTF16LinesIsRefused(t *testing.T) {
	text := utf16Of(`{"transportDocumentReference": "A", "goods": "?"}` + "\n" + `{"transportDocumentReference": "B"}`)
	if got := sent(t, map[string]string{"bills": strings.Replace(text, "?\x00", "\x00\xd8", 1)}); !slices.Equal(got, []string{"line 2"}) {
		t.Errorf("got %v", got)
	}
}

func utf16Of(text string) string {
	var units []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		units = append(units, byte(unit), byte(unit>>8))
	}
	return string(units)
}
