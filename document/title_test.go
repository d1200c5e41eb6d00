package document

import "testing"

// A document that has no number of its own still says whether it may go to bearer.
func TestTermsAreReadWithOrWithoutANumber(t *testing.T) {
	for terms, holds := range map[string]func(*Document) bool{
		`"isToOrder": false`:                                      func(d *Document) bool { return d.ToOrder != nil && !*d.ToOrder },
		`"transportDocumentTypeCode": "SWB"`:                      func(d *Document) bool { return d.Waybill },
		`"transportDocumentStatus": "VOIDED"`:                     func(d *Document) bool { return d.Unfit != nil },
		`"transportDocumentTypeCode": "SWB", "isToOrder": true`:   func(d *Document) bool { return d.Unfit != nil },
		`"surrenderRequestCode": "SREQ"`:                          func(d *Document) bool { return d.Unfit != nil },
		`"documentParties": {"consignee": {"partyName": "Nord"}}`: func(d *Document) bool { return len(d.Parties) == 1 && d.Parties[0].Role == Consignee },
		`"documentParties": {"consignee": 4711}`:                  func(d *Document) bool { return len(d.Parties) == 1 && d.Parties[0].Name == "4711" },
		`"documentParties": [{"partyFunction": "OS"}, {"partyFunction": "END", "party": {"partyName": "Nord"}}]`: func(d *Document) bool {
			return len(d.Parties) == 1 && d.Parties[0] == Party{Role: Endorsee, Name: "Nord"}
		},
	} {
		for _, text := range []string{
			`{"transportDocumentReference": "A", ` + terms + `}`, `{` + terms + `}`, `{"data": {` + terms + `}}`, `{"issueTo": {}, "document": {` + terms + `}}`,
		} {
			if d, err := ParseJSON([]byte(text)); err != nil || !holds(d) {
				t.Errorf("%s gives %+v, %v", text, d, err)
			}
		}
	}
	for _, text := range []string{`{"isToOrder": false}`, `{"transportDocumentTypeCode": "SWB"}`, `{"isToOrder": true, "data": {"isToOrder": false}}`} {
		if d, err := ParseJSON([]byte(text)); err != nil || d.Unfit != nil || d.Doubt == "" {
			t.Errorf("%s gives %+v, %v", text, d, err)
		}
	}
}

func TestTermsInAnyEnvelopeAreADoubt(t *testing.T) {
	for terms, doubtful := range map[string]bool{
		`"consignee": 4711`: true, `"endorsee": true`: true, `"consignee": false`: false,
		`"isToOrder": false`: true, `"IsToOrder": "N"`: true, `"is_to_order": 0`: true, `"transportDocumentTypeCode": "swb"`: true,
		`"transportDocumentStatus": "VOIDED"`: true, `"documentParties": {"consignee": {"partyName": "Nord"}}`: true,
		`"documentParties": [{"partyFunction": "CN"}]`: true, `"Consignee Name": "Nord"`: true,
		`"isToOrder": true`: false, `"consignee": null`: false, `"endorsee": {}`: false, `"goods": ["consignee", "x"]`: false,
		`"transportDocumentStatus": "ISSUED"`: false, `"partyFunction": "OS"`: false, `"note": "isToOrder", "b": false`: false,
	} {
		for _, text := range []string{
			`[{` + terms + `}]`, `{"data": {"transportDocument": {` + terms + `}}}`, `{"transportDocumentReference": "A", "shippingInstruction": {` + terms + `}}`,
		} {
			if d, err := ParseJSON([]byte(text)); err != nil || d.Unfit != nil || (d.Doubt != "") != doubtful {
				t.Errorf("%s gives %+v, %v", text, d, err)
			}
		}
	}
	if d, err := ParseJSON([]byte(`{"isToOrder": "Y"}`)); err != nil || d.Unfit != nil || d.Doubt != `"/isToOrder"` {
		t.Errorf("an isToOrder in a carrier's own form gives %+v, %v", d, err)
	}
}

func TestBothBodiesOfAnEnvelopeAreRead(t *testing.T) {
	const straight = `{"isToOrder": false, "consignee": "Nord"}`
	for other, ambiguous := range map[string]bool{
		`{"id": 7}`: false, `{"consignee": "Nord", "isToOrder": false}`: false, `{"isToOrder": true}`: true, `{"isToOrder": false, "consignee": "Sud"}`: true,
	} {
		for _, text := range []string{
			`{"data": ` + straight + `, "credentialSubject": ` + other + `}`, `{"credentialSubject": ` + other + `, "data": ` + straight + `}`,
			`{"credentialSubject": ` + straight + `, "data": ` + other + `}`, `{"data": ` + other + `, "credentialSubject": ` + straight + `}`,
		} {
			if d, err := ParseJSON([]byte(text)); err != nil || (d.Unfit != nil) != ambiguous || d.ToOrder == nil || *d.ToOrder {
				t.Errorf("%s gives %+v, %v", text, d, err)
			}
		}
	}
}
