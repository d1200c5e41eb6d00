package check

import (
	"encoding/json"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// Sales counts what became of offers and their instructions.
type Sales struct {
	Approved  int `json:"approved"`
	Cancelled int `json:"cancelled"`
	Taken     int `json:"taken"`
	Untaken   int `json:"untaken"`
	Claims    int `json:"claims"` // of answers, held to the ledger
}

// offers is what the rules of offers and approvals need to know of the ledger so far.
type offers struct {
	demanded map[string]bool       // by each member, that its offers be approved
	until    map[string]entry.Time // of each bill's offer that has not been taken
}

// readOffers demands that no offer is saved without an approval that is due, and none is taken after its lapse.
func (c *run) readOffers(position uint64, by entry.Header, write entry.Write) error {
	switch write.Op {
	case governance.OpChangeControls:
		var change governance.ControlChange
		if err := json.Unmarshal(write.Payload, &change); err != nil || change.Controls == nil {
			return err
		}
		c.offers.demanded[by.Member] = slices.Contains(change.Controls.NeedsApproval, record.ControlledEvent)
	case trade.OpCancelInstruction:
		c.Sales.Cancelled++
	case trade.OpOffer:
		e, err := trade.ParseEvent(write)
		if err != nil {
			return err
		} else if e.Approval != nil && e.Approval.FiledBy != e.Approval.ApprovedBy {
			c.Sales.Approved++
		} else if c.offers.demanded[by.Member] {
			c.broke(TradeRules, "one key of %s has made the offer at position %d, which needs two", by.Member, position)
		}
		c.offers.until[e.Document] = by.Time + entry.Time(e.LapseMillis)
	case trade.OpTake:
		if c.Sales.Taken++; max(by.Time, by.Seal.Clock.Add(-governance.ClockGrace)) > c.offers.until[write.Document] {
			c.broke(TradeRules, "position %d takes an offer at %v, and none lasts until then", position, by.Time)
		}
		delete(c.offers.until, write.Document)
	}
	return nil
}

// checkTold holds to the ledger what answers have said of other writes than their own.
func (c *run) checkTold() {
	c.Sales.Untaken, c.Sales.Claims = len(c.offers.until), len(c.record.Told)
	for _, told := range c.record.Told {
		if position, present := c.history.positions[told.ID]; told.Saved && !present {
			c.broke(SavedSurvives, "the ledger lacks a write of which a client was told at %v: %s", told.At, told.What)
		} else if !told.Saved && present && position >= told.From {
			c.broke(RefusedAbsent, "position %d is saved, though a client was told at %v: %s", position, told.At, told.What)
		}
	}
}
