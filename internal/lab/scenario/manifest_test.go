package scenario

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestScansAreIssuedFromAManifestThatSomebodyHasEdited(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, name := range []string{"A1.pdf", "A1 (1).pdf", "A1.md5", "A2.pdf", "A3.pdf", "A4.pdf.crdownload", "Thumbs.db"} {
		d.write("scan/"+name, "content of "+name)
	}
	d.shell("bank1", "mkfifo scan/A5.pdf && mkdir lists", 0)
	d.script(`
		shipper1 2 bill plan --from scan --number-from-name scan/*.pdf --out m.csv => in quotes
		shipper1 2 bill plan --from scan --number-from-name '*' --out m.csv => *.pdf
		shipper1 1 bill plan --from scan --number-from-name '*.pdf' --holder bank1 --out lists/m.csv => 0 ready; 5 to mend or delete, 3 left out
		shipper1 2 bill plan --from scan --number-from-name '*.pdf' --holder bank1 --out lists/m.csv => edits
		shipper1 1 bill issue --from lists/m.csv => 0 saved; 5 refused`)
	var edited strings.Builder
	for line := range strings.Lines(d.read("lists/m.csv")) {
		if strings.HasPrefix(line, "A1,") {
			line = strings.Replace(line, "bank1,,,,", "bank1,bank2:c7,,,", 1)
		}
		edited.WriteString(strings.Replace(line, "\n", "\r\n", 1))
	}
	d.write("lists/m.csv", edited.String())
	d.write("scan/A3.pdf", "scanned again")
	d.script(`
		shipper1 1 bill issue --from lists/m.csv --endorsee bank3 --receipts out => 2 saved (0 of them before), 3 refused; A3.pdf has changed
		bank1    0 bill show --file scan/A1.pdf --proof out/A1.json => consigned to bank2:c7
		bank1    0 bill show --file scan/A2.pdf --proof out/A2.json => to the order of bank3
		bank1    0 list => 2 listed`)
}

func TestHalfOfAnUploadBecomesNoBill(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("inbox/A1.pdf", "%PDF-1.4\n")
	d.write("lines", `{"file": "inbox/A1.pdf", "number": "A1", "holder": "bank1", "blank": true}`)
	const plan = "bill plan --from inbox --number-from-name '*.pdf' --holder bank1 --blank --out "
	d.script("shipper1 0 " + plan + "stalled.csv")

	upload := must(os.OpenFile(d.path("inbox/A1.pdf"), os.O_WRONLY|os.O_APPEND, 0))
	defer upload.Close()
	must(upload.WriteString("the upload goes on"))
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = upload.WriteString("more") // until it is closed
		}
	}()
	d.script(`
		shipper1 1 bill issue --from stalled.csv => has changed
		shipper1 1 ` + plan + `early.csv => still changing
		shipper1 3 bill issue --file inbox/A1.pdf --number A1 --holder bank1 --blank => still changing
		shipper1 3 bill issue --from lines => still changing`)
	upload.Close()
	<-ended
	d.script(`
		shipper1 1 bill issue --from early.csv => no checksum
		shipper1 0 ` + plan + `whole.csv
		shipper1 0 bill issue --from whole.csv --receipts out => 1 saved (0 of them before)
		bank1    0 bill show --file inbox/A1.pdf --proof out/A1.json => live document`)
}

func TestNoOtherMessageOfAShipmentBecomesItsBill(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for name, fields := range map[string]string{
		"booking": `"bookingStatus": "CONFIRMED"`, "issuance": `"issuanceResponseCode": "REFU"`, "chain": `"endorsementChain": []`,
		"instructions": `"shippingInstructionsStatus": "RECEIVED", "isToOrder": true`, "surrender": `"surrenderRequestCode": "SREQ"`,
	} {
		d.write("shipment/"+name+".json", `{"transportDocumentReference": "A1", `+fields+`}`)
	}
	d.write("shipment/transport.json", d.transportDocument("A1"))
	d.script(`
		shipper1 1 bill issue --file shipment/booking.json --number A1 --holder bank1 --blank => DCSA booking
		shipper1 1 bill issue --from shipment --holder bank1 --blank --receipts out => 1 saved (0 of them before), 5 refused
		bank1    0 bill show --file shipment/transport.json --proof out/A1.json => live document`)
}
