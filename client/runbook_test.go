package client_test

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/protocol"
)

func TestANewProfileKnowsWhereTheNodesAreNow(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	node := r.Genesis.Roster().Nodes[0]
	parent, moved := r.open(node.Owner), strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	must(parent.SetAddress(ctx, "move", node.Name, moved))
	must(parent.Directory(ctx))
	dir := filepath.Join(t.TempDir(), "server")
	must(parent.AddProfile(ctx, dir))
	child := r.openAs(must(client.LoadProfile(dir)), client.Options{Dial: only("none")})
	if known, _ := child.KnownDirectory().Node(node.Name); known.Address != moved {
		t.Errorf("it looks for %s at %s", node.Name, known.Address)
	}
}

func TestASeedLeadsAProfileWhoseNodesHaveAllGone(t *testing.T) {
	r := startRig(t)
	node := r.Genesis.Roster().Nodes[0]
	moved := strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	must(r.open(node.Owner).SetAddress(t.Context(), "move", node.Name, moved))
	onlyMoved := client.Options{Ephemeral: true, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		if address != moved {
			return nil, errors.New("nothing is there any more")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", node.Address)
	}}
	unused := r.profile("insurer1")
	_, err := r.openAs(unused, onlyMoved).Roster(briefly(t), client.Read{})
	if client.ResultOf(err) != client.NotNow {
		t.Fatalf("with no seed: %v", err)
	}
	seeded := r.profile("insurer1")
	seeded.Seeds, seeded.Trust = []string{moved}, []string{node.Name}
	must(r.openAs(seeded, onlyMoved).Roster(t.Context(), client.Read{}))
}

func TestANodeTooOldForACallGivesNoVerdict(t *testing.T) {
	r := startRig(t)
	reader := r.through("bank1", func(frame []byte) {
		if protocol.Kind(frame[0]) == protocol.KindScan {
			frame[0] = 0x7f
		}
	})
	_, err := reader.Scan(t.Context(), client.Read{}, []byte("b"), nil, 1)
	wantError(t, err, client.NotNow, "invalid", false)
}
