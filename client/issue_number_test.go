package client_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func TestANumberMustAgreeWithTheDocumentInAnEnvelope(t *testing.T) {
	complete := func(text, number string) error {
		_, err := client.NewBill{File: file(text), Number: number, Blank: true, Holder: trade.Party{Member: "bank1"}}.Complete()
		return err
	}
	for _, envelope := range []string{`{"data": %s}`, `{"credentialSubject": %s}`, `[%s]`, `{"data": {"transportDocument": %s}}`, `[%s, %[1]s]`} {
		text := fmt.Sprintf(envelope, `{"transportDocumentReference": "a1"}`)
		if err := complete(text, "A1"); err != nil {
			t.Errorf("%s: %v", text, err)
		}
		if err := complete(text, "B2"); err == nil || !strings.Contains(err.Error(), `"A1"`) {
			t.Errorf("%s as B2: %v", text, err)
		}
	}
	for _, number := range []string{"A1", "B2"} {
		if complete(`{"data": {"transportDocumentReference": "A1"}, "credentialSubject": {"transportDocumentReference": "B2"}}`, number) == nil {
			t.Errorf("a file with two references passes for %s", number)
		}
	}
}
