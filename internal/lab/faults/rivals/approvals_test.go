package rivals

import (
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

func (r *rig) newKey() *client.Client {
	dir := filepath.Join(r.TempDir(), "profile")
	must(r.as("bank1").AddProfile(r.ctx, dir))
	c := must(client.Open(dir, client.Options{}))
	r.Cleanup(func() { _ = c.Close() })
	return c
}

// A clerk has filed two transfers of each bill. Two checkers approve both, while the clerk approves them too, sends them
// again, and cancels one.
func TestApprovalsAgainstTheirRivals(t *testing.T) {
	r := newRig(t)
	clerk, checkers := r.newKey(), []*client.Client{r.newKey(), r.newKey()}
	must(r.as("bank1").ChangeControls(r.ctx, "controls", governance.ControlChange{Controls: &governance.Controls{NeedsApproval: governance.Events{"bill.transfer"}}}))
	for _, moment := range moments {
		var racers []*racer
		instructions := map[string][]string{} // by bill
		for range 6 {
			bill := r.issue()
			add := func(c *client.Client, e trade.Event) {
				racers = append(racers, &racer{bill: bill, client: c, action: at(1, e)})
			}
			for _, to := range []string{"bank2", "bank3"} {
				transfer := trade.Event{Op: trade.OpTransfer, Document: bill, Version: 1, Holder: trade.Party{Member: to}}
				filing := trade.FileInstruction("bank1", 0, transfer.Write())
				must(clerk.Write(r.ctx, filing))
				r.checkSameKey(clerk, transfer)
				instructions[bill] = append(instructions[bill], filing.Document)
				add(clerk, transfer)
				for _, c := range append(checkers, clerk) {
					add(c, trade.Event{Op: trade.OpApprove, Document: filing.Document})
				}
			}
			add(clerk, trade.Event{Op: trade.OpCancelInstruction, Document: instructions[bill][0]})
		}
		r.race(moment, racers)
		for bill, ids := range instructions {
			r.checkApprovals(racers, bill, ids, clerk)
		}
	}
	r.audit()
}

// checkSameKey sends the nodes a clerk's approval of its own instruction, which Approve would refuse without asking them.
func (r *rig) checkSameKey(clerk *client.Client, filed trade.Event) {
	key := clerk.Profile().WriterKeyNumber
	filed.Approval = &trade.Approval{FiledBy: key, ApprovedBy: key, Version: 1}
	if _, err := clerk.Write(r.ctx, filed.Write()); err == nil || client.ResultOf(err) != client.Refused {
		r.Fatalf("%q got %v, and not a refusal", trade.Describe(filed.Write()), err)
	}
}

// checkApprovals requires that the bill has moved once, by two keys, under an instruction that nobody had cancelled,
// and that every racer was told just that.
func (r *rig) checkApprovals(racers []*racer, bill string, ids []string, clerk *client.Client) {
	events := r.history(trade.KindBill, bill)
	moved, clerksKey := events[len(events)-1], clerk.Profile().WriterKeyNumber
	if by := moved.Details.Approval; len(events) != 2 || by == nil || by.FiledBy != clerksKey || by.ApprovedBy != moved.Key || moved.Key == clerksKey {
		r.Fatalf("%s has %d events, of which key %d signed the last: %s", bill, len(events), moved.Key, moved.Description)
	}
	won := trade.InstructionID("bank1", moved.Details.FiledBody())
	for _, id := range ids {
		steps := r.history(trade.KindInstruction, id)
		if events = append(events, steps...); len(steps) > 2 || (id == won) != (steps[len(steps)-1].Position == moved.Position) {
			r.Errorf("%s has %d events and ends with %q, where %s has won", id, len(steps), steps[len(steps)-1].Description, won)
		}
	}
	r.checkSaved(racers, bill, events)
	for _, a := range racers {
		switch op, id := a.action.Op, a.action.Document; {
		case op == trade.OpApprove && slices.Contains(ids, id) && (a.done != nil) != (id == won && a.client != clerk):
			r.Errorf("key %d's approval of %s got %v, where %s has won", a.client.Profile().WriterKeyNumber, id, a.denial, won)
		case op == trade.OpTransfer && id == bill && a.action.Holder == moved.Details.Holder && a.done == nil && a.denial.Result == client.Refused:
			r.Errorf("the clerk's transfer of %s is saved, but it was told: %v", bill, a.denial)
		}
	}
}
