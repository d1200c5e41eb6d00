package localnet_test

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

var linearizable client.Read

func wantVoters(t *testing.T, c *client.Client, want ...string) {
	t.Helper()
	if got := governance.Names(must(c.Roster(within(t), linearizable))(t).Current); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Fatalf("the voters are %v, not %v", got, want)
	}
}

func TestEveryNodeIsReplacedAndMembersComeAndGo(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{})
	writes := startLoad(t, network, "bank1", "shipper1", "insurer1")

	bank6 := must(network.AddMember("bank6", governance.Bank))(t)
	enact(t, network, governance.Action{Members: governance.MemberChange{Admit: []governance.Card{bank6}}})
	newcomer := localnettest.Client(t, network, "bank6")
	must(newcomer.Write(within(t), trade.AppendRecord("hello", "hello", nil, false)))(t)

	// No node of the first set is in the second.
	founders := network.Nodes()
	enact(t, network, nodes(startNew(t, network, 8, "bank6", "bank2", "bank3", "shipper3", "shipper4", "insurer2", "insurer3"), founders...))
	switchOff(t, network, founders...)
	writes.awaitSaved()

	// Two votes back to back: the second is decided while the first waits for its joiner.
	late := must(network.AddNode("n15", "bank1", ""))(t)
	first := must(network.Pass(within(t), nodes([]governance.Admission{late}, "n9")))(t)
	second := must(network.Pass(within(t), governance.Action{
		Members: governance.MemberChange{Remove: []string{"insurer3"}}, Nodes: governance.NodeChange{Retire: []string{"n14"}},
	}))(t)
	p := must(newcomer.Proposal(within(t), linearizable, first))(t)
	if progress := must(newcomer.Progress(within(t), p))(t); p.State != governance.Passed || !strings.Contains(progress.Waiting, "n15") || !slices.Equal(progress.KeepRunning, []string{"n9"}) {
		t.Errorf("a change whose joiner is off is %s, with %+v", p.State, progress)
	}
	check(t, network.Start("n15"))
	check(t, network.AwaitApplied(within(t), first))
	check(t, network.AwaitApplied(within(t), second))
	switchOff(t, network, "n9", "n14")
	wantVoters(t, newcomer, "n8", "n10", "n11", "n12", "n13", "n15")

	id, _, err := network.Canvass(within(t), nodes(nil, "n15"))
	check(t, err)
	if err := network.Vote(within(t), "insurer3", id); client.ResultOf(err) != client.Refused || !strings.Contains(err.Error(), "has left") {
		t.Errorf("the vote of a removed member gave %v", err)
	}
	check(t, network.Advertise()) // for the auditor, which has never connected, and knows only the founders
	if sets := writes.finish(); !sets[0] || !sets[1] || !sets[2] {
		t.Errorf("the receipts come from sets %v only", sets)
	}
}

// Fabric refused this as a loss of quorum, and CCF would not take a node at a retired one's address.
func TestADeadNodeOfThreeIsReplacedAtItsOwnAddress(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	writes := startLoad(t, network, "bank1")
	check(t, network.Kill("n3"))
	added := must(network.AddNode("n4", "bank3", network.Address("n3")))(t)
	check(t, network.Start("n4"))
	enact(t, network, nodes([]governance.Admission{added}, "n3"))

	check(t, network.Kill("n1")) // from here on nothing commits without n4
	writes.awaitSaved()
	check(t, network.Start("n1"))
	writes.finish()
}

// In Fabric, a node that was removed and added again while offline looped for ever. Here its identity
// cannot come back, and when the node itself does, it learns that it is retired and disturbs nobody.
func TestANodeRetiredWhileOffStaysRetired(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	writes, bank1 := startLoad(t, network, "bank1"), localnettest.Client(t, network, "bank1")
	check(t, network.Kill("n3"))
	added := startNew(t, network, 4, "bank3")
	enact(t, network, nodes(added, "n3"))
	check(t, network.Kill("n4"))
	enact(t, network, nodes(startNew(t, network, 5, "bank3"), "n4"))

	for _, again := range []governance.NodeChange{{Add: added}, {Promote: []string{"n3"}}} {
		if _, err := network.Pass(within(t), governance.Action{Nodes: again}); client.ResultOf(err) != client.Refused {
			t.Errorf("%v gave %v", governance.Action{Nodes: again}.Describe(), err)
		}
	}
	term := must(bank1.Status(within(t)))(t).Term
	check(t, network.Start("n3", "n4"))
	switchOff(t, network, "n3", "n4")
	if after := must(bank1.Status(within(t)))(t).Term; after != term {
		t.Errorf("the retired nodes' return took the term from %d to %d", term, after)
	}
	wantVoters(t, bank1, "n1", "n2", "n5")
	writes.finish()
}

// Fabric networks have stopped when their certificates were renewed. Ours have no dates, and this
// renews every other credential that a running network rests on.
func TestCredentialsAndAddressesChangeUnderLoad(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	writes := startLoad(t, network, "shipper1")

	old, fresh := must(platform.Open(network.Dir+"/platform"))(t), must(platform.OpenOrCreate(network.Dir+"/platform2"))(t)
	enact(t, network, governance.Action{Platforms: governance.PlatformChange{Accept: []sig.PublicKey{fresh.Key()}}})
	// The owners connect now and follow the moves. One that slept through them all would know no address.
	owners := map[string]*client.Client{}
	for _, voter := range network.Genesis.FirstSet().Voters {
		owners[voter.Name] = localnettest.Client(t, network, voter.Owner)
	}
	for _, name := range network.Nodes() {
		address := must(network.FreeAddress())(t)
		check(t, network.Stop(name))
		must(owners[name].SetAddress(within(t), "move", name, address))(t)
		check(t, nodedir.EditSettings(network.NodeDir(name), func(s *nodedir.Settings) { s.Platform, s.Listen = fresh.Dir, address }))
		check(t, network.Start(name))
		check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
		writes.awaitSaved()
	}
	enact(t, network, governance.Action{Platforms: governance.PlatformChange{Drop: []sig.PublicKey{old.Key()}}})
	check(t, network.Advertise())
	writes.finish()
}

func TestRollingUpgradeFailsNoWrite(t *testing.T) {
	effort.Long(t)
	const next = "0.1.1-test"
	release := localnettest.Release(t, next)
	network := localnettest.Start(t, localnet.Options{Nodes: 5})
	writes, bank1 := startLoad(t, network, "bank1", "shipper1"), localnettest.Client(t, network, "bank1")

	// Before the vote, the others will not have it.
	early := without(network.Nodes(), must(network.Leader(within(t)))(t))[0]
	check(t, network.Stop(early))
	check(t, network.StartBinary(early, release))
	eventually(t, "the unaccepted version to be turned away", func() bool {
		log, _ := os.ReadFile(network.LogPath(early))
		return strings.Contains(string(log), "have not accepted")
	})
	enact(t, network, governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: next, Apply: governance.MaxApplyVersion}}}})
	for _, name := range without(network.Nodes(), early) {
		check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
		check(t, network.Stop(name))
		check(t, network.StartBinary(name, release))
	}
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	enact(t, network, governance.Action{Code: governance.CodeChange{Drop: []string{version.Code}}})
	for _, node := range must(bank1.Status(within(t)))(t).Nodes {
		if node.Code != next {
			t.Errorf("%s runs %q", node.Name, node.Code)
		}
	}
	writes.finish()
}

func TestAnObserverServesReadsAndIsPromoted(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	writes, bank1 := startLoad(t, network, "bank1"), localnettest.Client(t, network, "bank1")
	enact(t, network, governance.Action{Nodes: governance.NodeChange{Observe: startNew(t, network, 4, "bank4", "bank5")}})
	if roster := must(bank1.Roster(within(t), client.Read{Node: "n4"}))(t); len(roster.Nodes) != 5 || len(roster.Current.Voters) != 3 {
		t.Fatalf("the observer shows %d nodes and %d voters", len(roster.Nodes), len(roster.Current.Voters))
	}
	enact(t, network, governance.Action{Nodes: governance.NodeChange{Promote: []string{"n4"}, Retire: []string{"n1", "n5"}}})
	switchOff(t, network, "n1", "n5")
	wantVoters(t, bank1, "n2", "n3", "n4")
	writes.finish()
}

// A retired node's roster stands still, so it turns away every key that is admitted after it.
func TestARetiredNodeCannotTurnANewMemberAway(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4})
	enact(t, network, nodes(nil, "n4"))
	eventually(t, "n4 to retire", func() bool { return network.Retired("n4") })
	enact(t, network, governance.Action{Members: governance.MemberChange{Admit: []governance.Card{must(network.AddMember("bank6", governance.Bank))(t)}}})
	newcomer := must(client.Open(network.Profile("bank6"), client.Options{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		if address != network.Address("n4") {
			time.Sleep(200 * time.Millisecond) // the retired node is the nearest
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}))(t)
	defer newcomer.Close()
	wantVoters(t, newcomer, "n1", "n2", "n3")
}
