package scenario

import (
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
)

// Only a DCSA issuance request stands for the document inside it.
func TestNoFieldsAroundADocumentGoUnproved(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const bill, header = `{"transportDocumentReference": "B-1", "goods": "sand"}`, `"document": {"transportDocumentReference": "B-2"}`
	d.write("bill.json", bill)
	d.write("request.json", `{"document": `+bill+`}`)
	d.write("forged.json", `{"TransportDocumentReference": "B-1", "goods": "gold", "document": `+bill+`}`)
	d.write("own.json", `{`+header+`, "bags": 320}`)
	d.write("changed.json", `{`+header+`, "bags": 32000}`)
	d.script(`
		shipper1 0 bill issue --file bill.json --number B-1 --blank --holder bank1 --receipt issue.json
		bank1 3 bill show --file request.json --proof issue.json => only a part of the file
		bank1 3 bill show --file forged.json --proof issue.json => only a part of the file
		bank1 3 verify issue.json --file forged.json => only a part of the file
		shipper1 0 bill issue --file own.json --number B-2 --blank --holder bank1 --receipt own-issue.json
		bank1 0 bill show --file own.json --proof own-issue.json
		bank1 1 bill show --file changed.json --proof own-issue.json
		shipper1 1 bill issue --file changed.json --number B-2 --blank --holder bank1`)
	// 0.4.0 would have made just that first issue of this file, so its repeat must find the receipt.
	d.script(`shipper1 0 bill issue --file forged.json --number B-1 --blank --holder bank1 => Already saved`)
}

func TestAFileThatIsIssuedPassesForItsBill(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("terms.json", `{"holder": "bank1", "document": `+d.transportDocument("B-1")+`}`)
	d.write("foreign.json", `{"note": "ours", "document": `+d.transportDocument("B-2")+`}`)
	d.script(`
		shipper1 0 bill issue --file terms.json --blank --holder bank1 --receipt issue.json
		bank1 0 verify issue.json --file terms.json => rest of the file is not proved
		shipper1 1 bill issue --file foreign.json --blank --holder bank1 => the field "note"
		shipper1 1 bill show shipper1/B-2`)
}

func TestNoForgeryPassesInAFieldOfARequest(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	bill := d.transportDocument("B-1")
	d.write("bill.json", bill)
	d.write("forged.json", `{"eBLVisualisationByCarrier": {"transportDocumentReference": "B-1", "goods": "gold"}, "document": `+bill+`}`)
	d.script(`
		shipper1 0 bill issue --file bill.json --blank --holder bank1 --receipt issue.json
		bank1 0 bill show --file bill.json --proof issue.json => Good title
		bank1 3 bill show --file forged.json --proof issue.json --json => "verdict":"wrapped"; "live":false
		bank1 3 bill show --file forged.json --proof issue.json --stale => only a part of the file
		bank1 1 bill show shipper1/B-2 --file forged.json --proof issue.json => Another bill: the "document" inside
		bank1 0 verify issue.json --file forged.json --json => "verdict":"wrapped"
		bank1 0 bill dossier --file bill.json --proof issue.json --ref nonce --out d.json
		bank1 3 verify d.json --bill shipper1/B-1 --ref nonce --file forged.json => only a part of the file
		bank1 1 verify d.json --bill shipper1/B-1 --ref other --file forged.json => Not fresh
		bank1 0 bill certify shipper1/B-1 --ref nonce --receipt c.json
		bank1 0 verify c.json --bill shipper1/B-1 --ref nonce --salt-from issue.json --file bill.json => Good title
		bank1 3 verify c.json --bill shipper1/B-1 --ref nonce --salt-from issue.json --file forged.json => only a part of the file
		bank1 0 bill pledge shipper1/B-1
		bank1 3 bill show --file forged.json --proof issue.json --json => "verdict":"wrapped"; "lock":"pledged"`)
	forged, issue := must(document.Read(d.path("forged.json"))), must(receipt.Parse([]byte(d.read("issue.json"))))
	if _, state, err := d.client("bank1").CheckBill(t.Context(), client.Read{}, forged, issue); client.ResultOf(err) != client.WrongCall {
		t.Errorf("CheckBill calls the forgery %v: %v", state, err)
	}
}
