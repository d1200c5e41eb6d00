package document

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func listOf(numbers ...string) string {
	var items []string
	for _, number := range numbers {
		items = append(items, fmt.Sprintf(`{"transportDocumentReference": %q, "transportDocumentSubReference": "1"}`, number))
	}
	return "[" + strings.Join(items, ",") + "]"
}

func listsOf(old, successors string) string {
	return fmt.Sprintf(`{"oldTransportDocumentReferences": %s, "newTransportDocumentReferences": %s}`, listOf(strings.Fields(old)...), listOf(strings.Fields(successors)...))
}

// placesOf returns files that have the lists at each place where they are read.
func placesOf(lists string) (files []*Document) {
	bill := string(must(os.ReadFile("../samples/bill.json")))
	field := `"transportDocumentReplacements": ` + lists
	beside := strings.Replace(bill, "{", "{"+field+",", 1)
	for _, text := range []string{`{"document": ` + bill + `,` + field + `}`, beside, `{"document": ` + beside + `}`, `{` + field + `}`, `{"data": {` + field + `}}`} {
		files = append(files, must(ParseJSON([]byte(text))))
	}
	return files
}

func TestAWriteIsHeldToTheListsOfItsRequest(t *testing.T) {
	for _, c := range []struct {
		listedOld, listedNew, old, successors string
		fits                                  bool
	}{
		{"", "", "", "", true},
		{"n", "N", "", "", true},
		{"A", "", "", "", false},
		{"N A", "", "", "", false},
		{"", "N M", "", "", false},
		{"b a a", "", "A B", "N", true},
		{"A", "M N", "A", "N M", true},
		{"", "", "A", "N", true},
		{"A", "", "A B", "N", false},
		{"A B", "", "A", "N", false},
		{"A", "N M", "A", "N", false},
		{"N", "", "A", "N", false},
	} {
		for place, d := range placesOf(listsOf(c.listedOld, c.listedNew)) {
			if err := d.Replacements.Check("N", Replacements{strings.Fields(c.old), strings.Fields(c.successors)}); (err == nil) != c.fits || d.Unfit != nil {
				t.Errorf("%+v at place %d gives %v, and is unfit for %v", c, place, err, d.Unfit)
			}
		}
	}
}

func TestListsThatCannotBeReadMakeARequestUnfit(t *testing.T) {
	many := make([]string, 101)
	for i := range many {
		many[i] = fmt.Sprint("A", i)
	}
	for lists, cause := range map[string]string{
		`"A"`:       "has an object",
		listOf("A"): "has an object",
		`{"oldTransportDocumentReferences": "A"}`:   "has a list",
		`{"oldTransportDocumentReferences": ["A"]}`: "no transportDocumentReference",
		`{"oldTransportDocumentReference": ["A"]}`:  "DCSA's has not",
		listsOf(strings.Join(many, " "), ""):        "more than 100",
	} {
		for place, d := range placesOf(lists) {
			if d.Unfit == nil || !strings.Contains(d.Unfit.Error(), cause) {
				t.Errorf("%.80s at place %d gives %v", lists, place, d.Unfit)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
