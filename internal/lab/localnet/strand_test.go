package localnet_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/version"
)

// No later vote could undo it, so every way of voting has this guard, not the command line alone.
func TestVoteDoesNotHelpToShutOutTheMajority(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	enact(t, network, governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}}})
	c := localnettest.Client(t, network, "bank1")
	id, _, err := c.Propose(within(t), "drop", governance.Motion{Action: governance.Action{Code: governance.CodeChange{Drop: []string{version.Code}}}})
	check(t, err)
	_, err = c.Vote(within(t), id, true)
	if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Rule != client.RuleWouldHalt {
		t.Errorf("a yes vote gave %v", err)
	}
	must(c.Vote(within(t), id, false))(t)
}
