package check

import (
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

func TestOffersAndApprovals(t *testing.T) {
	const bill = "shipper1/B"
	demand := func(s *story, events ...string) {
		s.save("bank1", governance.ChangeControls(s.tick().String(), governance.ControlChange{Controls: &governance.Controls{NeedsApproval: events}}), 0)
	}
	offer := func(s *story, approval *trade.Approval) *record.Write {
		terms := trade.OfferTerms{To: trade.Party{Member: "bank2"}}
		return s.save("bank1", trade.Event{Op: trade.OpOffer, Document: bill, Version: 1, Offer: terms, LapseMillis: 100, Approval: approval}.Write(), 0)
	}
	take := func(s *story, after time.Duration) {
		s.save("bank2", trade.Event{Op: trade.OpTake, Document: bill, Version: 2}.Write(), after)
	}
	try(t, []doctoring{
		{"two keys offer", func(s *story) {
			demand(s, record.ControlledEvent)
			offer(s, &trade.Approval{FiledBy: 1, ApprovedBy: 2, Version: 1})
		}, nil},
		{"one key offers", func(s *story) { demand(s, record.ControlledEvent); offer(s, nil) }, breaks(TradeRules)},
		{"it does once the demand is lifted", func(s *story) { demand(s, record.ControlledEvent); demand(s); offer(s, nil) }, nil},
		{"an offer is taken in time", func(s *story) { offer(s, nil); take(s, 90*time.Millisecond) }, nil},
		{"it is taken too late", func(s *story) { offer(s, nil); take(s, 100*time.Millisecond) }, breaks(TradeRules)},
		{"a filing is lost", func(s *story) { s.Told = []record.Told{{ID: 1, Saved: true}} }, breaks(SavedSurvives)},
		{"a cancelled write is saved", func(s *story) {
			w := offer(s, nil)
			s.Told = []record.Told{{ID: w.ID, From: w.Position}}
		}, breaks(RefusedAbsent)},
		{"it was saved before the cancellation", func(s *story) {
			w := offer(s, nil)
			s.Told = []record.Told{{ID: w.ID, From: w.Position + 1}}
		}, nil},
	})
}
