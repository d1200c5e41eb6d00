package trade_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

func TestAWriteInAnothersNameIsRefusedIfNoSuccessionCouldSaveIt(t *testing.T) {
	w := newWorld()
	_ = w.expect(t, "saved", "shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Holder: trade.Party{Member: "bank1"}}))
	transfer := trade.Event{Op: trade.OpTransfer, Document: billID, Version: 1, Holder: trade.Party{Member: "bank3"}, For: "bank2"}
	_ = w.expect(t, "refused not-holder", "bank3", transfer.Write())
	transfer.For = "bank1"
	_ = w.expect(t, "not now not-successor", "bank3", transfer.Write())
	pledge := trade.Event{Op: trade.OpPledge, Document: billID, Version: 1, For: "bank1"}
	_ = w.expect(t, "refused member-left", "bank3", pledge.Write())
}

func TestNobodyWaitsToDoInALeaversNameWhatALeaverMayNot(t *testing.T) {
	w := newWorld()
	parties := trade.CreditParties{Beneficiary: trade.Party{Member: "shipper2"}, Nominated: "bank2"}
	w.play(t, line{saved, "bank1", trade.IssueCredit(creditID, parties, lasting)},
		line{"refused member-left", "bank3", inNameOf("bank2", present(creditID, "1", nil))},
		line{saved, "shipper2", present(creditID, "1", nil)},
		line{"refused member-left", "bank3", inNameOf("bank2", honour)},
		line{"not now not-successor", "bank3", inNameOf("bank1", honour)})
}

func TestASuccessorsRepeatIsNotSavedAgain(t *testing.T) {
	draw := func(credit, ref, number string) entry.Write {
		return trade.Present(credit, ref, trade.Presentation{Drawing: number, Share: 1})
	}
	for version := 2; version <= governance.StrictControls.Version(); version++ {
		w := newWorld()
		w.setVersion(version)
		for _, id := range []string{"bank1/S", "bank1/T"} {
			w.want(t, saved, "bank1", trade.IssueCredit(id, trade.CreditParties{Beneficiary: party("bank2")}, lasting))
		}
		const drawings = 2*trade.PageEvents + 3
		for i := range drawings {
			ref := fmt.Sprint(i)
			w.rows[string(rules.AppendReferenceKey(nil, "bank2", ref))] = entry.AppendUint(nil, w.position) // as a node does
			w.want(t, saved, "bank2", draw("bank1/S", ref, ref))
		}
		w.succeed("bank2", "bank3")
		for i := range drawings {
			repeat := inNameOf("bank2", draw("bank1/S", fmt.Sprint(i), "AGAIN"))
			denial, _ := errors.AsType[*rules.Denial](w.lead("bank3", repeat))
			if denial == nil || denial.Rule != trade.RuleConflict || denial.Final != (version >= 5) || (w.try("bank3", repeat) == nil) != (version < 5) {
				t.Fatalf("under version %d, the repeat of drawing %d gets %v", version, i, denial)
			}
		}
		if err := errors.Join(w.lead("bank3", inNameOf("bank2", draw("bank1/T", "0", "OTHER"))), w.lead("bank3", inNameOf("bank2", draw("bank1/S", "new", "NEW")))); err != nil {
			t.Fatal(err)
		}
		if version >= 5 {
			w.setMember("bank4", false)
			w.succeed("bank2", "bank4")
			w.want(t, "refused conflict", "bank4", inNameOf("bank2", draw("bank1/S", "new", "AGAIN")))
		}
	}
}

func TestASuccessorsRepeatInItsOwnNameIsNotSavedAgain(t *testing.T) {
	for name, write := range map[string]func(ref, by string) entry.Write{
		"presentation": func(ref, by string) entry.Write {
			return trade.Present("bank1/S", ref, trade.Presentation{Drawing: by, Share: 1})
		},
		"put": func(ref, _ string) entry.Write { return trade.AppendRecord("box", ref, nil, true) },
	} {
		for version := 2; version <= governance.StrictControls.Version(); version++ {
			w := newWorld()
			w.setVersion(version)
			w.want(t, saved, "bank1", trade.IssueCredit("bank1/S", trade.CreditParties{Beneficiary: party("bank2"), Nominated: "bank3"}, lasting))
			w.rows[string(rules.AppendReferenceKey(nil, "bank2", "elsewhere"))] = entry.AppendUint(nil, 1<<40)
			w.rows[string(rules.AppendReferenceKey(nil, "bank2", "17"))] = entry.AppendUint(nil, w.position) // as a node does
			w.want(t, saved, "bank2", write("17", "LEAVER"))
			w.succeed("bank2", "bank3")
			repeat := write("17", "SUCCESSOR")
			denial, _ := errors.AsType[*rules.Denial](w.lead("bank3", repeat))
			if denial == nil || denial.Rule != trade.RuleConflict || denial.Final || (w.try("bank3", repeat) == nil) != (version < 5) {
				t.Errorf("under version %d, the repeat of a %s gets %v", version, name, denial)
			}
			if err := errors.Join(w.lead("bank3", write("elsewhere", "OTHER")), w.lead("bank3", write("18", "NEW"))); err != nil {
				t.Errorf("under version %d, a new %s gets %v", version, name, err)
			}
		}
	}
}
