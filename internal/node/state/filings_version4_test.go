package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

func TestALeaderKnowsTheCallsThatWereFiledBeforeVersion5(t *testing.T) {
	for _, story := range []struct{ raised, reopened bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		const bill, calls = "shipper1/B", 2*instructionsPerStep + 1
		c, self := newChainOf(t, nil, governancetest.NewWith(1, 12, 3, func(c *governance.Charter) { c.ApplyVersion = 4 })), trade.Party{Member: "shipper1"}
		certify := func(call int, version uint64) trade.Event {
			return trade.Event{Op: trade.OpCertify, Document: bill, Ref: fmt.Sprint(call), Claim: trade.Claim{Version: version, State: trade.Active, Holder: self}}
		}
		c.save("shipper1", trade.IssueBill(bill, 0, trade.BillTerms{Holder: self}))
		for call := range calls {
			e := certify(call, 1)
			c.save("shipper1", trade.FileInstruction("shipper1", 0, e.Write()), trade.CancelInstruction(trade.InstructionID("shipper1", e.FiledBody()), 1))
		}
		c.save("shipper1", trade.Transfer(bill, 1, self))
		if story.raised {
			c.pass(governancetest.RaiseVersion)
		}
		if story.reopened {
			c.settle(false)
			c.oldFilings = nil
			slow, w := BeginTurn(func() time.Duration { return 0 }), certify(0, 2).Write()
			slow.end()
			if err := c.checkOldFilings(&slow, "shipper1", &w); !errors.Is(err, CutShort) {
				t.Fatalf("%+v: at the end of its turn the reading gives %v", story, err)
			}
		}
		c.settle(false)
		view := c.View()
		if o := must(view.DryRun().Judge(c.people.Request("shipper1", never, certify(0, 2).Write()), 0)); o.Denial == nil || o.Denial.Final {
			t.Fatalf("%+v: a dry run gives %+v", story, o)
		}
		view.Release()
		for call := range calls {
			if denial := c.submit("shipper1", certify(call, 2).Write())[0].Denial; denial == nil || denial.Rule != trade.RuleNeedsApproval {
				t.Fatalf("%+v: the repeat of call %d meets %v", story, call, denial)
			}
		}
		c.save("shipper1", certify(calls, 2).Write())
	}
}
