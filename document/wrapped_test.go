package document_test

import (
	"os"
	"testing"

	"tidewater.example/tidewater/document"
)

// An issue takes the document inside a Request, and so does a check. Around a whole document, nothing else can be issued.
func TestAWrapperIsARequestOrIsNotIssued(t *testing.T) {
	bill := string(must(os.ReadFile("../samples/bill.json")))
	for fields, isRequest := range map[string]bool{
		`"issueTo": {}`: true, `"holder": "bank1"`: true, `" Number": "B-1"`: true,
		`"bags": 32000`: false, `"issueTo": {}, "note": null`: false, `"": 1`: false,
	} {
		d := must(document.Parse([]byte(`{` + fields + `, "document": ` + bill + `}`)))
		if d.Request != isRequest || (d.Unfit == nil) != isRequest {
			t.Errorf("beside %s, it is a request: %t, and unfit: %v", fields, d.Request, d.Unfit)
		}
	}
}
