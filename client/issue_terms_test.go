package client_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func TestTermsOfAnIssue(t *testing.T) {
	coded := func(party string) string {
		return `{"partyName": "Ebb", "identifyingCodes": [{"partyCode": "x"}, {"codeListName": "Tidewater", "partyCode": "` + party + `"}]}`
	}
	dcsa := func(rest string) string { return `{"transportDocumentReference": "a", ` + rest + `}` }
	naming := func(toOrder, role, party string) string {
		return dcsa(`"isToOrder": ` + toOrder + `, "documentParties": {"` + role + `": ` + party + `}`)
	}
	bank1, bank3 := trade.Party{Member: "bank1"}, trade.Party{Member: "bank3"}
	held := client.NewBill{Holder: bank1}
	for _, c := range []struct {
		file  string
		given client.NewBill
		want  string // the holder, whether it is straight and the endorsee; or a part of the error
	}{
		{naming("true", "shipper", `{"partyName": "Ebb"}`), held, "bank1 false ."},
		{naming("true", "endorsee", `null`), held, "bank1 false ."},
		{naming("true", "endorsee", coded("bank2:c")), held, "bank1 false bank2:c."},
		{naming("false", "consignee", coded("bank2")), held, "bank1 true bank2."},
		{naming("null", "consignee", coded("bank2")), held, "bank1 true bank2."},
		{naming("true", "consignee", coded("bank2")), held, "not which member"},
		{naming("false", "consignee", `{"partyName": "bank2"}`), held, "not which member"},
		{naming("false", "consignee", coded("Bank 2")), held, "Tidewater code"},
		{naming("false", "consignee", coded("bank2")), client.NewBill{Holder: bank1, Endorsee: bank3}, "names bank2 as its consignee"},
		{naming("true", "endorsee", coded("bank2")), client.NewBill{Holder: bank1, Blank: true}, "bank1 false ."},
		{naming("true", "endorsee", `{"partyName": "Ebb"}`), client.NewBill{Holder: bank1, Endorsee: bank3, Blank: true}, "blank bill has no"},
		{naming("true", "consignee", coded("bank2")+`, "endorsee": `+coded("bank3")), held, "bank1 false bank3."},
		{naming("true", "endorsee", coded("bank3")+`, "consignee": `+coded("bank2")), held, "bank1 false bank3."},
		{naming("false", "consignee", coded("bank2")+`, "endorsee": `+coded("bank3")), held, "bank1 true bank2."},
		{naming("false", "endorsee", coded("bank3")+`, "consignee": `+coded("bank2")), held, "bank1 true bank2."},
		{naming("true", "consignee", coded("bank2")), client.NewBill{Holder: bank1, Endorsee: bank3}, "names bank2 as its consignee"},
		{dcsa(`"isToOrder": false`), held, "no consignee"},
		{dcsa(`"transportDocumentTypeCode": "SWB"`), client.NewBill{Holder: bank1, Endorsee: bank3}, "bank1 true bank3."},
		{dcsa(`"transportDocumentTypeCode": "SWB"`), client.NewBill{Holder: bank1, Blank: true}, "sea waybill"},
		{dcsa(`"transportDocumentStatus": "SURRENDERED_FOR_DELIVERY"`), held, "cannot be issued"},
		{dcsa(`"surrenderRequestCode": "SREQ"`), held, "surrender request"},
		{dcsa(`"holder": "Bank 2"`), held, "not MEMBER"},
		{dcsa(`"holder": 2`), held, "not MEMBER"},
		{`{"issueTo": ` + coded("bank4") + `, "document": ` + naming("false", "consignee", coded("bank2")) + `}`, client.NewBill{}, "bank4 true bank2."},
		{`{"issueTo": ` + coded("bank4") + `, "document": ` + dcsa(`"x": 1`) + `}`, held, "names bank4 as its holder"},
		{`{"data": {"consignee": {"name": "Ebb"}}}`, client.NewBill{Holder: bank1, Number: "A"}, "not which member"},
	} {
		file, err := document.Parse([]byte(c.file))
		if err != nil {
			t.Fatal(err)
		}
		c.given.File = file
		bill, err := c.given.Complete()
		got := fmt.Sprintf("%v %v %v.", bill.Holder, bill.Straight, bill.Endorsee)
		if err != nil {
			got = err.Error()
			if again, err := bill.Complete(); err == nil || again != bill {
				t.Errorf("%s: refused terms changed to %+v, %v", c.file, again, err)
			}
		} else if again, err := bill.Complete(); err != nil || again != bill {
			t.Errorf("%s: complete terms changed to %+v, %v", c.file, again, err)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s with %+v: got %q, want %q", c.file, c.given, got, c.want)
		}
	}
}
