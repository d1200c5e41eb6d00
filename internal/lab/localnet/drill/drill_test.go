package drill_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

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
	check(t, startTooSoon(ctx, t, network, recovered.Plan.Set.Voters[0].Name, unaccepted))
	var voters []string
	for _, voter := range recovered.Plan.Set.Voters {
		voters = append(voters, voter.Name)
		check(t, network.StartBinary(voter.Name, release))
	}
	check(t, network.AwaitConfirmed(ctx, voters...))
	accept("10.0.0")
}

func startTooSoon(ctx context.Context, t *testing.T, network *localnet.Network, node, binary string) error {
	check(t, network.StartBinary(node, binary))
	defer func() { check(t, network.Stop(node)) }()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if log := network.LogTail(node, 1000); strings.Contains(log, "msg=opened") {
			return fmt.Errorf("%s has opened its stores under a release that is not accepted", node)
		} else if strings.Contains(log, "waiting for this release") {
			return nil
		}
	}
	return ctx.Err()
}
