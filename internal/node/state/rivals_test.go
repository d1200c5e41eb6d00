package state

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// A client takes a rival for proof of a conflict, so the rules must find one wherever AreRivals does.
func TestAnyTwoWaysToPassOneVersionOfABillAreRivals(t *testing.T) {
	id, to := issue(1, "").Document, trade.Party{Member: "bank2"}
	ways := func(version uint64) []entry.Write {
		return []entry.Write{
			trade.Transfer(id, version, to), trade.Endorse(id, version, trade.Endorsement{Holder: to, Endorsee: to}),
			trade.Pledge(id, version), trade.Surrender(id, version, false), trade.Release(id, version, trade.Party{}),
		}
	}
	for i := range ways(0) {
		c, version := newChain(t, nil), uint64(1)
		c.save("shipper1", issue(1, "bank1"))
		if ways(0)[i].Op == trade.OpRelease {
			c.save("bank1", trade.Pledge(id, 1))
			version++
		}
		c.save("bank1", ways(version)[i])
		winner, position := c.entries[c.Size()-1], c.Size()-1
		for j, loser := range ways(version) {
			if rivals := protocol.AreRivals(winner, "bank1", loser.Body()); rivals != (i != j) {
				t.Errorf("%s after %s: rivals is %v", trade.OpName(loser.Op), trade.OpName(ways(0)[i].Op), rivals)
			}
			if outcome := c.submit("bank1", loser)[0]; !outcome.Earlier || outcome.Position != position {
				t.Errorf("%s after %s gets %+v", trade.OpName(loser.Op), trade.OpName(ways(0)[i].Op), outcome)
			}
		}
		for _, other := range append(ways(version+1), trade.NoteBill(id, "note", trade.Commitment{2})) {
			if protocol.AreRivals(winner, "bank1", other.Body()) {
				t.Errorf("%s is taken for a rival", trade.Describe(other))
			}
		}
	}
}
