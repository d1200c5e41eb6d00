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
{"document": {"transportDocumentReference": "C"}, "issueTo": {"partyName": "Ebb"}, "holder": "bank3"}
{"transportDocumentReference": "D"}`)
	d.script(`
		shipper1 0 bill issue --from lines.jsonl --holder bank1 --dry-run --receipts out => A to bank2: to the order of bank3; D to bank1; 4 would be sent
		bank1    1 bill show shipper1/A
		shipper1 0 bill issue --from lines.jsonl --holder bank1 => shipper1/A to bank2; shipper1/B to bank4:c; 4 saved
		bank1    0 bill show shipper1/A --json => "holder":"bank2"; "endorsee":"bank3"
		bank1    0 bill show shipper1/B => bank4:c; consigned to bank5
		bank1    0 bill show shipper1/C --json => "holder":"bank3"
		bank1    0 bill show shipper1/D --json => "holder":"bank1"`)
	d.shell("bank1", "test ! -e out", 0)

	d.write("one.json", `{"transportDocumentReference": "E", "holder": "bank2"}`)
	d.script(`
		shipper1 1 bill issue --file one.json --holder bank1 => names bank2 as its holder
		shipper1 0 bill issue --file one.json --dry-run => E to bank2
		shipper1 0 bill issue --file one.json => Saved; to bank2`)
}

func TestLitterInAFolderIsNotIssued(t *testing.T) {
	d := newDesk(t)
	for _, name := range []string{"A1.pdf", "A1 (1).pdf", "A1 - Copy.pdf", "Thumbs.db", "desktop.ini", "~$manifest.xlsx", "manifest.xlsx", "A2.pdf.crdownload", "A1.pdf~"} {
		d.write("scan/"+name, "content of "+name)
	}
	d.shell("bank1", "mkfifo scan/A3.pdf", 0)
	d.script(`
		shipper1 1 bill issue --from scan --number-from-name --holder bank1 => 1 saved; 4 refused; Thumbs.db; skipped
		bank1    0 list => shipper1/A1; 1 listed`)
}

func TestBearerMustBeAskedFor(t *testing.T) {
	d := newDesk(t)
	bill := d.read("samples/bill.json")
	d.write("endorsed.json", strings.Replace(bill, `"shipper":`, `"endorsee":`, 1))
	d.write("waybill.json", strings.Replace(bill, `"BOL"`, `"SWB"`, 1))
	d.write("voided.json", strings.Replace(bill, `"ISSUED"`, `"VOIDED"`, 1))
	d.script(`
		shipper1 2 bill issue --file samples/bill-straight.json --holder bank1 => Nordlicht; --consignee
		shipper1 2 bill issue --file endorsed.json --holder bank1 => Quirino; --blank
		shipper1 2 bill issue --file samples/cover.txt --number C --straight --holder bank1 => no consignee
		shipper1 1 bill issue --file waybill.json --holder bank1 => sea waybill
		shipper1 1 bill issue --file voided.json --holder bank1 --json => VOIDED; "result":"refused"
		bank1    0 list => 0 listed`)
	for _, name := range []string{"samples/bill-straight.json", "endorsed.json", "waybill.json", "voided.json"} {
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
		shipper1 0 bill issue --file request.json --holder bank1 --receipt r.json --json => ` + checksum + `
		bank1    0 verify r.json --file samples/bill.json => ` + checksum + `
		bank1    0 verify r.json --file request.json => ` + checksum + `; rest of the request is not proved
		bank1    1 verify r.json --file changed.json => not the document
		bank1    0 bill show --file samples/bill.json --proof r.json => live document
		shipper1 0 bill issue --file samples/bill.json --holder bank1 => Already saved`)

	// A bill that commits to its whole request still verifies, and its receipt can be had again.
	d.write("old.json", request(`{"transportDocumentReference": "OLD"}`))
	whole := &document.Document{Checksum: must(document.Read(d.path("old.json"))).Checksum}
	done := must(d.client("shipper1").IssueBill(t.Context(), client.NewBill{File: whole, Number: "OLD", Holder: trade.Party{Member: "bank1"}}))
	d.write("old-receipt.json", string(done.Receipt().Marshal()))
	d.script(`
		bank1    0 verify old-receipt.json --file old.json => matches
		shipper1 0 bill issue --file old.json --holder bank1 --receipt again.json => Already saved
		bank1    0 bill show --file old.json --proof again.json => live document`)
	d.shell("bank1", fmt.Sprint("tidewater receipt ", done.Position, " --receipt bare.json && tidewater verify bare.json --file old.json"), 2, "true receipt", "not compared")
}

func TestAnIssueThatAnEarlierReleaseSavedCanBeRepeatedThoughItsFileIsNowRefused(t *testing.T) {
	d := newDesk(t)
	for _, number := range []string{"H1", "H2"} {
		d.write("bills/"+number+".json", fmt.Sprintf(`{"blNumber": %q, "masterBill": {"transportDocumentReference": "M77"}}`, number))
	}
	unchecked := &document.Document{Checksum: must(document.Parse([]byte(d.read("bills/H1.json")))).Checksum, JSON: true}
	must(d.client("shipper1").IssueBill(d.Context(), client.NewBill{File: unchecked, Number: "H1", Holder: party("bank1")}))
	d.write("other.json", `{"masterBill": {"transportDocumentReference": "M77"}}`)
	d.script(`
		shipper1 0 bill issue --file bills/H1.json --number H1 --holder bank1 --json => "duplicate":true
		shipper1 1 bill issue --from bills --number-from-name --holder bank1 --receipts out => 1 refused; M77
		shipper1 1 bill issue --file other.json --number H1 --holder bank1 => M77
		bank1    1 bill show shipper1/H2
		bank1    0 bill surrender shipper1/H1 --for amendment
		shipper1 0 bill accept shipper1/H1
		shipper1 1 bill issue --file bills/H1.json --number H1 --holder bank1 --version 3 => M77
		shipper1 0 bill issue --file bills/H1.json --number H1 --holder bank1 --version 0 --json => "duplicate":true`)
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
	issueUnread("bills/B.json", `{"transportDocumentStatus": "VOIDED"}`, client.NewBill{Number: "B"})
	issueUnread("bills/C.json", `{"consignee": 4711}`, client.NewBill{Number: "C"})
	issueUnread("bills/D.json", `{"isToOrder": false}`, client.NewBill{Number: "D"})
	d.write("bills/E.json", `{"consignee": 4712}`)
	d.script(`
		shipper1 0 bill issue --file coded.json --number A --holder bank1 --endorsee bank2 --json => "duplicate":true
		shipper1 1 bill issue --file coded.json --number A --holder bank1 --endorsee bank4 => names bank3
		shipper1 1 bill issue --file coded.json --number E --holder bank1 --endorsee bank2 => names bank3
		shipper1 0 bill issue --file bills/B.json --number B --holder bank1 --json => "duplicate":true
		shipper1 1 bill issue --from bills --number-from-name --holder bank1 => 3 saved (3 of them before), 1 refused; --blank
		bank1    1 bill show shipper1/E
		bank1    0 bill surrender shipper1/C --for amendment
		shipper1 0 bill accept shipper1/C`)
	d.write("again.jsonl", `{"file": "bills/C.json", "number": "C", "version": 3}`)
	d.script(`shipper1 1 bill issue --from again.jsonl --holder bank1 => not which member`)
}
