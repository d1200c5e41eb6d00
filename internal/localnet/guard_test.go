package localnet_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/localnet"
	"tidewater.example/tidewater/internal/localnet/localnettest"
	"tidewater.example/tidewater/internal/nodedir"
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
func TestAVoteThatCountsOnAWipedNodeDoesNotHaltTheLedger(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 3, Settings: ownPlatforms})
	c := localnettest.Client(t, network, "bank1")
	for round := range 5 { // enough that catching up outlasts a vote
		writes := make([]entry.Write, 20_000)
		for i := range writes {
			writes[i] = trade.AppendRecord(fmt.Sprint("k", i), fmt.Sprint(round, "-", i), []byte("v"), false)
		}
		var done sync.WaitGroup
		done.Add(len(writes))
		c.Submit(within(t), writes, func(int, *client.Saved, error) { done.Done() })
		done.Wait()
	}
	others := without(network.Nodes(), must(network.Leader(within(t)))(t))
	wiped, dropped := others[0], others[1]
	id, decider, err := network.Canvass(within(t), dropPlatformsOf(t, c, dropped))
	check(t, err)
	voter := localnettest.Client(t, network, decider)

	check(t, network.Stop(wiped))
	check(t, os.RemoveAll(network.DataDir(wiped)))
	check(t, network.Start(wiped))
	eventually(t, "the wiped node to answer", func() bool { return must(voter.NodeStatus(within(t), wiped))(t).Up })
	if _, err := voter.Vote(within(t), id, true); err != nil && !failedBy(err, client.RuleWouldHalt) {
		t.Fatal(err)
	}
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
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 5})
	c := localnettest.Client(t, network, "bank1")
	members := must(c.Roster(within(t), client.Read{}))(t).Members
	expelled, joiner := members[3].Name, must(network.AddNode("n5", members[4].Name, ""))(t)
	stuck := must(network.Pass(within(t), nodes([]governance.Admission{joiner})))(t)

	expel := nodes(nil, "n4")
	expel.Members.Remove = []string{expelled}
	enact(t, network, expel)
	wantVoters(t, c, "n1", "n2", "n3")
	switchOff(t, network, "n4")
	p := must(c.Proposal(within(t), client.Read{}, stuck))(t)
	if waiting := must(c.Progress(within(t), p))(t).Waiting; !slices.Contains(p.Voters, "n5") || !strings.Contains(waiting, "n5") {
		t.Fatalf("the earlier change is %s, leads to %v, and waits for %q", p.Outcome(), p.Voters, waiting)
	}

	check(t, network.Start("n5"))
	check(t, network.AwaitApplied(within(t), stuck))
	wantVoters(t, c, "n1", "n2", "n3", "n5")
}
