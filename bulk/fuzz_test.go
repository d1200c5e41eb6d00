package bulk

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/trade"
)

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
		if r.readLine(&item, line) != nil {
			return
		}
		if b := item.Bill; b.File == nil || b.Holder.IsZero() || b.Number == "" || b.Straight && b.Endorsee.IsZero() && !b.Blank {
			t.Fatalf("%q gives %+v", line, b)
		}
	})
}
