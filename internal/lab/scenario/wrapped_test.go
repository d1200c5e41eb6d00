package scenario

import "testing"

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
		bank1 0 bill show --file request.json --proof issue.json
		bank1 1 bill show --file forged.json --proof issue.json => inside other fields
		bank1 1 verify issue.json --file forged.json => inside other fields
		shipper1 0 bill issue --file own.json --number B-2 --blank --holder bank1 --receipt own-issue.json
		bank1 0 bill show --file own.json --proof own-issue.json
		bank1 1 bill show --file changed.json --proof own-issue.json
		shipper1 1 bill issue --file changed.json --number B-2 --blank --holder bank1`)
	// 0.4.0 would have made just that first issue of this file, so its repeat must find the receipt.
	d.script(`shipper1 0 bill issue --file forged.json --number B-1 --blank --holder bank1 => Already saved`)
}
