package bulk

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/trade"
)

func sameNumber(a, b string) bool {
	a, _ = trade.NormalizeNumber(a)
	b, _ = trade.NormalizeNumber(b)
	return a == b
}

func FuzzLine(f *testing.F) {
	f.Add([]byte(`{"transportDocumentReference": "A", "isToOrder": true}`))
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
		if b := item.Bill; b.File == nil || b.Holder.IsZero() || b.Number == "" || b.Straight && b.Endorsee.IsZero() && !b.Blank {
			t.Fatalf("%q gives %+v", line, b)
		}
	})
}
