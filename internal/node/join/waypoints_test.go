package join

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func trustByOrder(t *testing.T, people *governancetest.Consortium, base entry.Base) *receipt.Trust {
	id, first := people.Genesis.ID(), people.Genesis.FirstSet()
	o := &entry.Order{Plan: entry.Plan{
		Base:    base,
		Lineage: entry.HashLinks(nil), Time: startTime,
		Set: entry.NodeSet{Number: 1, Voters: []entry.Voter{{Name: "n9", Owner: "bank1", Key: people.NewKey("n9").Public()}}},
	}}
	for _, m := range people.Members {
		o.Electors = append(o.Electors, entry.Elector{Name: m.Name, Key: m.GovernanceKey})
	}
	for _, m := range people.Members {
		o.Consents = append(o.Consents, entry.Consent{Member: m.Name, Signature: m.Governance.Sign(o.Message(id))})
	}
	slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
	order := receipt.Order{Entries: [][]byte{o.Entry()}, Lineage: receipt.Lineage{Genesis: people.Genesis.Hash(), First: first, Links: []entry.Link{o.Link(id)}}}
	trust, err := order.Installed(id)
	must(t, err)
	return trust
}

// The order's set has the number of the set that was joining, so no lineage can check their joint certificates.
func TestHistoryIsTakenWithTheWaypointOfATransitionThatARecoveryOvertook(t *testing.T) {
	people := governancetest.New(1, 4, 4)
	trust := trustByOrder(t, people, entry.Base{Size: 64, Edge: []merkle.Hash{{1}}, Checkpoints: []merkle.Prefix{{Size: 64, Root: merkle.Hash{1}}}})
	people.NewNode("n5", "bank1")
	plain := people.Certify(entry.Checkpoint{Size: 10}, "n1", "n2", "n3")
	joint := people.Certify(entry.Checkpoint{Size: 20, Joint: true}, "n1", "n2", "n3", "n5")
	s := &ledger.Stretch{Waypoints: []*entry.Certificate{plain, joint}}
	if err := checkWaypoints(trust, s); err != nil || !slices.Equal(s.Waypoints, []*entry.Certificate{plain}) {
		t.Errorf("%d waypoints are kept (%v)", len(s.Waypoints), err)
	}
}
