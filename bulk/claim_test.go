package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// sent returns the places whose documents would be issued, from a folder or from its "bills" if it has that.
func sent(t *testing.T, contents map[string]string) (places []string) {
	source := Source{Path: t.TempDir(), Defaults: Terms{Holder: trade.Party{Member: "bank1"}}, NumberFromName: true}
	for name, content := range contents {
		if err := os.WriteFile(filepath.Join(source.Path, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if contents["bills"] != "" {
		source.Path = filepath.Join(source.Path, "bills")
	}
	items, err := source.Read()
	if err != nil {
		t.Fatal(err)
	}
	for item := range items {
		if item.Err == nil && !item.Skipped {
			places = append(places, item.Place)
		}
	}
	return places
}

func TestADocumentThatCannotBeReadKeepsItsNumber(t *testing.T) {
	const later = `{"transportDocumentReference": "A"}`
	for _, first := range []string{
		"{\"goods\": \"R\xf6sterei\", \"transportDocumentReference\": \"A\"}",
		`{"weight": 0.10000000000000001, "transportDocumentReference": "A"}`,
		`{"goods": "\ud800", "transportDocumentReference": "A"}`,
		`{"transportDocumentReference": "B", "transportDocumentReference": "A"}`,
		`{"transportDocumentReference": "A", "goods": "cut sh`,
		`{"issueTo": {}, "document": {"a": 1, "a": 2, "transportDocumentReference": "A"}}`,
	} {
		if got := sent(t, map[string]string{"1.json": first, "2.json": later}); got != nil {
			t.Errorf("after the file %s: %v", first, got)
		}
		for _, line := range []string{first, `{"file": "1.json"}`} {
			if got := sent(t, map[string]string{"bills": line + "\n" + later, "1.json": first}); got != nil {
				t.Errorf("after the line %s, for %s: %v", line, first, got)
			}
		}
	}
	for _, line := range []string{`{"file": "A.pdf"}`, `{"file": "1.json", "holder": "Bank 2"}`, `{"holder": "a", "Holder": "b", "Number": "a"}`} {
		if got := sent(t, map[string]string{"bills": line + "\n" + later, "1.json": later}); got != nil {
			t.Errorf("after the line %s: %v", line, got)
		}
	}
	if got := sent(t, map[string]string{"A.pdf": "", "A.txt": "text", "B.csv": "a list", "B.pdf": "a scan"}); !slices.Equal(got, []string{"B.pdf"}) {
		t.Errorf("beside an empty scan: %v", got)
	}
}

func TestANumberOfTheWrongTypeIsKeptForItsLine(t *testing.T) {
	for _, first := range []string{`{"number": 4711, "document": {"a": 1}}`, `{"transportDocumentReference": 4711}`} {
		if got := sent(t, map[string]string{"bills": first + "\n" + `{"transportDocumentReference": "4711"}`}); got != nil {
			t.Errorf("after the line %s: %v", first, got)
		}
	}
}

func TestAByProductOfADocumentIsNoBill(t *testing.T) {
	got := sent(t, map[string]string{
		"A1.pdf.filepart": "a", "A2.edi.5f3a.partial": "b", "A3.PDF.p7s": "c", "A4.json.uploading": "{", "A5.1.pdf": "e",
		"a6.json.json": `{"transportDocumentReference": "A6"}`,
	})
	if !slices.Equal(got, []string{"A5.1.pdf", "a6.json.json"}) {
		t.Errorf("got %v", got)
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

func TestACopyOfAFileIsNoFurtherBill(t *testing.T) {
	for _, name := range []string{"A1(1).pdf", "A1 (copy).pdf", "A1 (Copy 2).pdf", "A1 (another copy).pdf", "A1 (3rd copy).pdf"} {
		if got := sent(t, map[string]string{name: "edited since", "A1.pdf": "a scan"}); !slices.Equal(got, []string{"A1.pdf"}) {
			t.Errorf("beside %s: %v", name, got)
		}
	}
	got := sent(t, map[string]string{
		"A1.pdf": "scan a", "A1 - Kopie.pdf": "scan a", "A1 2.pdf": "scan a", "Kopie van A1.pdf": "scan a",
		"B1.pdf": "scan b", "B2.pdf": "scan b", "C1.pdf": "scan c",
		"D1 (1).pdf": "scan d", "D1 (1) - Kopie.pdf": "scan d",
	})
	if !slices.Equal(got, []string{"A1.pdf", "C1.pdf"}) {
		t.Errorf("got %v", got)
	}
}

func TestJSONThatIsSavedAnewIsACopy(t *testing.T) {
	if got := sent(t, map[string]string{"A1.json": "{\n\"a\": 1}", "A1 - Kopie.json": "\ufeff{\r\n  \"a\": 1}\r\n"}); !slices.Equal(got, []string{"A1.json"}) {
		t.Errorf("got %v", got)
	}
}

func TestAYearInANameIsNoSignOfACopy(t *testing.T) {
	if got := sent(t, map[string]string{"MSC4471(2027).pdf": "a scan"}); len(got) != 1 {
		t.Error("it was refused")
	}
}

func TestTheCopyOfAFileThatCannotBeReadIsNoBill(t *testing.T) {
	if got := sent(t, map[string]string{"A1.json": "no json", "A1 - Kopie.txt": "no json", "B1.txt": "another"}); !slices.Equal(got, []string{"B1.txt"}) {
		t.Errorf("got %v", got)
	}
}

func TestJSONOfAnySizeMayBeTheCopyOfAFileThatCannotBeOpened(t *testing.T) {
	source := Source{Path: t.TempDir(), Defaults: Terms{Holder: trade.Party{Member: "bank1"}}, NumberFromName: true}
	if err := os.WriteFile(filepath.Join(source.Path, "A1 - Kopie.json"), []byte(`{"a": 1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	// As if the original had been moved away since the folder was listed.
	copies := (&reader{Source: source, files: newBudget()}).objectionsAmong([]string{"A1.json", "A1 - Kopie.json"})
	if copies["A1 - Kopie.json"] == nil {
		t.Error("it would be issued")
	}
}

func TestAFileAtFaultHoldsUpNoOtherOfItsSize(t *testing.T) {
	if got := sent(t, map[string]string{"BL-1.json": `{"a": 1]`, "BL-10.json": `{"a": 2}`}); !slices.Equal(got, []string{"BL-10.json"}) {
		t.Errorf("got %v", got)
	}
}

func TestADocumentInAnEnvelopeKeepsItsKindUnlessFlagsGiveTheTitle(t *testing.T) {
	party := `"documentParties": {"%s": {"identifyingCodes": [{"codeListName": "Tidewater", "partyCode": "bank2"}]}}`
	for text, straight := range map[string]bool{
		`"isToOrder": true, ` + fmt.Sprintf(party, "consignee") + `, "endorsee": {"identifyingCodes": [{"codeListName": "Tidewater", "partyCode": "bank2"}]}`: false,
		`"isToOrder": true, ` + fmt.Sprintf(party, "consignee"):                 false,
		`"isToOrder": false, ` + fmt.Sprintf(party, "endorsee"):                 true,
		`"transportDocumentTypeCode": "SWB", ` + fmt.Sprintf(party, "endorsee"): true,
	} {
		file, err := document.ParseJSON([]byte(`{"data": {` + text + `}}`))
		if err != nil {
			t.Fatal(err)
		}
		terms := Terms{Number: "A", Holder: trade.Party{Member: "bank1"}}
		if bill, err := terms.Bill(file); err == nil && bill.Straight != straight {
			t.Errorf("%s is issued as %+v", text, bill)
		}
		terms.Blank = true // as 0.2.0 issued it
		if bill, err := terms.Bill(file); err != nil || bill.Straight {
			t.Errorf("%s is issued blank as %+v, %v", text, bill, err)
		}
	}
}

func TestADocumentInAnEnvelopeGoesToNoBearerUnasked(t *testing.T) {
	got := sent(t, map[string]string{"bills": `{"number": "A", "document": [{"isToOrder": false}]}
{"number": "B", "document": [{"isToOrder": false}], "consignee": "bank2"}
{"number": "C", "document": {"isToOrder": "Y"}, "blank": true}`})
	if !slices.Equal(got, []string{"line 2", "line 3"}) {
		t.Errorf("got %v", got)
	}
}

func TestALoneSurrogateInUTF16LinesIsRefused(t *testing.T) {
	var text []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + `{"transportDocumentReference": "A", "goods": "?"}` + "\n" + `{"transportDocumentReference": "B"}`)) {
		text = append(text, byte(unit), byte(unit>>8))
	}
	if got := sent(t, map[string]string{"bills": strings.Replace(string(text), "?\x00", "\x00\xd8", 1)}); !slices.Equal(got, []string{"line 2"}) {
		t.Errorf("got %v", got)
	}
}

func TestNoFileTakesByItsNameANumberThatOtherContentHasToo(t *testing.T) {
	got := sent(t, map[string]string{
		"A.md5": "sum of a", "A.pdf": "scan a", "B.pdf": "scan b", "b.sig": "signature of b",
		"C.md5": "sum of c", "C.pdf": "", "D.asc": "signature of d", "D.json": `{"transportDocumentReference": "D"}`,
		"E.pdf": "scan e", "E.pdf.sha256.txt": "sum of e", "E.pdf_.gstmp": "sc", "E.sync-conflict-20270107-ABC.pdf": "scan e, edited",
		"F.pdf": "scan f", "F.tif": "scan f", "G.json": `{"transportDocumentReference": "G"}`, "G.pdf": "scan g",
	})
	if !slices.Equal(got, []string{"E.pdf", "F.pdf", "F.tif", "G.json"}) {
		t.Errorf("got %v", got)
	}
}

func TestAnUnfinishedUploadIsNoBillAndKeepsNoNumber(t *testing.T) {
	got := sent(t, map[string]string{
		"A1.json.filepart": `{"transportDocumentReference": "A1"}`, "A1_v2.json": `{"transportDocumentReference": "A1", "v": 2}`,
		"A2.json.partial": `{"transportDocumentReference": "A2", "cut`, "A2_v2.json": `{"transportDocumentReference": "A2"}`,
	})
	if !slices.Equal(got, []string{"A1_v2.json", "A2_v2.json"}) {
		t.Errorf("got %v", got)
	}
}

func TestAChecksumIsNoBillWhileItsDocumentIsUploaded(t *testing.T) {
	known.Bug(t, "by-product-alone-becomes-a-bill", func() error {
		if got := sent(t, map[string]string{"A1.md5": "sum", "A1.pdf.part": "half"}); len(got) > 0 {
			return fmt.Errorf("%v is issued", got)
		}
		return nil
	})
}
