package localnet_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/trade"
)

// ownPlatforms gives each node a platform of its own, as separate organisations have.
func ownPlatforms(s *nodedir.Settings) { s.Platform = filepath.Join("..", "..", "platform-"+s.Name) }

func dropPlatformsOf(t *testing.T, c *client.Client, nodes ...string) (action governance.Action) {
	for _, node := range nodes {
		action.Platforms.Drop = append(action.Platforms.Drop, must(c.NodeStatus(within(t), node))(t).Platform)
	}
	return action
}

func failedBy(err error, rule string) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Rule == rule
}

func stillWrites(t *testing.T, c *client.Client) {
	t.Helper()
	must(c.Write(within(t), trade.AppendRecord("after", "ref", []byte("x"), false)))(t)
}

// A wiped node answers at once, but needs a leader to feed and confirm it. After the drop there would be none.
func TestVoteDoesNotCountOnAWipedNode(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Nodes: 3, Members: 3, Settings: ownPlatforms})
	links := wire(t, network)
	check(t, network.Up(within(t)))
	c := localnettest.Client(t, network, "bank1")
	others := without(network.Nodes(), must(network.Leader(within(t)))(t))
	wiped, dropped := others[0], others[1]
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	id, decider, err := network.Canvass(within(t), dropPlatformsOf(t, c, dropped))
	check(t, err)

	check(t, network.Stop(wiped))
	check(t, os.RemoveAll(network.DataDir(wiped)))
	heal := isolate(links, network, wiped) // so that it cannot catch up before the vote
	check(t, network.Start(wiped))
	voter := localnettest.Client(t, network, decider)
	eventually(t, "the wiped node to answer", func() bool { return must(voter.NodeStatus(within(t), wiped))(t).Up })
	if _, err := voter.Vote(within(t), id, true); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("the deciding vote gave %v", err)
	}

	heal()
	eventually(t, "the vote to be cast", func() bool { return failure(voter.Vote(within(t), id, true)) == nil })
	stillWrites(t, c)
}

func TestNoOrderOfVotesMovesToASetThatIsShutOut(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 5, Members: 5, Settings: ownPlatforms})
	c := localnettest.Client(t, network, "bank1")
	drop, retire := dropPlatformsOf(t, c, "n4", "n5"), nodes(nil, "n2", "n3")
	both := governance.Action{Platforms: drop.Platforms, Nodes: retire.Nodes}
	if _, _, err := c.Propose(within(t), "both", governance.Motion{Action: both}); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("proposing both at once gave %v", err)
	}

	early, decider, err := network.Canvass(within(t), retire)
	check(t, err)
	enact(t, network, drop)
	if err := network.Vote(within(t), decider, early); !failedBy(err, "proposal-closed") {
		t.Fatalf("deciding a change that was canvassed before the drop gave %v", err)
	}
	if _, err := network.Pass(within(t), retire); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("voting for the change after the drop gave %v", err)
	}
	stillWrites(t, c)
}

func TestVoteDoesNotRaiseApplyPastWhatTheNodesRun(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 3})
	c, claimed := localnettest.Client(t, network, "bank1"), governance.MaxApplyVersion+1
	code := must(c.NodeStatus(within(t), "n1"))(t).Code
	enact(t, network, governance.Action{Code: governance.CodeChange{Drop: []string{code}, Accept: []governance.Code{{Version: code, Apply: claimed}}}})
	if _, err := network.Pass(within(t), governance.Action{Code: governance.CodeChange{ApplyVersion: claimed}}); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("the vote gave %v", err)
	}
	if _, err := network.Pass(within(t), governance.Action{Lost: []governance.Span{{First: 1, End: 3}}}); !failedBy(err, client.RuleHistoryHeld) {
		t.Fatalf("giving up entries that every node holds gave %v", err)
	}
	stillWrites(t, c)
}

func TestAnExpelledMembersNodeLeavesWhileAnotherChangeIsStuck(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 5, Members: 6})
	c := localnettest.Client(t, network, "bank1")
	members := must(c.Roster(within(t), client.Read{}))(t).Members
	expelled, joiner := members[4].Name, must(network.AddNode("n6", members[5].Name, ""))(t)
	stuck := must(network.Pass(within(t), nodes([]governance.Admission{joiner})))(t)

	expel := nodes(nil, "n5")
	expel.Members.Remove = []string{expelled}
	enact(t, network, expel)
	wantVoters(t, c, "n1", "n2", "n3", "n4")
	switchOff(t, network, "n5")
	p := must(c.Proposal(within(t), client.Read{}, stuck))(t)
	if waiting := must(c.Progress(within(t), p))(t).Waiting; !slices.Contains(p.Voters, "n6") || !strings.Contains(waiting, "n6") {
		t.Fatalf("the earlier change is %s, leads to %v, and waits for %q", p.Outcome(), p.Voters, waiting)
	}

	check(t, network.Start("n6"))
	check(t, network.AwaitApplied(within(t), stuck))
	wantVoters(t, c, "n1", "n2", "n3", "n4", "n6")
}
