package localnet_test

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

// unguarded casts a yes that no client has judged.
func unguarded(t *testing.T, network *localnet.Network, member, id string) error {
	c := localnettest.Client(t, network, member)
	return failure(c.Write(within(t), governance.Vote(must(c.Proposal(within(t), client.Read{}, id))(t).Hash, true)))
}

// wantDeclined carries an action past the clients' guard, up to the deciding vote, which the leader must decline.
func wantDeclined(t *testing.T, network *localnet.Network, action governance.Action) {
	t.Helper()
	c := localnettest.Client(t, network, "bank1")
	roster := must(c.Roster(within(t), client.Read{}))(t)
	action.Nodes.Unprotected = roster.GivesUpProtection(action)
	id, _, err := c.Propose(within(t), "unguarded", governance.Motion{Action: action})
	check(t, err)
	voters := roster.Electorate()[:roster.Needs(action).Yes]
	for _, m := range voters[1:] {
		check(t, unguarded(t, network, m.Name, id))
	}
	if err := unguarded(t, network, voters[0].Name, id); !failedBy(err, client.RuleWouldHalt) || client.ResultOf(err) != client.NotNow {
		t.Fatalf("the deciding vote gave %v", err)
	}
	stillWrites(t, c)
}

func TestTheLeaderDeclinesToShutOutAMajority(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 3, Settings: ownPlatforms})
	wantDeclined(t, network, dropPlatformsOf(t, localnettest.Client(t, network, "bank1"), "n2", "n3"))
}

func TestTheLeaderDoesNotCountOnAVoterThatIsDown(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 3, Settings: ownPlatforms})
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	c := localnettest.Client(t, network, "bank1")
	drop := dropPlatformsOf(t, c, "n2")
	check(t, network.Stop("n3"))
	wantDeclined(t, network, drop)
}

func TestTheLeaderDeclinesAVersionThatItCannotRun(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 3})
	code, claimed := network.Genesis.Charter.Codes[0].Version, governance.MaxApplyVersion+1
	enact(t, network, governance.Action{Code: governance.CodeChange{Drop: []string{code}, Accept: []governance.Code{{Version: code, Apply: claimed}}}})
	wantDeclined(t, network, governance.Action{Code: governance.CodeChange{ApplyVersion: claimed}})
}

func TestTheLeaderDeclinesToLeaveTheLedgerToLeavers(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 6})
	leave := nodes(nil, "n4", "n5", "n6")
	for _, n := range network.Genesis.Roster().Nodes[3:] {
		leave.Members.Remove = append(leave.Members.Remove, n.Owner)
	}
	wantDeclined(t, network, leave)
}

// Each proposal is safe by itself, and every guard has seen that.
func TestADropIsJudgedByTheVotersAtItsDecidingVote(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 5, Members: 5, Settings: ownPlatforms})
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	c := localnettest.Client(t, network, "bank1")
	id, decider, err := network.Canvass(within(t), dropPlatformsOf(t, c, "n4", "n5"))
	check(t, err)
	enact(t, network, nodes(nil, "n2", "n3"))
	if err := unguarded(t, network, decider, id); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("the deciding vote gave %v", err)
	}
	stillWrites(t, c)
}

// The leader reaches both of the others, but they could not go on without it.
func TestTheLeaderIsNotShutOutWhileTheOthersCannotReachEachOther(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Nodes: 3, Members: 3, Settings: ownPlatforms})
	links := wire(t, network)
	check(t, network.Up(within(t)))
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	c, leader := localnettest.Client(t, network, "bank1"), must(network.Leader(within(t)))(t)
	id, decider, err := network.Canvass(within(t), dropPlatformsOf(t, c, leader))
	check(t, err)

	others, cut := without(network.Nodes(), leader), proxy.Condition{Cut: true}
	healOut, healIn := impose(links, others[:1], others[1:], cut), impose(links, others[1:], others[:1], cut)
	for i, name := range others {
		eventually(t, name+" to give its link up", func() bool {
			log, _ := os.ReadFile(network.LogPath(name))
			return strings.Contains(string(log), `msg="link down" peer=`+others[1-i])
		})
	}
	stillWrites(t, c)
	if err := unguarded(t, network, decider, id); !failedBy(err, client.RuleWouldHalt) {
		t.Fatalf("the deciding vote gave %v", err)
	}

	healOut()
	healIn()
	eventually(t, "the vote to be cast", func() bool { return unguarded(t, network, decider, id) == nil })
	must(c.Write(within(t), trade.AppendRecord("later", "later", []byte("x"), false)))(t)
}
