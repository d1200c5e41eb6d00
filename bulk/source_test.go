package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/trade"
)

func readLines(t *testing.T, text string) ([]*Item, error) {
	path := filepath.Join(t.TempDir(), "bills")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	items, err := Source{Path: path, Defaults: heldBlank}.Read()
	if err != nil {
		return nil, err
	}
	return slices.Collect(items), nil
}

func TestAFileOfAnotherFormIsOneError(t *testing.T) {
	for _, text := range []string{strings.Repeat("A1,bank1\n", 100_000), "\n{\n\"a\": 1\n}", `[{"transportDocumentReference": "A"}]`} {
		if _, err := readLines(t, text); err == nil || !strings.Contains(err.Error(), "JSON Lines") {
			t.Errorf("%.30q: %v", text, err)
		}
	}
	items, err := readLines(t, strings.Repeat("{'number': 'A1'}\n", 100_000))
	if err != nil || len(items) != MaxUnreadable || !strings.Contains(items[len(items)-1].Err.Error(), "nothing from here on") {
		t.Errorf("%d items, %v", len(items), err)
	}
}

func TestLinesThatShareANumberAreAllRefused(t *testing.T) {
	items, err := readLines(t, `{"transportDocumentReference": "A"}
{"transportDocumentReference": "A"}
{"transportDocumentReference": "F"}
{"transportDocumentReference": "f", "holder": "bank2"}
{"file": "missing.pdf", "number": "B"}
{"transportDocumentReference": "B"}
{"transportDocumentReference": "C", "holder": "Bank 2"}
{"transportDocumentReference": "C"}
{"transportDocumentReference": "D", "holder": "bank2", "HOLDER": "bank3"}
{"transportDocumentReference": "E", "holder": null}`)
	wants := []string{"", "", "line 4 has the number F", "line 3 has the number F", "no such file", "line 5 has", "Bank 2", "line 7 has", "twice", "holder must be named"}
	if err != nil || len(items) != len(wants) {
		t.Fatalf("%d items, %v", len(items), err)
	}
	for i, item := range items {
		if (item.Err == nil) != (wants[i] == "") || item.Err != nil && !strings.Contains(item.Err.Error(), wants[i]) {
			t.Errorf("%s: got %v, want %q", item.Place, item.Err, wants[i])
		}
	}
}

func TestALineThatNamesNobodyDoesNotTurnAnEndorseeIntoBearer(t *testing.T) {
	defaults := Terms{Holder: held.Holder, Endorsee: trade.Party{Member: "bank2"}}
	for _, field := range []string{`"blank": false`, `"blank": null`, `"straight": false`, `"endorsee": null`, `"consignee": ""`} {
		folder := folderOf(t, map[string]string{"A.json": whole("A"), "lines": `{"file": "A.json", ` + field + `}`})
		if item := slices.Collect(must(Source{Path: filepath.Join(folder, "lines"), Defaults: defaults}.Read()))[0]; item.mayBeSaved() {
			t.Errorf("%s gives %+v, %v", field, item.Bill, item.Err)
		}
	}
}

func TestBlankForAllPassesByADocumentThatMayNameItsTitle(t *testing.T) {
	items, err := readLines(t, whole("A")+"\n"+strings.Replace(whole("B"), "{", `{"displayedToOrderText": ["NORDBANK AG"],`, 1))
	if err != nil || items[0].Err != nil || !errors.Is(items[1].Err, errBlankByDefault) {
		t.Errorf("got %v, %v and %v", err, items[0].Err, items[1].Err)
	}
}
