package scenario

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func TestABulkLineNamesItsOwnParties(t *testing.T) {
	d := newDesk(t)
	d.write("lines.jsonl", `{"transportDocumentReference": "A", "isToOrder": true, "holder": "bank2", "endorsee": "bank3"}
{"transportDocumentReference": "B", "isToOrder": false, "Holder": "bank4:c", "consignee": "bank5"}
{"document": {"transportDocumentReference": "C"}, "issueTo": {"partyName": "Ebb"}, "holder": "bank3", "blank": true}
{"transportDocumentReference": "D", "blank": true}`)
	d.script(`
		shipper1 0 bill issue --from lines.jsonl --holder bank1 --dry-run --receipts out => A to bank2: to the order of bank3; D to bank1; 4 would be sent
		bank1    1 bill show shipper1/A
		shipper1 0 bill issue --from lines.jsonl --holder bank1 => shipper1/A to bank2; shipper1/B to bank4:c; 4 saved
		bank1    0 bill show shipper1/A --json => "holder":"bank2"; "endorsee":"bank3"
		bank1    0 bill show shipper1/B => bank4:c; consigned to bank5
		bank1    0 bill show shipper1/C --json => "holder":"bank3"
		bank1    0 bill show shipper1/D --json => "holder":"bank1"`)
	d.shell("bank1", "test ! -e out", 0)

	d.write("one.json", strings.Replace(d.transportDocument("E"), "{", `{"holder": "bank2",`, 1))
	d.script(`
		shipper1 1 bill issue --file one.json --blank --holder bank1 => names bank2 as its holder
		shipper1 0 bill issue --file one.json --blank --dry-run => E to bank2
		shipper1 0 bill issue --file one.json --blank => Saved; to bank2`)
}

// transportDocument returns a whole one that is plainly to bearer.
func (d *desk) transportDocument(number string) string {
	return strings.Replace(d.read("samples/bill.json"), "TWL-2027-000117", number, 1)
}

func TestBearerMustBeAskedFor(t *testing.T) {
	d := newDesk(t)
	bill := d.read("samples/bill.json")
	d.write("endorsed.json", strings.Replace(bill, `"shipper":`, `"endorsee":`, 1))
	d.write("displayed.json", strings.Replace(bill, "{", `{"displayedToOrderText": ["TO ORDER OF SHIPPER"],`, 1))
	d.write("waybill.json", strings.Replace(bill, `"BOL"`, `"SWB"`, 1))
	d.write("voided.json", strings.Replace(bill, `"ISSUED"`, `"VOIDED"`, 1))
	d.script(`
		shipper1 2 bill issue --file samples/bill-straight.json --holder bank1 => Nordlicht; --consignee
		shipper1 2 bill issue --file endorsed.json --holder bank1 => Quirino; --blank
		shipper1 2 bill issue --file samples/cover.txt --number C --straight --holder bank1 => does not give the title
		shipper1 2 bill issue --file samples/cover.txt --number C --holder bank1 => does not give the title; --blank
		shipper1 2 bill issue --file displayed.json --holder bank1 => displayedToOrderText; --endorsee
		shipper1 1 bill issue --file waybill.json --holder bank1 => sea waybill
		shipper1 1 bill issue --file voided.json --holder bank1 --json => VOIDED; "result":"refused"
		bank1    0 list => 0 listed`)
	for _, name := range []string{"samples/bill-straight.json", "endorsed.json", "displayed.json", "waybill.json", "voided.json"} {
		_, err := d.client("shipper1").IssueBill(t.Context(), client.NewBill{File: must(document.Read(d.path(name))), Holder: party("bank1")})
		d.equal(name, client.ResultOf(err), client.Refused)
	}
	d.script(`
		shipper1 0 bill issue --file endorsed.json --holder bank1 --blank => blank
		shipper1 0 bill issue --file samples/bill-straight.json --holder bank1 --consignee bank2
		bank1    1 bill surrender shipper1/TWL-2027-000118 => consignee`)
}

func TestAnIssuanceRequestIssuesTheDocumentInside(t *testing.T) {
	d := newDesk(t)
	request := func(transport string) string {
		return fmt.Sprintf(`{"issueTo": {"partyName": "Ebb Bank"}, "document": %s}`, transport)
	}
	bill := d.read("samples/bill.json")
	d.write("request.json", request(bill))
	d.write("changed.json", request(strings.Replace(bill, "320 bags", "319 bags", 1)))
	checksum := must(document.Parse([]byte(bill))).Checksum.String()
	d.script(`
		shipper1 0 bill issue --file request.json --holder bank1 --blank --receipt r.json --json => ` + checksum + `
		bank1    0 verify r.json --file samples/bill.json => ` + checksum + `
		bank1    0 verify r.json --file request.json => ` + checksum + `; rest of the file is not proved
		bank1    1 verify r.json --file changed.json => not the document
		bank1    0 bill show --file samples/bill.json --proof r.json => live document
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank => Already saved`)

	// A bill that commits to its whole request still verifies, and its receipt can be had again.
	d.write("old.json", request(d.transportDocument("OLD")))
	whole := &document.Document{Checksum: must(document.Read(d.path("old.json"))).Checksum}
	done := must(d.client("shipper1").IssueBill(t.Context(), client.NewBill{File: whole, Number: "OLD", Blank: true, Holder: trade.Party{Member: "bank1"}}))
	d.write("old-receipt.json", string(done.Receipt().Marshal()))
	d.script(`
		bank1    0 verify old-receipt.json --file old.json => matches
		shipper1 0 bill issue --file old.json --holder bank1 --blank --receipt again.json => Already saved
		bank1    0 bill show --file old.json --proof again.json => live document`)
	d.shell("bank1", fmt.Sprint("tidewater receipt ", done.Position, " --receipt bare.json && tidewater verify bare.json --file old.json"), 2, "true receipt", "not compared")
}

func TestAnIssueThatAnEarlierReleaseSavedCanBeRepeatedThoughItsFileIsNowRefused(t *testing.T) {
	d := newDesk(t)
	for _, number := range []string{"H1", "H2"} {
		d.write("bills/"+number+".json", fmt.Sprintf(`{"blNumber": %q, "masterBill": {"transportDocumentReference": "M77"}}`, number))
	}
	unchecked := &document.Document{Checksum: must(document.Parse([]byte(d.read("bills/H1.json")))).Checksum, JSON: true}
	must(d.client("shipper1").IssueBill(d.Context(), client.NewBill{File: unchecked, Number: "H1", Blank: true, Holder: party("bank1")}))
	d.write("other.json", `{"masterBill": {"transportDocumentReference": "M77"}}`)
	d.script(`
		shipper1 0 bill issue --file bills/H1.json --number H1 --holder bank1 --blank --json => "duplicate":true
		shipper1 1 bill plan --from bills --number-from-name '*.json' --holder bank1 --blank --out bills.csv => 0 ready; M77
		shipper1 1 bill issue --from bills.csv --receipts out => 1 refused; M77
		shipper1 1 bill issue --file other.json --number H1 --holder bank1 --blank => M77
		bank1    1 bill show shipper1/H2
		bank1    0 bill surrender shipper1/H1 --for amendment
		shipper1 0 bill accept shipper1/H1
		shipper1 1 bill issue --file bills/H1.json --number H1 --holder bank1 --blank --version 3 => M77
		shipper1 0 bill issue --file bills/H1.json --number H1 --holder bank1 --blank --version 0 --json => "duplicate":true`)
	d.shell("bank1", "test -s out/H1.json", 0)
}

func TestAnIssueWhosePartiesAnEarlierReleaseDidNotReadCanBeRepeated(t *testing.T) {
	d := newDesk(t)
	coded := `{"data": {"documentParties": {"consignee": {"identifyingCodes": [{"codeListName": "Tidewater", "partyCode": "bank3"}]}}}}`
	issueUnread := func(path, content string, bill client.NewBill) {
		d.write(path, content)
		bill.File, bill.Holder = &document.Document{Checksum: must(document.Parse([]byte(content))).Checksum, JSON: true}, party("bank1")
		must(d.client("shipper1").IssueBill(d.Context(), bill))
	}
	issueUnread("coded.json", coded, client.NewBill{Number: "A", Endorsee: party("bank2")})
	issueUnread("bills/B.json", `{"transportDocumentStatus": "VOIDED"}`, client.NewBill{Number: "B", Blank: true})
	issueUnread("bills/C.json", `{"consignee": 4711}`, client.NewBill{Number: "C", Blank: true})
	issueUnread("bills/D.json", `{"isToOrder": false}`, client.NewBill{Number: "D", Blank: true})
	d.write("bills/E.json", `{"consignee": 4712}`)
	d.write("lines", `{"file": "bills/B.json"}
{"file": "bills/C.json"}
{"file": "bills/D.json"}
{"file": "bills/E.json"}`)
	d.script(`
		shipper1 0 bill issue --file coded.json --number A --holder bank1 --endorsee bank2 --json => "duplicate":true
		shipper1 1 bill issue --file coded.json --number A --holder bank1 --endorsee bank4 => names bank3
		shipper1 1 bill issue --file coded.json --number E --holder bank1 --endorsee bank2 => names bank3
		shipper1 0 bill issue --file bills/B.json --number B --holder bank1 --blank --json => "duplicate":true
		shipper1 1 bill issue --from lines --number-from-name --holder bank1 => 0 saved (0 of them before), 4 refused; --blank
		shipper1 1 bill issue --from lines --number-from-name --holder bank1 --blank => 3 saved (3 of them before), 1 refused; its own line
		bank1    1 bill show shipper1/E
		bank1    0 bill surrender shipper1/C --for amendment
		shipper1 0 bill accept shipper1/C`)
	d.write("again.jsonl", `{"file": "bills/C.json", "number": "C", "version": 3}`)
	d.script(`shipper1 1 bill issue --from again.jsonl --holder bank1 --blank => its own line`)
}
