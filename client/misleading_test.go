package client_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/known"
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
		known.Bug(t, "stranded-client-not-told-of-seeds", func() error {
			if !strings.Contains(err.Error(), "seeds") {
				return known.Symptom("it is told only: %v", err)
			}
			return nil
		})
	})
}

// The gateway gives 503 for the one error, and 409 for the other.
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
	known.Bug(t, "leavers-preview-says-not-now", func() error {
		_, err := leaver.Preview(patiently(t), transfer("bank3"), client.AtVersion(1))
		if result := client.ResultOf(err); result == client.NotNow && strings.Contains(err.Error(), "has left") {
			return known.Symptom("the write is refused, and its preview says: %v", err)
		} else if result != client.Refused {
			return errors.Join(errors.New("the preview is not refused"), err)
		}
		return nil
	})
}
