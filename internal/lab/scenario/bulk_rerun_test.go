package scenario

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func TestBulkObjectsToNoIssueThatIsSaved(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, file := range []struct{ name, content, savedAs string }{
		{"D.pdf", "d", "D"}, {"D2.pdf", "d", "D2"}, {"D3.pdf", "d", ""},
		{"e.pdf", "another e", ""}, {"E.pdf", "e", "E"}, {"f.pdf", "another f", ""}, {"F.pdf", "f", ""},
		{"booking.json", `{"transportDocumentReference": "G", "bookingStatus": "CONFIRMED"}`, "G"},
		{"cites.json", `{"transportDocumentReference": "H"}`, "H"}, {"unsaved.json", `{"transportDocumentReference": "I"}`, ""},
	} {
		if d.write("scan/"+file.name, file.content); file.savedAs != "" {
			unread := &document.Document{Checksum: must(document.Parse([]byte(file.content))).Checksum}
			must(d.client("shipper1").IssueBill(d.Context(), client.NewBill{File: unread, Number: file.savedAs, Holder: party("bank1"), Blank: true}))
		}
	}
	d.write("lines.jsonl", `{"file": "scan/E.pdf", "number": "E", "holder": 7}
{"file": "scan/E.pdf", "number": "E"}
{"file": "scan/E.pdf", "number": "E", "holder": "bank2"}`)
	d.write("void.jsonl", `{"file": "missing.pdf", "number": "E"}
{"file": "scan/E.pdf", "number": "E", "version": 3}`)
	d.script(`
		shipper1 1 bill plan --from scan --number-from-name '*.pdf' --holder bank1 --blank --out scan.csv => 0 ready
		shipper1 1 bill issue --from scan.csv --receipts out => 3 saved (3 of them before), 4 refused
		shipper1 1 bill issue --from scan --holder bank1 --blank => 2 saved (2 of them before), 1 refused
		shipper1 1 bill issue --from lines.jsonl --holder bank1 --blank => 1 saved (1 of them before), 2 refused; neither is issued
		bank1    0 verify out/E.json --file scan/E.pdf
		bank1    0 list => 5 listed
		bank1    0 bill surrender shipper1/E --for amendment
		shipper1 0 bill accept shipper1/E
		shipper1 1 bill issue --from void.jsonl --holder bank1 --blank => 0 saved; neither is issued`)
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
	for number, content := range map[string]string{
		"A": strings.Replace(d.transportDocument("A"), `"shipper":`, `"endorsee":`, 1),
		"B": strings.Replace(d.transportDocument("B"), "{", `{"carrierClauses": ["To the order of Ebb Bank"],`, 1),
		"C": "%PDF",
	} {
		issue := func(blank bool) (*client.Done, error) {
			bill := client.NewBill{File: must(document.Parse([]byte(content))), Number: number, Holder: party("bank1"), Blank: blank}
			return d.client("shipper1").IssueBill(d.Context(), bill, client.AtVersion(0))
		}
		_, err := issue(false)
		d.equal("at first", client.ResultOf(err), client.Refused)
		must(issue(true))
		_, err = issue(false)
		d.equal("once the blank bill is saved", client.ResultOf(err), client.Refused)
		d.equal("the repeat that names its terms", must(issue(true)).Duplicate, true)
	}
}
