package document

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

// A document that has no number of its own gives no terms, but can refuse them.
func TestTermsAreReadWithOrWithoutANumber(t *testing.T) {
	for terms, holds := range map[string]func(*Document) bool{
		`"isToOrder": false`:                                      func(d *Document) bool { return d.ToOrder != nil && !*d.ToOrder },
		`"transportDocumentTypeCode": "SWB"`:                      func(d *Document) bool { return d.Waybill },
		`"isElectronic": false`:                                   func(d *Document) bool { return d.Unfit != nil },
		`"isElectronic": "no"`:                                    func(d *Document) bool { return d.Unfit != nil },
		`"transportDocumentStatus": "VOIDED"`:                     func(d *Document) bool { return d.Unfit != nil },
		`"transportDocumentTypeCode": "SWB", "isToOrder": true`:   func(d *Document) bool { return d.Unfit != nil },
		`"documentParties": {"consignee": {"partyName": "Nord"}}`: func(d *Document) bool { return len(d.Parties) == 1 && d.Parties[0].Role == Consignee },
		`"documentParties": {"consignee": 4711}`:                  func(d *Document) bool { return len(d.Parties) == 1 && d.Parties[0].Name == "4711" },
		`"documentParties": [{"partyFunction": "OS"}, {"partyFunction": "END", "party": {"partyName": "Nord"}}]`: func(d *Document) bool {
			return len(d.Parties) == 1 && d.Parties[0] == Party{Role: Endorsee, Name: "Nord"}
		},
	} {
		for _, text := range []string{
			`{"transportDocumentReference": "A", ` + terms + `}`, `{` + terms + `}`, `{"data": {` + terms + `}}`, `{"issueTo": {}, "document": {` + terms + `}}`,
		} {
			if d, err := ParseJSON([]byte(text)); err != nil || d.DCSA || !holds(d) {
				t.Errorf("%s gives %+v, %v", text, d, err)
			}
		}
	}
}

// changed returns the sample bill with some fields replaced, and with one taken out.
func changed(t *testing.T, changes, without string) *Document {
	sample, err := os.ReadFile("../samples/bill.json")
	fields := map[string]json.RawMessage{}
	err = errors.Join(err, json.Unmarshal(sample, &fields), json.Unmarshal([]byte("{"+changes+"}"), &fields))
	delete(fields, without)
	text, unwritten := json.Marshal(fields)
	d, unread := ParseJSON(text)
	if err := errors.Join(err, unwritten, unread); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestATransportDocumentHasEveryRequiredField(t *testing.T) {
	if d := changed(t, "", "freightPaymentTermCode"); !d.DCSA || d.Doubt != "" {
		t.Errorf("the sample gives %+v", d)
	}
	for _, field := range required {
		for _, d := range []*Document{changed(t, "", field.name), changed(t, `"`+field.name+`": null`, "")} {
			if d.DCSA || d.Number != "" && !slices.Equal(d.Lacks, []string{field.name}) {
				t.Errorf("without %s: %+v", field.name, d)
			}
		}
	}
}

func TestWhatIsNotReadOfATitleIsADoubt(t *testing.T) {
	const named = `"documentParties": {"endorsee": {"partyName": "To order of Ebb"}}, `
	for changes, doubt := range map[string]string{
		`"displayedToOrderText": ["EBB BANK"]`:                            "displayedToOrderText",
		`"empfaenger": "Nordlicht"`:                                       "empfaenger",
		`"z": 1, "a": null, "b": 1, "c": 1`:                               "b",
		`"negotiable": false`:                                             "negotiable",
		`"transportDocumentTypeCode": "AWB"`:                              "transportDocumentTypeCode",
		`"carrierClauses": ["CONSIGNED TO NORDLICHT"]`:                    "carrierClauses",
		`"carrierClauses": ["Purchase order 7. To the ORDER of Ebb"]`:     "carrierClauses",
		`"carrierClauses": ["To \u006frder of Ebb"]`:                      "carrierClauses",
		`"consignmentItems": [{"house": {"ConsigneeName": "Nordlicht"}}]`: "consignmentItems",
		`"documentParties": {"onBehalfOfConsignee": {"partyName": "N"}}`:  "documentParties.onBehalfOfConsignee",
		`"documentParties": {"receiver": {"partyName": "N"}}`:             "documentParties.receiver",
		`"documentParties": {"other": [{"partyFunction": "CN"}]}`:         "documentParties.other",
		`"documentParties": {"other": {"partyFunction": "CN"}}`:           "documentParties.other",
		`"transportDocumentStatus": "CANCELLED"`:                          "transportDocumentStatus",
		`"transportDocumentStatus": ""`:                                   "transportDocumentStatus",
		named + `"displayedToOrderText": ["FLOOD BANK"]`:                  "displayedToOrderText",

		named + `"termsAndConditions": "The consignee pays."`:                         "",
		`"displayedToOrderText": [], "extension": null`:                               "",
		`"transportDocumentStatus": "approved"`:                                       "",
		`"carrierClauses": ["In apparent good order"]`:                                "",
		`"documentParties": {"shipper": {"purchaseOrderReferences": ["7"]}}`:          "",
		`"documentParties": {"consignee": null, "other": [{"partyFunction": "DDR"}]}`: "",
	} {
		if d := changed(t, changes, ""); !d.DCSA || d.Doubt != doubt {
			t.Errorf("%s gives %+v", changes, d)
		}
	}
}

func TestADocumentThatIsNotWholeOrIsWrappedKeepsItsDoubt(t *testing.T) {
	const bill = `{"transportDocumentReference": "A", "displayedToOrderText": ["EBB BANK"]}`
	for text, doubt := range map[string]string{
		bill:                         "displayedToOrderText",
		`{"document": ` + bill + `}`: "displayedToOrderText",
		`{"document": {"transportDocumentReference": "A"}, "empfaenger": "Ebb"}`:                     "empfaenger",
		`{"credentialSubject": ` + bill + `}`:                                                        "credentialSubject",
		`{"z": "to order", "a": 1, "b": [{"transportDocumentReference": "A", "empfaenger": "Ebb"}]}`: "b",
		`{"ConsigneeName": "Ebb"}`:                                                                   "ConsigneeName",
		`[1, ` + bill + `]`:                                                                          "[1]",
		`{"transportDocumentReference": "A", "isToOrder": true}`:                                     "",
		`{"scan": 1, "isToOrder": true, "consignee": null}`:                                          "",
	} {
		if d, err := ParseJSON([]byte(text)); err != nil || d.Doubt != doubt {
			t.Errorf("%s gives %+v, %v", text, d, err)
		}
	}
}

func TestDCSAsOtherMessagesAreUnfit(t *testing.T) {
	messages := []string{`{"carrierBookingRequestReference": "R"}`, `{"transportDocumentStatus": "APPROVED"}`}
	for field := range maps.Keys(otherMessages) {
		message := strings.Replace(`{"FIELD": "x", "transportDocumentReference": "A"}`, "FIELD", field, 1)
		messages = append(messages, message, "["+message+"]", `{"document": `+message+`}`, `{"`+field+`": "x", "y": 1}`)
	}
	for _, text := range messages {
		if d, err := ParseJSON([]byte(text)); err != nil || d.DCSA || !errors.Is(d.Unfit, ErrOtherMessage) {
			t.Errorf("%s gives %+v, %v", text, d, err)
		}
	}
}
