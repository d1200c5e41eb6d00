package scenario

import (
	"fmt"
	"strings"
	"testing"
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
