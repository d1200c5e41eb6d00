package bulk

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func sameNumber(a, b string) bool {
	a, _ = trade.NormalizeNumber(a)
	b, _ = trade.NormalizeNumber(b)
	return a == b
}

// FuzzManifest checks that any text is read or refused, and that what is read comes back when it is written as a manifest.
func FuzzManifest(f *testing.F) {
	f.Add([]byte(twoBills))
	f.Add([]byte("title\rFile;Checksum;;number\r\"a;\"\"b\";0;;'=1\r"))
	f.Add([]byte("checksum\tfile\tblank\tstraight\tholder\n\t''\tyes\tno\ta:b"))
	f.Fuzz(func(t *testing.T, text []byte) {
		lines, _ := parseTable(text)
		for _, line := range lines {
			terms, _, err := line.terms(Terms{})
			if err == nil && terms.Blank && line.row[blankColumn] == "" {
				t.Fatalf("%q is blank unasked", line.row)
			}
			cells := row{numberColumn: line.row[numberColumn], fileColumn: line.row[fileColumn], checksumColumn: "0", holderColumn: line.row[holderColumn]}
			if line.fault != nil || strings.Contains(strings.Join(cells[:], ""), "\r") { // CSV keeps no carriage return before a line end
				continue
			}
			again, err := parseTable(entry.FileText(formatTable([]row{cells})))
			if err != nil || len(again) != 1 || again[0].fault != nil || again[0].row != cells {
				t.Fatalf("%q comes back as %v, %v", cells, again, err)
			}
		}
	})
}

func FuzzLine(f *testing.F) {
	f.Add([]byte(`{"transportDocumentReference": "A", "isToOrder": true, "blank": true}`))
	f.Add([]byte(whole("A")))
	f.Add([]byte(`{"document": {"transportDocumentReference": "A"}, "issueTo": {}}`))
	f.Add([]byte(`{"document": [], "number": "a", "holder": "bank2:c", "consignee": "bank3"}`))
	f.Add([]byte(`{"transportDocumentReference": "A", "documentParties": {"endorsee": {"identifyingCodes": [{"codeListName": "Tidewater", "partyCode": "b"}]}}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if lower := bytes.ToLower(line); bytes.Contains(lower, []byte("file")) || bytes.Contains(lower, []byte(`\u`)) {
			t.Skip("the line may name a file, which a fuzzer must not open")
		}
		var item Item
		r := reader{Source: Source{Defaults: Terms{Holder: trade.Party{Member: "bank1"}}}}
		numbers := r.numbersOfLine(line)
		if r.readLine(&item, line) != nil {
			return
		}
		if !slices.ContainsFunc(numbers, func(number string) bool { return sameNumber(number, item.Bill.Number) }) {
			t.Fatalf("%q has the number %q, but would claim %q if it were at fault", line, item.Bill.Number, numbers)
		}
		if b := item.Bill; b.File == nil || b.Holder.IsZero() || b.Number == "" || b.Endorsee.IsZero() && !b.Blank {
			t.Fatalf("%q gives %+v", line, b)
		}
	})
}
