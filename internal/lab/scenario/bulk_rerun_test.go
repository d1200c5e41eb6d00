package scenario

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

func TestBulkObjectsToNoIssueThatIsSaved(t *testing.T) {
	d := newDesk(t)
	for _, file := range []struct{ name, content, savedAs string }{
		{"A.pdf.pdf", "a", "A.pdf"}, {"B.pdf.partial", "b", "B.pdf"}, {"C.pdf.pdf", "c", ""},
		{"D.pdf", "d", "D"}, {"D2.pdf", "d", "D2"}, {"D3.pdf", "d", ""},
		{"E.md5", "sum of e", ""}, {"E.pdf", "e", "E"}, {"F.md5", "sum of f", ""}, {"F.pdf", "f", ""},
	} {
		if d.write("scan/"+file.name, file.content); file.savedAs != "" {
			bill := client.NewBill{File: must(document.Parse([]byte(file.content))), Number: file.savedAs, Holder: party("bank1")}
			must(d.client("shipper1").IssueBill(d.Context(), bill))
		}
	}
	d.write("lines.jsonl", `{"file": "scan/E.pdf", "number": "E", "holder": 7}
{"file": "scan/E.pdf", "number": "E"}
{"file": "scan/E.pdf", "number": "E", "holder": "bank2"}`)
	d.write("void.jsonl", `{"file": "missing.pdf", "number": "E"}
{"file": "scan/E.pdf", "number": "E", "version": 3}`)
	d.script(`
		shipper1 1 bill issue --from scan --number-from-name --holder bank1 --receipts out => 5 saved (5 of them before), 5 refused
		shipper1 1 bill issue --from lines.jsonl --holder bank1 => 1 saved (1 of them before), 2 refused; comes first
		bank1    0 verify out/E.json --file scan/E.pdf
		bank1    0 list => 5 listed
		bank1    0 bill surrender shipper1/E --for amendment
		shipper1 0 bill accept shipper1/E
		shipper1 1 bill issue --from void.jsonl --holder bank1 => 0 saved; comes first`)
}

func TestAnIssueByCommitmentIsRefusedForItsTermsThoughItsNumberIsTaken(t *testing.T) {
	d := newDesk(t)
	issue := trade.Event{Op: trade.OpIssueBill, Document: "A", Commitment: trade.Commitment{1}, Straight: true, Holder: party("bank1")}
	must(d.client("shipper1").Do(d.Context(), client.Action{Event: issue, Blank: true}))
	_, err := d.client("shipper1").Do(d.Context(), client.Action{Event: issue})
	d.equal("a straight bill with no consignee", client.ResultOf(err), client.Refused)
}

func TestAnIssueThatLacksItsTitleStaysRefused(t *testing.T) {
	d := newDesk(t)
	file := must(document.Parse([]byte(`{"transportDocumentReference": "A", "isToOrder": true, "documentParties": {"endorsee": {"partyName": "Nordlicht"}}}`)))
	issue := func(blank bool) (*client.Done, error) {
		return d.client("shipper1").IssueBill(d.Context(), client.NewBill{File: file, Holder: party("bank1"), Blank: blank}, client.AtVersion(0))
	}
	_, err := issue(false)
	d.equal("at first", client.ResultOf(err), client.Refused)
	must(issue(true))
	known.Bug(t, "refused-issue-turns-saved", func() error {
		if _, err := issue(false); err == nil {
			return errors.New("the refused issue got the receipt of the blank one")
		}
		return nil
	})
}
