package gateway

import (
	"testing"

	"tidewater.example/tidewater/trade"
)

func (w *world) forms(t *testing.T) {
	byEvent := map[any]object{}
	for _, form := range w.as("auditor1").ok(t, "/v1/forms", nil)["forms"].([]any) {
		byEvent[form.(object)["event"]] = form.(object)
	}
	if len(byEvent) != len(trade.Definitions()) {
		t.Errorf("there are %d forms for %d events", len(byEvent), len(trade.Definitions()))
	}
	expect(t, byEvent["credit.settle"], object{"path": "/v1/credits/settle", "of_drawing": true, "names_version": false, "inputs": []any{}})
	expect(t, byEvent["bill.transfer"]["inputs"].([]any)[0].(object), object{"name": "to", "type": "party", "required": true})
}
