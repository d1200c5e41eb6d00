package localnet_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func TestSavedWriteIsNotCalledRefusedOnceItsKeyIsRevoked(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	c := localnettest.Client(t, network, "shipper1")
	issue := trade.IssueBill("shipper1/1", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}})
	transfer := client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: "shipper1/1", Holder: trade.Party{Member: "bank1"}}}
	rotate := governance.ChangeKeys("rotate", governance.KeyChange{
		Add:    []governance.NewKey{governancetest.ProveKey(network.Genesis.ID(), "shipper1", sig.GenerateKey())},
		Revoke: []uint32{governance.FirstWriterKey},
	})
	if _, err := c.Write(within(t), issue); err != nil {
		t.Fatal(err)
	}
	rotated, err := c.Write(within(t), rotate)
	if err == nil {
		// Any node takes writes, and one that has not heard of the change would rightly give the first receipt.
		_, err = network.Await(within(t), func(status *client.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Commit <= rotated.Position })
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Write(within(t), issue); client.ResultOf(err) != client.Unknown {
		t.Errorf("the saved issue, sent again: %v", err)
	}
	if _, err := c.Do(within(t), transfer); client.ResultOf(err) != client.Unknown {
		t.Errorf("an action whose preparing read is turned away: %v", err)
	}
}
