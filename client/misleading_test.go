package client_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/trade"
)

func TestWhatAClientIsToldWhoseNodesHaveAllRetired(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.replaceNodes("a:1", "b:1", "c:1")
		f.dead = map[string]bool{"n1": true, "n2": true, "n3": true}
		_, err := f.open("", client.Options{}).Get(t.Context(), client.Read{})
		if client.ResultOf(err) != client.NotNow {
			t.Fatalf("the read gives %v", err)
		}
		if !strings.Contains(err.Error(), "seeds") {
			t.Errorf("it is told only: %v", err)
		}
	})
}

func TestALeaversPreviewOfAConflict(t *testing.T) {
	r := startRig(t)
	bill := r.issue(r.open("shipper1"), "A", "bank1").Event.Document
	transfer := func(to string) client.Action {
		return client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: bill, Holder: trade.Party{Member: to}}}
	}
	must(r.open("bank1").Do(patiently(t), transfer("bank2"), client.AtVersion(1)))
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}}})
	leaver := r.open("bank5")
	must(leaver.Get(patiently(t), client.Read{})) // From now on only nodes that know it has left may answer.
	_, written := leaver.Do(patiently(t), transfer("bank3"), client.AtVersion(1))
	if e, ok := errors.AsType[*client.Error](written); !ok || e.Rule != trade.RuleConflict {
		t.Fatalf("the write gives %v", written)
	}
	_, err := leaver.Preview(patiently(t), transfer("bank3"), client.AtVersion(1))
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Result != client.Refused || e.Rule != trade.RuleConflict {
		t.Errorf("the write is refused, and its preview says: %v", err)
	}
	_, err = leaver.Preview(patiently(t), client.Action{Event: trade.Event{Op: trade.OpPutRecord, Document: "key"}}, client.AtVersion(0))
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Result != client.WrongCall || e.Rule != trade.RuleMemberLeft {
		t.Errorf("the preview of a record says: %v", err)
	}
}

func TestASuccessorThatHasLeftPreviewsItsDrawings(t *testing.T) {
	r := startRig(t)
	terms := trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: trade.MaxExpiry, Cap: trade.Whole}
	must(r.open("bank1").Write(patiently(t), trade.IssueCredit("bank1/C", trade.CreditParties{Beneficiary: trade.Party{Member: "bank4"}}, terms)))
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}, Succeed: []governance.Succession{{Leaver: "bank5", Successor: "bank4"}}}})
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank4"}}})
	leaver := r.open("bank4")
	must(leaver.Get(patiently(t), client.Read{})) // From now on only nodes that know it has left may answer.
	present := client.Action{Event: trade.Event{Op: trade.OpPresent, Document: "bank1/C", Ref: "p", Drawing: "1", Share: 1}}
	if _, err := leaver.Preview(patiently(t), present); err != nil {
		t.Errorf("the preview says: %v", err)
	}
	present.ForApproval = true
	_, err := leaver.Do(patiently(t), present)
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Rule != client.RuleAwaitingApproval {
		t.Errorf("the filing says: %v", err)
	}
}
