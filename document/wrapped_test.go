package document_test

import (
	"os"
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/known"
)

func sampleInside(t *testing.T, fields string) *document.Document {
	t.Helper()
	bill, err := os.ReadFile("../samples/bill.json")
	if err != nil {
		t.Fatal(err)
	}
	d, err := document.Parse([]byte(`{` + fields + `, "document": ` + string(bill) + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAFileThatIsIssuedPassesForItsBill(t *testing.T) {
	d := sampleInside(t, `"holder": "bank1"`)
	known.Bug(t, "doc7-issued-file-fails-own-receipt", func() error {
		if d.Request && !d.PlainRequest {
			return known.Symptom("the issue takes the document inside, and a check does not")
		}
		return nil
	})
}

func TestNoForgeryPassesInAFieldOfARequest(t *testing.T) {
	d := sampleInside(t, `"eBLVisualisationByCarrier": {"transportDocumentReference": "B-1", "goods": "gold"}`)
	known.Bug(t, "doc7-forgery-in-request-field", func() error {
		if d.PlainRequest {
			return known.Symptom("the file passes for the document inside")
		}
		return nil
	})
}
