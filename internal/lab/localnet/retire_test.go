package localnet_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// hop is the delay on every link while a change runs. It stretches each step from microseconds to a
// window that a fault from outside can hit.
const hop = 30 * time.Millisecond

// step is a moment in a change: so long after a node logs a line, or after the deciding vote is sent.
type step struct {
	name, line string
	after      time.Duration
}

var steps = []step{
	{"vote-appended", "", hop / 2},
	{"vote-replicated", "", 3 * hop / 2},
	{"joiner-awaited", "", 4 * hop},
	{"transition-appended", "beginning the transition", 0},
	{"transition-replicated", "beginning the transition", 3 * hop / 2},
	{"lead-passing", "passing the lead on: it is not in the new", 0},
	{"handover-appended", "handing over", 0},
	{"handover-replicated", "handing over", 3 * hop / 2},
	{"handover-committed", "handing over", 5 * hop / 2},
}

// usually are the cases that run without -all.
var usually = []string{"kill/transition-replicated/leader-retires", "cut/handover-appended/leader-stays", "split/transition-replicated/leader-retires"}

func TestRetiringThreeOfSevenWhileTheLeaderFails(t *testing.T) {
	for _, fault := range []string{"kill", "pause", "cut", "split", "split-with-leader"} {
		for _, at := range steps {
			for _, fate := range []string{"retires", "stays"} {
				name := fmt.Sprintf("%s/%s/leader-%s", fault, at.name, fate)
				// Only a leader that retires passes the lead on, and a plain split already has that one on the old side.
				moot := fate == "stays" && at.name == "lead-passing" || fate == "retires" && fault == "split-with-leader"
				if !moot && (*all || slices.Contains(usually, name)) {
					t.Run(name, func(t *testing.T) { retireThree(t, fault, at, fate == "retires") })
				}
			}
		}
	}
}

func retireThree(t *testing.T, fault string, at step, leaderRetires bool) {
	network := localnettest.Create(t, localnet.Options{})
	founders := network.Nodes()
	var add []governance.Admission
	if at.name == "joiner-awaited" {
		add = append(add, must(network.AddNode("n8", "insurer1", ""))(t))
	}
	links := wire(t, network)
	check(t, network.Start(founders...))
	check(t, network.AwaitConfirmed(within(t), founders...))
	writes := startLoad(t, network, "bank1", "shipper1")

	leader := must(network.Leader(within(t)))(t)
	order := append([]string{leader}, without(founders, leader)...)
	if !leaderRetires {
		slices.Reverse(order)
	}
	retiring := order[:3]
	id, decider, err := network.Canvass(within(t), nodes(add, retiring...))
	check(t, err)
	voter := localnettest.Client(t, network, decider)
	hash := must(voter.Proposal(within(t), linearizable, id))(t).Hash
	must(voter.AwaitLeader(within(t)))(t)

	speedUp := impose(links, network.Nodes(), network.Nodes(), proxy.Condition{Delay: hop})
	voted, voting := make(chan error, 1), within(t)
	go func() {
		_, err := voter.Write(voting, governance.Vote(hash, true))
		voted <- err
	}()
	victim := leader
	if at.line != "" {
		victim = awaitLine(t, network, at.line)
	}
	time.Sleep(at.after)

	var heal func()
	switch fault {
	case "kill":
		check(t, network.Kill(victim))
		links.Reset(victim)
		heal = func() { check(t, network.Start(victim)) }
	case "pause":
		check(t, network.Pause(victim))
		heal = func() { check(t, network.Resume(victim)) }
	case "cut":
		heal = isolate(links, network, victim)
	case "split": // a majority of the old set on one side, and a majority of the new set on the other
		heal = isolate(links, network, order[:4]...)
	case "split-with-leader":
		heal = isolate(links, network, append([]string{leader}, retiring...)...)
	}
	speedUp()
	if add != nil {
		check(t, network.Start("n8"))
	}
	split := strings.HasPrefix(fault, "split")
	if split {
		time.Sleep(promise)
		heal()
		writes.excusedUntil = time.Now()
	}
	// With any other fault, the change must finish without the victim.
	check(t, <-voted)
	check(t, network.AwaitApplied(within(t), id))
	if writes.awaitSaved(); !split {
		heal()
	}
	switchOff(t, network, retiring...)
	if sets := writes.finish(); !sets[0] || !sets[1] {
		t.Errorf("the receipts come from sets %v, not from before and after the change", sets)
	}
}

// wire sends all traffic between nodes through a proxy.
func wire(t *testing.T, network *localnet.Network) *proxy.Network {
	links := proxy.New(1)
	t.Cleanup(links.Close)
	for _, from := range network.Nodes() {
		links.Place(from, network.Address(from))
		dial := map[string]string{}
		for _, to := range without(network.Nodes(), from) {
			dial[to] = must(links.Link(from, to))(t)
		}
		check(t, nodedir.EditSettings(network.NodeDir(from), func(s *nodedir.Settings) { s.Dial, s.Seeds = dial, nil }))
	}
	return links
}

func impose(links *proxy.Network, these, those []string, condition proxy.Condition) (lift func()) {
	var lifts []func()
	for _, from := range these {
		for _, to := range those {
			lifts = append(lifts, links.Impose(from, to, condition))
		}
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

func isolate(links *proxy.Network, network *localnet.Network, side ...string) (heal func()) {
	rest, cut := without(network.Nodes(), side...), proxy.Condition{Cut: true}
	out, in := impose(links, side, rest, cut), impose(links, rest, side, cut)
	return func() { out(); in() }
}

// awaitLine returns the first node to log a line.
func awaitLine(t *testing.T, network *localnet.Network, line string) (node string) {
	names := network.Nodes()
	eventually(t, fmt.Sprintf("a node to log %q", line), func() bool {
		return slices.ContainsFunc(names, func(name string) bool {
			log, _ := os.ReadFile(network.LogPath(name))
			node = name
			return strings.Contains(string(log), line)
		})
	})
	return node
}

func without(names []string, left ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(left, name) })
}
