package client_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func TestAProposalMayHaveMoreCardsThanAMemberHasChangesInAMinute(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	var motion governance.Motion
	for i := range governance.MaxChangesPerMinute + 30 {
		key := func(use string) *sig.PrivateKey { return sig.NewPrivateKey(sha256.Sum256(fmt.Append(nil, use, i))) }
		card := governancetest.NewCard(fmt.Sprint("newcomer", i), governance.Bank, key("governance"), key("writer"))
		motion.Action.Members.Admit = append(motion.Action.Members.Admit, card)
	}
	if _, _, err := localnettest.Client(t, network, "bank1").Propose(t.Context(), "many", motion); err != nil {
		t.Fatal(err)
	}
}

func TestAProposalIsShownThoughTheHoldingsCannotBeRead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		stored := &governance.Proposal{Proposer: "bank1", Ref: "ref", State: governance.Open, Deadline: f.now().Add(governance.MaxLapse)}
		stored.Action.Members.Remove = []string{"bank5"}
		stored.Hash = governance.ProposalHash(f.Genesis.ID(), stored.Proposer, stored.Ref, stored.Motion)
		f.onCall = func(call *fakeCall) bool {
			if call.Kind == protocol.KindGet {
				rows := [][]byte{f.Genesis.Roster().Encode(), entry.MarshalCanonical(stored)}
				call.reply(&protocol.GetReply{Size: f.tree.Size(), Values: rows[:len(must(protocol.ParseGet(call.Body)).Keys)]})
			}
			return call.Kind == protocol.KindGet // no list or scan is ever answered
		}
		c := f.open("", client.Options{})
		progress, err := c.Progress(t.Context(), must(c.Proposal(t.Context(), client.Read{}, stored.ID())))
		if err != nil || len(progress.Holdings) != 1 || !strings.Contains(progress.Holdings[0], "could not be read") {
			t.Errorf("got %q, %v", progress.Holdings, err)
		}
	})
}

// Any member can make the list of proposals long.
func TestNoOtherProposalIsReadForAnUnusedReference(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.onCall = func(call *fakeCall) bool {
			if call.Kind == protocol.KindGet {
				keys := must(protocol.ParseGet(call.Body)).Keys
				rows := make([][]byte, len(keys))
				if string(keys[0]) == string(governance.RosterKey) {
					rows[0] = f.Genesis.Roster().Encode()
				}
				call.reply(&protocol.GetReply{Size: f.tree.Size(), Values: rows})
			}
			return call.Kind == protocol.KindGet || call.Kind == protocol.KindScan // no scan is ever answered
		}
		if p, err := f.open("", client.Options{}).ProposalUnder(t.Context(), "ref"); p != nil || err != nil {
			t.Errorf("got %+v, %v", p, err)
		}
	})
}

func TestAProposalIsFoundByItsOwnMembersReference(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	proposer, other := localnettest.Client(t, network, "bank1"), localnettest.Client(t, network, "bank2")
	var motion governance.Motion
	motion.Action.Members.Remove = []string{"bank5"}
	id, _, err := proposer.Propose(t.Context(), "ref", motion)
	if err != nil {
		t.Fatal(err)
	}
	if p, err := proposer.ProposalUnder(t.Context(), "ref"); p == nil || p.ID != id {
		t.Errorf("the proposer got %+v, %v", p, err)
	}
	must(other.Write(t.Context(), trade.AppendRecord("key", "ref", nil, false)))
	if p, err := other.ProposalUnder(t.Context(), "ref"); p != nil || err != nil {
		t.Errorf("a member that used the reference for a record got %+v, %v", p, err)
	}
}
