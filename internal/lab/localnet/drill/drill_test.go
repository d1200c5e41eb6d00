package drill_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRecoveredNodesRunAnAcceptedReleaseThatIsNotOnTheirCards(t *testing.T) {
	effort.Long(t)
	const next = "9.9.9"
	release, unaccepted := localnettest.Release(t, next), localnettest.Release(t, "next")
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	accept := func(code string) {
		t.Helper()
		id, err := network.Pass(ctx, governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: code, Apply: governance.MaxApplyVersion}}}})
		check(t, err)
		check(t, network.AwaitApplied(ctx, id))
	}
	accept(next)
	check(t, network.Down())
	recovered, err := drill.Recover(ctx, network)
	check(t, err)
	early := recovered.Plan.Set.Voters[0].Name
	check(t, network.StartBinary(early, unaccepted))
	awaitWaitForAcceptance(ctx, t, network, early)
	check(t, network.Stop(early))
	var voters []string
	for _, voter := range recovered.Plan.Set.Voters {
		voters = append(voters, voter.Name)
		check(t, network.StartBinary(voter.Name, release))
	}
	check(t, network.AwaitConfirmed(ctx, voters...))
	accept("10.0.0")
}

// awaitWaitForAcceptance returns once a node tells clients that it keeps its stores closed under the release "next".
func awaitWaitForAcceptance(ctx context.Context, t *testing.T, network *localnet.Network, node string) {
	t.Helper()
	_, err := network.Await(ctx, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
			return n.Name == node && strings.Contains(n.Trouble, "have not accepted release next")
		})
	})
	check(t, err)
}
