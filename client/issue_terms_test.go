package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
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
	sample := must(os.ReadFile("../samples/bill.json"))
	dcsa := func(changes string) string { // a whole transport document
		fields := map[string]any{}
		if err := errors.Join(json.Unmarshal(sample, &fields), json.Unmarshal([]byte("{"+changes+"}"), &fields)); err != nil {
			t.Fatal(err)
		}
		return string(must(json.Marshal(fields)))
	}
	naming := func(toOrder, role, party string) string {
		return dcsa(`"isToOrder": ` + toOrder + `, "documentParties": {"` + role + `": ` + party + `}`)
	}
	bank1, bank3 := trade.Party{Member: "bank1"}, trade.Party{Member: "bank3"}
	held, numbered := client.NewBill{Holder: bank1}, client.NewBill{Holder: bank1, Number: "A"}
	for _, c := range []struct {
		file  string
		given client.NewBill
		want  string // the holder, whether it is straight and the endorsee; or a part of the error
	}{
		{naming("true", "shipper", `{"partyName": "Ebb"}`), held, "names no member as its endorsee"},
		{naming("true", "endorsee", `null`), held, "names no member as its endorsee"},
		{naming("true", "endorsee", coded("bank2:c")), held, "bank1 false bank2:c."},
		{naming("false", "consignee", coded("bank2")), held, "bank1 true bank2."},
		{naming("null", "consignee", coded("bank2")), held, "lacks isToOrder"},
		{naming("true", "consignee", coded("bank2")), held, "not plain which member"},
		{naming("false", "consignee", `{"partyName": "bank2"}`), held, "not plain which member"},
		{naming("false", "consignee", coded("Bank 2")), held, "Tidewater code"},
		{naming("false", "consignee", coded("bank2")), client.NewBill{Holder: bank1, Endorsee: bank3}, "names bank2 as its consignee"},
		{naming("true", "endorsee", coded("bank2")), client.NewBill{Holder: bank1, Blank: true}, "bank1 false ."},
		{naming("true", "endorsee", `{"partyName": "Ebb"}`), client.NewBill{Holder: bank1, Endorsee: bank3, Blank: true}, "blank bill has no"},
		{naming("true", "consignee", coded("bank2")+`, "endorsee": `+coded("bank3")), client.NewBill{Holder: bank1, Endorsee: bank3}, "bank1 false bank3."},
		{naming("true", "endorsee", coded("bank3")+`, "consignee": `+coded("bank2")), client.NewBill{Holder: bank1, Endorsee: bank3}, "bank1 false bank3."},
		{naming("false", "consignee", coded("bank2")+`, "endorsee": `+coded("bank3")), held, "names its endorsee"},
		{naming("false", "endorsee", coded("bank3")+`, "consignee": `+coded("bank2")), client.NewBill{Holder: bank1, Endorsee: trade.Party{Member: "bank2"}}, "bank1 true bank2."},
		{naming("true", "consignee", coded("bank2")), client.NewBill{Holder: bank1, Endorsee: bank3}, "names bank2 as its consignee"},
		{dcsa(`"carrierClauses": ["凭北方银行指示"]`), held, "names no member as its endorsee"},
		{dcsa(""), client.NewBill{Holder: bank1, Blank: true}, "bank1 false ."},
		{dcsa(`"isElectronic": false`), client.NewBill{Holder: bank1, Blank: true}, "a paper document"},
		{dcsa(`"isToOrder": false`), held, "no consignee"},
		{dcsa(`"transportDocumentTypeCode": "SWB", "isToOrder": false`), client.NewBill{Holder: bank1, Endorsee: bank3}, "bank1 true bank3."},
		{dcsa(`"transportDocumentTypeCode": "SWB", "isToOrder": false`), client.NewBill{Holder: bank1, Blank: true}, "sea waybill"},
		{dcsa(`"transportDocumentStatus": "SURRENDERED_FOR_DELIVERY"`), held, "cannot be issued"},
		{dcsa(`"surrenderRequestCode": "SREQ"`), held, "surrender request"},
		{dcsa(`"holder": "Bank 2"`), held, "not MEMBER"},
		{dcsa(`"holder": 2`), held, "not MEMBER"},
		{`{"issueTo": ` + coded("bank4") + `, "document": ` + naming("false", "consignee", coded("bank2")) + `}`, client.NewBill{}, "bank4 true bank2."},
		{`{"issueTo": ` + coded("bank4") + `, "document": ` + dcsa("") + `}`, client.NewBill{Holder: bank1, Blank: true}, "names bank4 as its holder"},
		{dcsa(`"displayedToOrderText": ["TO ORDER OF SHIPPER"]`), held, "displayedToOrderText"},
		{dcsa(`"displayedToOrderText": ["TO ORDER"]`), client.NewBill{Holder: bank1, Blank: true}, "bank1 false ."},
		{naming("false", "consignee", coded("bank2")+`, "onBehalfOfConsignee": {"partyName": "Flood"}`), held, "onBehalfOfConsignee"},
		{dcsa(`"transportDocumentReference": "", "isToOrder": false`), numbered, "does not give the title"},
		{`%PDF`, numbered, "does not give the title"},
		{`%PDF`, client.NewBill{Holder: bank1, Number: "A", Blank: true}, "bank1 false ."},
		{`{"data": ` + dcsa("") + `}`, numbered, "does not give the title"},
		{`{"transportDocumentReference": "A", "isToOrder": true}`, client.NewBill{Holder: bank1, Blank: true}, `cites bill "A", but lacks`},
		{`{"transportDocumentReference": "A", "isToOrder": true}`, numbered, "does not give the title"},
		{`{"transportDocumentReference": "A", "consignee": "bank2"}`, numbered, "does not give the title"},
		{`{"transportDocumentReference": "A", "isToOrder": false}`, client.NewBill{Holder: bank1, Number: "A", Endorsee: bank3}, "bank1 true bank3."},
		{`{"transportDocumentReference": "A", "bookingStatus": "CONFIRMED"}`, client.NewBill{Holder: bank1, Number: "A", Blank: true}, "DCSA booking"},
		{`{"data": {"consignee": ` + coded("bank2") + `}}`, client.NewBill{Holder: bank1, Number: "A", Endorsee: bank3}, "names bank2"},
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
