package scenario

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// request writes a DCSA issuance request, on one line, for a bill that replaces another.
func (d *desk) request(name, number, replaces string) {
	bill := strings.NewReplacer("TWL-2027-000117", number, "\n", "").Replace(d.read("samples/bill.json"))
	d.write(name, fmt.Sprintf(`{"document": %s, "issueTo": {}, "transportDocumentReplacements": {"oldTransportDocumentReferences": [{"transportDocumentReference": %q}]}}`, bill, replaces))
}

func TestNoPlainIssueReplacesAnotherBill(t *testing.T) {
	d := newDesk(t)
	d.request("old.json", "OLD", "OLD")
	d.request("voyage/new.json", "NEW", "OLD")
	d.write("lines", d.read("voyage/new.json"))
	d.script(`
		shipper1 0 bill issue --file old.json --holder bank1 --blank
		shipper1 1 bill issue --file voyage/new.json --holder bank3 --blank => NEW would take the place of OLD
		shipper1 1 bill issue --file voyage/new.json --holder bank3 --blank --dry-run => NEW would take the place of OLD
		shipper1 1 bill issue --from voyage --holder bank3 --blank => NEW would take the place of OLD
		shipper1 1 bill issue --from lines --holder bank3 --blank => NEW would take the place of OLD
		shipper1 1 bill plan --from voyage --holder bank3 --blank --out manifest.csv => NEW would take the place of OLD
		shipper1 1 bill issue --from manifest.csv => NEW would take the place of OLD
		bank3    1 bill show shipper1/NEW => there is no bill
		bank1    2 bill transfer shipper1/OLD --to bank3 --to bank5 => --to is given twice`)
}

var swiftShorthand = strings.NewReplacer("$ISSUE", "credit issue --beneficiary shipper2 --file", "$C", "bank1/LC-2027-0042", "$FROM", "--original-from samples/mt700.txt")

func TestACreditCannotContradictItsMessages(t *testing.T) {
	d := newDesk(t)
	d.write("other", strings.ReplaceAll(d.read("samples/mt700.txt"), "0042", "0043"))
	d.write("second", strings.ReplaceAll(d.read("samples/mt707.txt"), ":26E:1", ":26E:2"))
	d.write("yen", strings.ReplaceAll(d.read("samples/mt707.txt"), "USD", "JPY"))
	d.write("restated", strings.ReplaceAll(d.read("samples/mt700.txt"), "USD", "EUR"))
	d.script(swiftShorthand.Replace(`
		bank1    2 $ISSUE samples/credit.txt --number A => expiry must be given
		bank1    1 $ISSUE samples/mt700.txt --number A --expiry 2049-01-01 --tolerance 90 => field 20; field 31D; field 39A
		bank1    1 $ISSUE samples/mt707.txt => MT707
		bank1    0 $ISSUE samples/mt700.txt --receipt credit.json => Saved; $C
		bank1    0 $ISSUE samples/mt700.txt --number lc-2027-0042 --expiry 2047-04-30 --tolerance 5% => Already saved
		shipper2 0 verify credit.json --file samples/mt700.txt
		shipper2 0 credit show $C => 2047-04-30; the cap is 105%
		shipper2 2 credit present $C --amount 74115 --original-from other => field 20
		shipper2 0 credit present $C --amount 74115 $FROM => 50%
		bank1    2 credit honour $C $FROM => goes with --amount
		bank1    0 credit honour $C --amount 74115 $FROM
		bank1    1 credit amend $C --file samples/mt707.txt => original amount must be given
		bank1    1 credit amend $C --file samples/mt707.txt $FROM --amount 14823 => adds USD 14823.00
		bank1    1 credit amend $C --file other $FROM => field 20
		bank1    1 credit amend $C --file yen $FROM => is in JPY; issued in USD
		bank1    1 credit amend $C --file restated $FROM => is in EUR; issued in USD
		bank1    0 credit amend $C --file samples/mt707.txt $FROM
		shipper2 0 credit accept $C
		bank1    0 credit amend $C --file samples/mt707.txt $FROM --version 1 => Already saved
		shipper2 0 credit show $C => 2047-06-30; the cap is 115.5%
		bank1    1 credit amend $C --file second $FROM => new amount must be given
		bank1    1 credit amend $C --file second $FROM --amount 163053 --tolerance 5 => the cap before it is 115.5%
		bank1    0 credit amend $C --file second $FROM --amount 177876 --tolerance 5
		shipper2 0 credit show $C => a cap of 126%`))

	// An earlier release only hashed the file. What it has saved or filed is never called refused.
	unread := func(bank, number string, forApproval bool) error {
		c, file := d.client(bank), must(document.Read(d.path("samples/mt700.txt")))
		file.Credit = nil
		_, err := c.IssueCredit(t.Context(), number, trade.CreditParties{Beneficiary: party("shipper2")}, client.Terms{File: file, Expiry: must(trade.ParseExpiry("2047-04-30"))},
			func(a *client.Action) { a.ForApproval = forApproval })
		return err
	}
	d.equal("the old issues", []any{unread("bank2", "LC-2027-0042", false), unread("bank2", "OLD", false), client.ResultOf(unread("bank2", "FILED", true))}, []any{nil, nil, client.NotNow})
	old := d.json("bank2", swiftShorthand.Replace("$ISSUE samples/mt700.txt --number FILED --expiry 2047-04-30"), 3).Repeat
	d.shell("bank2", old, 3, "awaiting-approval", "would not be filed now")
	d.script(swiftShorthand.Replace(`
		bank2 0 $ISSUE samples/mt700.txt --number LC-2027-0042 --expiry 2047-04-30 => Already saved
		bank2 0 $ISSUE samples/mt700.txt --number OLD --expiry 2047-04-30 => Already saved
		bank2 0 member key add checker
		bank2 0 member key limit 2 --approves all
		bank2 2 instruction approve --as checker --file samples/mt700.txt $(tidewater instruction list | grep -o 'bank2/[A-Z0-9]*' | head -1) => contradicts; field 39A
		bank1 0 member key add second-key
		bank1 0 member key limit 2 --approves all
		bank1 0 member controls --needs-approval credit`))
	filed := d.file(swiftShorthand.Replace("$ISSUE other"))
	d.shell("bank1", "tidewater instruction approve --as second-key --file other "+filed.Instruction, 0, "bank1/LC-2027-0043", "105%")
	d.shell("bank1", filed.Repeat, 0, `"duplicate":true`)
}

func TestAPresentationTakesSeveralFiles(t *testing.T) {
	d := newDesk(t)
	for _, name := range []string{"invoice", "packing", "origin", "forged"} {
		d.write(name, "the "+name)
	}
	d.script(swiftShorthand.Replace(`
		bank2 0 credit issue --beneficiary bank1 --file samples/credit.txt --number L --expiry 2047-04-30
		bank1 2 credit note bank2/L --file invoice --file packing => given twice
		bank1 2 credit present bank2/L --percent 10 --file invoice --file ./invoice => the same document
		bank1 2 credit present bank2/L --percent 10 --file invoice --file packing --receipt packing => would replace packing
		bank1 0 credit present bank2/L --percent 10 --ref a --file invoice --file packing --file origin --receipt all.json
		bank1 0 credit present bank2/L --percent 10 --ref a --file origin --file invoice --file packing => Already saved
		bank1 1 credit present bank2/L --percent 10 --ref a --file origin --file invoice => another write
		bank2 0 verify all.json --file packing --extract packing.json => 1 of the presentation's 3 files
		bank2 0 verify all.json --file packing --file origin --file invoice => 3 of the presentation's 3 files
		bank2 1 verify all.json --file packing --file forged => file 2 is none
		bank2 2 verify all.json --file origin --extract all.json => would be lost
		bank2 0 verify packing.json --file packing
		bank2 2 verify packing.json --file invoice => opens only some
		bank2 1 verify all.json --file forged => none of the presentation's 3 files
		bank1 0 member key add checker
		bank1 0 member key limit 2 --approves all
		bank1 0 member controls --needs-approval credit`))
	filed := d.file("credit present bank2/L --percent 20 --file invoice --file packing --receipt filed.json")
	d.script(`
		bank1 1 instruction approve --as checker --file invoice ` + filed.Instruction + ` => give every file
		bank1 0 instruction approve --as checker --file packing --file invoice --receipt approved.json ` + filed.Instruction + `
		bank2 0 verify approved.json --file invoice`)
	d.shell("bank1", filed.Repeat+" && tidewater verify filed.json --file packing", 0, `"duplicate":true`)
}
