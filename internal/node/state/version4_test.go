package state

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

func underVersion4(t *testing.T) *testLeader {
	return &testLeader{chain: newChainOf(t, nil, governancetest.NewWith(1, 12, 6, func(c *governance.Charter) { c.ApplyVersion = 4 }))}
}

func TestUnderVersion4TheLeaderLetsNoKeyRoundDualControl(t *testing.T) {
	l := underVersion4(t)
	l.save("shipper1", issue(1, "bank1"))
	transfer := trade.Transfer(theBill, 1, trade.Party{Member: "bank2"})
	filing := trade.FileInstruction("bank1", 0, transfer)
	l.save("bank1", filing, trade.CancelInstruction(filing.Document, 1))
	l.want(trade.RuleNeedsApproval, "bank1", transfer)

	l.save("bank1", governance.ChangeControls("c", governance.ControlChange{Controls: &governance.Controls{NeedsApproval: governance.Events{"bill.transfer"}}}))
	surrender := trade.Surrender(theBill, 1, false)
	l.want(trade.RuleNeedsApproval, "bank1", surrender)
	l.want(trade.RuleNeedsApproval, "bank1", trade.NoteBill(theBill, "n", trade.Commitment{1}), surrender) // which then has no sketch
}

func TestUnderVersion4TheLeaderKeepsTheProtectionInForce(t *testing.T) {
	l := underVersion4(t)
	silent := governance.Motion{Action: governance.Action{Nodes: governance.NodeChange{Retire: []string{"n4", "n5"}}}}
	early, hash := governance.Propose(l.people.Genesis.ID(), "bank1", "early", silent)
	l.want("", "bank1", early)
	open := l.canvass(governance.Action{Nodes: governance.NodeChange{Retire: []string{"n6"}, Unprotected: true}})
	l.want("", open.Member, open.Write)

	late, _ := governance.Propose(l.people.Genesis.ID(), "bank1", "late", silent)
	l.want(governance.RuleUnprotected, "bank1", late)
	voters := l.Roster().Members[:7]
	for _, m := range voters[1:] {
		l.want("", m.Name, governance.Vote(hash, true))
	}
	l.want(governance.RuleUnprotected, voters[0].Name, governance.Vote(hash, true))
}
