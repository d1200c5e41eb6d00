package bulk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

// planned returns the numbers that would be issued from a folder's manifest, which is planned with --blank and not edited.
func planned(t *testing.T, pattern string, contents map[string]string) (numbers []string) {
	manifest := filepath.Join(t.TempDir(), "manifest.csv")
	items, err := Plan{Folder: folderOf(t, contents), Pattern: pattern, Defaults: heldBlank}.Write(manifest)
	if errors.Is(err, ErrNoDocuments) {
		return nil
	}
	items = slices.DeleteFunc(must(items, err), func(item *Item) bool { return item.Skipped })
	for i, item := range slices.Collect(must(Source{Path: manifest}.Read())) {
		if (item.Err == nil) != (items[i].Err == nil) {
			t.Errorf("%s is planned with %v, and issued with %v", items[i].Place, items[i].Err, item.Err)
		} else if item.Err == nil {
			numbers = append(numbers, item.Bill.Number)
		}
	}
	return numbers
}

func TestAChecksumIsNoBillWhileItsDocumentIsUploaded(t *testing.T) {
	folder := map[string]string{"A1.md5": "sum", "A1.pdf.part": "half"}
	if got := slices.Concat(sent(t, folder), planned(t, "", folder), planned(t, "*.pdf", folder)); got != nil {
		t.Errorf("%v is issued", got)
	}
	for _, pattern := range []string{"*", "*.*", "A1*", "*.", "*.p?f", "*.pdf*", "[.pdf", "scans/*.pdf"} {
		if _, err := (Plan{Folder: t.TempDir(), Pattern: pattern}).Write(filepath.Join(t.TempDir(), "m")); !errors.Is(err, ErrPattern) {
			t.Errorf("%s: %v", pattern, err)
		}
	}
}

func TestNoCopyOrByProductIsPlannedAsABill(t *testing.T) {
	for _, name := range []string{
		"A1(1).pdf", "A1 (1).pdf", "A1 (copy).pdf", "A1 (Copy 2).pdf", "A1 (another copy).pdf", "A1 - Kopie.pdf", "Kopie van A1.pdf", "A1 2.pdf", "A1.signed.pdf",
		"A1.sync-conflict-20270107-ABC.pdf", "._A1.pdf", "~$A1.pdf", "A1.pdf.p7s", "A1.pdf.filepart", "A1.md5", "A1.pdf~", "Thumbs.db", "manifest.xlsx",
	} {
		for _, content := range []string{"a scan", "edited since"} {
			if got := planned(t, "*.pdf", map[string]string{name: content, "A1.pdf": "a scan"}); !slices.Equal(got, []string{"A1"}) {
				t.Errorf("beside %s: %v", name, got)
			}
		}
	}
}

func TestAManifestRefusesBothOfTwoFilesWithOneNumberOrOneContent(t *testing.T) {
	got := planned(t, "*.pdf", map[string]string{
		"A.pdf": "scan a", "a.PDF": "another a", "B.pdf": "scan b", "B_copy.pdf": "scan b", "C.pdf": "", "c.pdf": "scan c",
		"D.PDF": "scan d", "E.pdf": "{\n\"a\": 1}", "E2.pdf": "\ufeff{\r\n  \"a\": 1}\r\n", "F.pdf": "scan f", "other.pdf": whole("F"),
	})
	if !slices.Equal(got, []string{"D"}) {
		t.Errorf("got %v", got)
	}
}

func TestAPlanSpellsOutEachTitle(t *testing.T) {
	party := `"endorsee": {"identifyingCodes": [{"codeListName": "Tidewater", "partyCode": "bank2:c"}]}, "shipper":`
	endorsed := func(number string) string { return strings.Replace(whole(number), `"shipper":`, party, 1) }
	folder := folderOf(t, map[string]string{
		"a.json": whole("A1"), "b.json": endorsed("B1"), "c.json": strings.NewReplacer("endorsee", "consignee", `"isToOrder": true`, `"isToOrder": false`).Replace(endorsed("C1")),
		"d.json": strings.Replace(whole("D1"), `"shipper":`, `"endorsee":`, 1), "e.json": `{"transportDocumentReference": "A1", "bookingStatus": "x"}`,
	})
	for defaults, first := range map[Terms]string{held: "A1,bank1,,,,true", heldBlank: "A1,bank1,,,yes,false"} {
		manifest := filepath.Join(t.TempDir(), "manifest.csv")
		must(Plan{Folder: folder, Defaults: defaults}.Write(manifest))
		var got []string
		for _, line := range must(parseTable(entry.FileText(must(os.ReadFile(manifest))))) {
			got = append(got, fmt.Sprint(line.row[numberColumn], ",", strings.Join(line.row[holderColumn:noteColumn], ","), ",", line.row[noteColumn] != ""))
		}
		if want := []string{first, "B1,bank1,,bank2:c,,false", "C1,bank1,bank2:c,,,false", "D1,bank1,,,,true"}; !slices.Equal(got, want) {
			t.Errorf("with %+v: got %q", defaults, got)
		}
		if _, err := (Plan{Folder: folder}).Write(manifest); !errors.Is(err, fs.ErrExist) {
			t.Errorf("over a manifest: %v", err)
		}
	}
}

// outcomes reads a manifest beside the files a.pdf and é.pdf, whose checksums it gives as $A and $B.
func outcomes(t *testing.T, manifest string, encode func(string) string) string {
	sum := func(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }
	manifest = encode(strings.NewReplacer("$A", sum("a"), "$B", sum("b")).Replace(manifest))
	items, err := Source{Path: filepath.Join(folderOf(t, map[string]string{"a.pdf": "a", "é.pdf": "b", "m": manifest}), "m")}.Read()
	if err != nil {
		return err.Error()
	}
	var got []string
	for item := range items {
		if b := item.Bill; item.Err == nil {
			got = append(got, fmt.Sprintf("%s %v %v %v %d", b.Number, b.Holder, b.Straight, b.Endorsee, item.Version))
		} else {
			got = append(got, item.Place+": "+item.Err.Error())
		}
	}
	return strings.Join(got, "|")
}

const twoBills = "number,file,checksum,holder,consignee,endorsee,blank,note\n'007,a.pdf,$A,bank1,,,yes,\nB1,é.pdf,$B,bank1:c1,bank2,,,\n"

func replacing(pairs ...string) func(string) string { return strings.NewReplacer(pairs...).Replace }

func TestAManifestIsTheSameHoweverItIsSaved(t *testing.T) {
	for name, save := range map[string]func(string) string{
		"as written": replacing(), "CRLF": replacing("\n", "\r\n"), "CR": replacing("\n", "\r"), "semicolons": replacing(",", ";"),
		"Unicode text": func(text string) string { return utf16Of(replacing(",", "\t", "\n", "\r\n")(text)) },
		"a title":      func(text string) string { return "\ufeffVoyage \"2702N\",,\n,,\n" + text + ",,,\n\n" },
		"padded":       replacing(",", " , "), "quoted": replacing("a.pdf", `"a.pdf"`), "capitals": replacing("number", "Number", "yes", "TRUE"),
		"decomposed": replacing("é", "e\u0301"), "a column of one's own": replacing("note", "note,vessel", "yes,", "yes,,Morning Ebb"),
		"short lines": replacing(",,,\n", "\n"), "empty columns": replacing("\n", ",,\n"), "no last line end": strings.TrimSpace,
	} {
		if got := outcomes(t, twoBills, save); got != "007 bank1 false  0|B1 bank1:c1 true bank2 0" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

// lastCell makes a manifest that ends in a cell of that column, with no line end.
func lastCell(column, cell string) func(string) string {
	return func(text string) string {
		return fmt.Sprintf("number,file,checksum,%s\n\nA,a.pdf,%s,%s", column, checksumText.FindString(text), cell)
	}
}

func TestASlipInAManifestIsNamed(t *testing.T) {
	for want, slip := range map[string]func(string) string{
		`unknown column "consigne"`:                          replacing("consignee", "consigne"),
		`column "holder" twice`:                              replacing("note", "holder"),
		"no header names":                                    replacing("checksum", "sum"),
		"line 3: extraneous or missing":                      replacing("B1", `"B1`),
		"line 3: the file \"\\xe9.pdf\" is not UTF-8":        replacing("é", "\xe9"),
		"line 3: the number \"1.23E+11\"":                    replacing("B1", "1.23E+11"),
		"line 3: the line has too few cells":                 replacing("bank2,,,\n", "bank"),
		"line 3: the manifest stops in this line's holder":   lastCell("holder", "bank2:c1"),
		"line 3: the manifest stops in this line's endorsee": lastCell("endorsee", ""),
		"line 1 looks like a bill's": func(text string) string {
			lines := strings.SplitAfter(text, "\n")
			return lines[1] + lines[0] + lines[2]
		},
		"line 2 looks like a bill's":              func(text string) string { return "Voyage 7\nC1,c.pdf,,bank1,,,yes,\n" + text },
		"line 2: a quotation mark makes one cell": replacing(",\n", ",\"\n"),
		"line 2: a quotation mark makes one":      replacing("number,", "vessel,number,", "'007,", `",'007,`, "B1,", `",B1,`),
		"line 2: a quotation mark makes":          replacing("number,", "number,vessel,", "'007,", `'007,",`, "B1,", `B1,",`),
		"line 2: a quotation mark":                replacing("number,", "vessel,number,", "'007,", `"Ebb,'007,`, "B1,", `Tide",B1,`),
		"line 3: a quotation mark":                replacing("bank2,,,", `bank2,,",",`),
		"line 4: a quotation mark":                func(text string) string { return text + "C1,c.pdf,,bank1,,,yes,\"\nD1,d.pdf,,bank1,,,yes,\"\n" },
		"line 1 holds both the header and a bill": func(text string) string { return strings.Replace(text, "\n", "\r", 2) },
		"line 3: \"x\" stands under no":           replacing("bank2,,,", "bank2,,,,x"),
		"line 3: a blank bill has no":             replacing("bank2,,,", "bank2,,yes,"),
		"line 3: the consignee":                   replacing("bank2", "Bank 2"),
		"line 2: the file does not give the":      replacing("yes", ""),
		`line 2: blank is "ja"`:                   replacing("yes", "ja"),
		"line 2: é.pdf has changed":               replacing("a.pdf", "é.pdf"),
		"line 2: the checksum":                    replacing(".pdf,", ".pdf,0"),
		"line 2: line 3 has the number B1":        replacing("'007", "b1"),
		`line 2: the number "7" looks`:            replacing("'007,a.pdf", "7,007.pdf"),
		"true bank2 3":                            replacing("note", "version", "bank2,,,", "bank2,,,3"),
	} {
		if got := outcomes(t, twoBills, slip); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestASpreadsheetTakesNoCellForAValue(t *testing.T) {
	for text, marked := range map[string]bool{
		"=1+1": true, "+1": true, "-1": true, "@A": true, "007": true, "1E5": true, "MAR-1": true, "DEZ2027": true, "TRUE": true, "'A": true,
		"A1": false, "TWL-2027-000117": false, "MAEU123456789": false,
	} {
		if got := asText(numberColumn, text); (got != text) != marked {
			t.Errorf("%s is written as %s", text, got)
		}
	}
	folder := folderOf(t, map[string]string{"=cmd|' x'!A1.json": whole("=1+1")})
	manifest := filepath.Join(folder, "manifest.csv")
	must(Plan{Folder: folder, Defaults: heldBlank}.Write(manifest))
	if text := string(must(os.ReadFile(manifest))); !strings.Contains(text, "\n'=1+1,'=cmd|") {
		t.Errorf("the manifest is %q", text)
	}
	if item := slices.Collect(must(Source{Path: manifest}.Read()))[0]; item.Err != nil || item.Bill.Number != "=1+1" {
		t.Errorf("got %+v", item)
	}
}

func TestAFileThatChangesAfterItIsReadIsNotTaken(t *testing.T) {
	defer func() { stillFor = 0 }()
	stillFor = 50 * time.Millisecond
	folder := folderOf(t, map[string]string{"A.json": whole("A"), "lines": `{"file": "A.json"}`})
	grow := func(int) error {
		write(t, filepath.Join(folder, "A.json"), string(must(os.ReadFile(filepath.Join(folder, "A.json"))))+" ")
		return nil
	}
	manifest, began := filepath.Join(t.TempDir(), "manifest.csv"), time.Now()
	for name, items := range map[string][]*Item{
		"a plan":     must(Plan{Folder: folder, Pattern: "*.json", Defaults: heldBlank, Progress: grow}.Write(manifest)),
		"a folder":   slices.Collect(must(Source{Path: folder, Defaults: heldBlank, Progress: grow}.Read())),
		"JSON Lines": slices.Collect(must(Source{Path: filepath.Join(folder, "lines"), Defaults: heldBlank, Progress: grow}.Read())),
	} {
		if !errors.Is(items[0].Err, ErrChanging) {
			t.Errorf("%s: %v", name, items[0].Err)
		}
	}
	if time.Since(began) < 3*stillFor {
		t.Error("the file was not watched")
	}
	if item := slices.Collect(must(Source{Path: manifest}.Read()))[0]; item.Err == nil || !strings.Contains(item.Err.Error(), "no checksum") {
		t.Errorf("the manifest's line: %v", item.Err)
	}
}

func TestALineThatSaysNoToBlankDoesNotGoToBearer(t *testing.T) {
	manifest := filepath.Join(t.TempDir(), "manifest.csv")
	must(Plan{Folder: folderOf(t, map[string]string{"A.json": whole("A")}), Defaults: heldBlank}.Write(manifest))
	text := string(must(os.ReadFile(manifest)))
	for cells, want := range map[string]error{",no,": errPartOfTitle, ",FALSE,": errPartOfTitle, "bank2,no,": nil, ",,": client.ErrNoTitle} {
		write(t, manifest, strings.Replace(text, ",yes,", cells, 1))
		if item := slices.Collect(must(Source{Path: manifest}.Read()))[0]; !errors.Is(item.Err, want) {
			t.Errorf("%s gives %+v", cells, item)
		}
	}
}

func TestAFileWhoseNameNoManifestCanHoldIsStillARival(t *testing.T) {
	for _, name := range []string{"r\xe9vis\xe9.json", " revised.json", "re\tvised.json"} {
		if got := planned(t, "", map[string]string{"a.json": whole("A"), name: whole("A"), "b.json": whole("B")}); !slices.Equal(got, []string{"B"}) {
			t.Errorf("beside %q: %v", name, got)
		}
	}
}
