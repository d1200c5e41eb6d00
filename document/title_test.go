package document

import "testing"

// A document that has no number of its own still says whether it may go to bearer.
func TestTermsAreReadWithOrWithoutANumber(t *testing.T) {
	for terms, holds := range map[string]func(*Document) bool{
		`"isToOrder": false`:                                      func(d *Document) bool { return d.ToOrder != nil && !*d.ToOrder },
		`"transportDocumentTypeCode": "SWB"`:                      func(d *Document) bool { return d.Waybill },
		`"transportDocumentStatus": "VOIDED"`:                     func(d *Document) bool { return d.Unfit != nil },
		`"surrenderRequestCode": "SREQ"`:                          func(d *Document) bool { return d.Unfit != nil },
		`"documentParties": {"consignee": {"partyName": "Nord"}}`: func(d *Document) bool { return len(d.Parties) == 1 && d.Parties[0].Role == Consignee },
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
	for _, text := range []string{`{"isToOrder": "false"}`, `{"isToOrder": true, "data": {"isToOrder": false}}`} {
		if d, err := ParseJSON([]byte(text)); err != nil || d.Unfit == nil {
			t.Errorf("%s must keep its checksum, and be unfit: %+v, %v", text, d, err)
		}
	}
}
