package drill_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/trade"
)

// damageBundle flips a bit in a stopped node's only copy of a bundle.
func damageBundle(t *testing.T, dataDir string, bundle uint64) {
	paths, _ := filepath.Glob(filepath.Join(dataDir, "ledger", "archive", "*"+pack.Suffix))
	flipped := false
	for _, path := range paths {
		file, err := os.ReadFile(path)
		check(t, err)
		check(t, pack.Scan(bytes.NewReader(file), int64(len(file)), func(header pack.Header, offset int64, _ []byte) error {
			if header.Number != bundle {
				return nil
			}
			damaged := slices.Clone(file)
			damaged[offset+int64(header.Length)/2] ^= 1
			flipped = true
			return os.WriteFile(path, damaged, 0o600)
		}))
	}
	if !flipped {
		t.Fatalf("no pack in %s has bundle %d", dataDir, bundle)
	}
}

// Two of three new voters cannot replay their ledgers as far as the vote that has accepted the release on which they first start.
func TestDamagedNewVotersLearnFromASoundOneThatTheirReleaseIsAccepted(t *testing.T) {
	localnettest.TakeTurn(t)
	const next = "9.9.9"
	release, unaccepted := localnettest.Release(t, next), localnettest.Release(t, "next")
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := localnettest.Client(t, network, "bank1")
	write := func(key string) {
		_, err := c.Write(ctx, trade.AppendRecord(key, key, nil, false))
		check(t, err)
	}
	for i := range 80 {
		write(fmt.Sprint(i))
	}
	id, err := network.Pass(ctx, governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: next, Apply: governance.MaxApplyVersion}}}})
	check(t, err)
	check(t, network.AwaitApplied(ctx, id))
	localnettest.StopStored(t, network, network.Nodes()...)
	recovered, err := drill.Recover(ctx, network)
	check(t, err)
	voters := governance.Names(recovered.Plan.Set)
	damageBundle(t, network.DataDir(voters[0]), 1)
	damageBundle(t, network.DataDir(voters[1]), 2)

	// The sound voter tells only of what is accepted, so a damaged one on any other release still waits.
	check(t, network.StartBinary(voters[2], release))
	check(t, network.StartBinary(voters[1], unaccepted))
	check(t, network.StartBinary(voters[0], release))
	check(t, network.AwaitConfirmed(ctx, voters[0], voters[2]))
	awaitWaitForAcceptance(ctx, t, network, voters[1])
	check(t, network.Stop(voters[1]))
	check(t, network.StartBinary(voters[1], release))
	check(t, network.AwaitConfirmed(ctx, voters...))
	write("after")
}
