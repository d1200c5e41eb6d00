package client

import (
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func TestOnlyAPlainRequestStandsForAFiledBill(t *testing.T) {
	const filed = `{"transportDocumentReference": "B-1", "amount": 9000000}`
	for _, c := range []struct {
		event   trade.Event
		around  string
		matches bool
	}{
		{trade.Event{Op: trade.OpIssueBill}, `"issueTo": {}`, true},
		{trade.Event{Op: trade.OpIssueBill}, `"amount": 90000`, false},
		{trade.Event{Op: trade.OpIssueCredit}, `"issueTo": {}`, false},
	} {
		file, err := document.Parse([]byte(`{` + c.around + `, "document": ` + filed + `}`))
		if err != nil {
			t.Fatal(err)
		}
		done := Done{Event: c.event, File: file}
		done.Event.Commitment, _ = file.Transport.Commit(nil, "")
		if err := done.matchFile(nil); (err == nil) != c.matches {
			t.Errorf("op %d beside %s: %v", c.event.Op, c.around, err)
		}
	}
}
