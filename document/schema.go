package document

import (
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/internal/canonical"
)

// This file holds what is taken from DCSA's OpenAPI schemas: eBL 3.0.0 to 3.0.4 with its issuance, surrender and
// endorsement APIs, Booking 2.0, and the beta of Arrival Notice 1.0.

// required are the fields that DCSA's TransportDocument must have, with their JSON types. Each of them is also a field of
// some other message, so only all of them together make a transport document.
var required = [...]struct {
	name string
	kind jsontext.Kind // 't' stands for true and false
}{
	{"transportDocumentReference", '"'}, {"transportDocumentStatus", '"'}, {"transportDocumentTypeCode", '"'},
	{"isShippedOnBoardType", 't'}, {"isElectronic", 't'}, {"isToOrder", 't'}, {"invoicePayableAt", '{'},
	{"partyContactDetails", '['}, {"documentParties", '{'}, {"consignmentItems", '['}, {"utilizedTransportEquipments", '['},
	{"termsAndConditions", '"'}, {"receiptTypeAtOrigin", '"'}, {"deliveryTypeAtDestination", '"'},
	{"cargoMovementTypeAtOrigin", '"'}, {"cargoMovementTypeAtDestination", '"'},
	{"carrierCode", '"'}, {"carrierCodeListProvider", '"'}, {"transports", '{'},
}

// optional are the TransportDocument's other fields, less displayedToOrderText, which stands in for an endorsee.
var optional = setOf(`transportDocumentSubReference shippingInstructionsReference freightPaymentTermCode
	numberOfCopiesWithCharges numberOfCopiesWithoutCharges numberOfOriginalsWithCharges numberOfOriginalsWithoutCharges
	displayedNameForPlaceOfReceipt displayedNameForPortOfLoad displayedNameForPortOfDischarge displayedNameForPlaceOfDelivery
	shippedOnBoardDate displayedShippedOnBoardReceivedForShipment issueDate receivedForShipmentDate serviceContractReference
	contractQuotationReference extendedContractQuotationReference outOfGaugeQuotationReference declaredValue declaredValueCurrency
	carrierClauses numberOfRiderPages charges placeOfIssue exportLicense importLicense references customsReferences feedbacks`)

// issuableStatuses are those that a transport document has up to its issue. A carrier's own, such as CANCELLED, is a doubt.
var issuableStatuses = setOf("DRAFT APPROVED ISSUED")

// bystanders are the members of documentParties, and the functions of its other parties, that have no part in the title.
var (
	bystanders         = setOf("shipper onBehalfOfShipper issuingParty carriersAgentAtDestination notifyParties other")
	bystanderFunctions = setOf("SCO DDR COW")
)

// otherMessages tells DCSA's other messages by a field that no transport document has. No message needs this table to be
// refused a number or a title, since it lacks what is required. The table refuses it also when a caller gives those.
var otherMessages = map[string]string{
	"bookingStatus": "booking", "amendedBookingStatus": "booking", "bookingCancellationStatus": "booking", "requestedEquipments": "booking",
	"shippingInstructionsStatus": instructions, "updatedShippingInstructionsStatus": instructions, "isCargoDeliveredInICS2Zone": instructions,
	"surrenderRequestCode": "surrender request", "surrenderRequestReference": "surrender request or its answer",
	"issuanceResponseCode": "issuance response", "endorsementChain": "endorsement chain", "amendedTransportDocument": "amendment",
	"subscriptionReference": "notification", "errorDateTime": "error response", "carrierContactInformation": "arrival notice",
}

const instructions = "set of shipping instructions"

// acknowledgements are the fields that are a whole message if they stand alone.
var acknowledgements = setOf("carrierBookingRequestReference shippingInstructionsReference transportDocumentStatus")

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

func isRequired(name string) bool {
	for _, field := range required {
		if field.name == name {
			return true
		}
	}
	return false
}

// lacking returns the required fields that an object lacks, or has with another type. An empty number is none.
func (o object) lacking() (names []string) {
	for _, field := range required {
		kind := o[field.name].Value.Kind()
		if kind != field.kind && (kind != 'f' || field.kind != 't') || field.name == referenceField && textOf(o[field.name]) == "" {
			names = append(names, field.name)
		}
	}
	return names
}

// otherMessageIn returns an error if JSON is one of DCSA's other messages, or a list that begins with one.
func otherMessageIn(whole canonical.Span, top object) error {
	for item := range whole.Items() {
		top = objectOf(item)
		break
	}
	for _, name := range top.names() {
		if message := otherMessages[name]; message != "" {
			return fmt.Errorf("%w: its field %s shows that it is a DCSA %s", ErrOtherMessage, name, message)
		} else if len(top) == 1 && acknowledgements[name] {
			return fmt.Errorf("%w: it is a DCSA message that holds only a %s", ErrOtherMessage, name)
		}
	}
	return nil
}
