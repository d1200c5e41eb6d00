package compatibility

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

var everyOrder = flag.Bool("orders", false, "play all 80 orders of an upgrade's steps from each release, and not three")

// upgrade is a stored network of three, on the real programs of an earlier release and of this one.
type upgrade struct {
	revived
	ctx      context.Context
	old      string
	runs     map[string]string // each node's binary
	accepted bool
	writer   *client.Client
	writes   int
	saved    []*receipt.Receipt
}

// triers are a majority, so the ledger is lost if both are.
var triers = []string{"n1", "n2"}

var upgradeSteps = map[string]func(*upgrade){
	"vote":    (*upgrade).vote,
	"start":   func(u *upgrade) { u.restart(u.binary, triers...) },
	"kill":    (*upgrade).killFirstStarts,
	"back":    (*upgrade).goBack,
	"restore": (*upgrade).restore,
}

// orders returns every order of the steps in which the nodes go back only after they have started.
func orders(done, left []string) (all [][]string) {
	if len(left) == 0 {
		return [][]string{done}
	}
	for i, step := range left {
		if step != "back" || slices.Contains(done, "start") || slices.Contains(done, "kill") {
			all = append(all, orders(append(slices.Clone(done), step), slices.Delete(slices.Clone(left), i, i+1))...)
		}
	}
	return all
}

// Whatever the order, the upgrade can be finished, and every write that was saved on the way is then on every node.
func TestEveryOrderOfAnUpgrade(t *testing.T) {
	for i, from := range []string{"0.1.0", "0.1.0 after a trial of 0.2.0", "0.2.0"} {
		for j, order := range orders(nil, []string{"vote", "start", "kill", "back", "restore"}) {
			if !*everyOrder && j%27 != 4*i {
				continue
			}
			t.Run(from+"/"+strings.Join(order, ","), func(t *testing.T) {
				t.Parallel()
				u := beginUpgrade(t, from)
				for _, step := range order {
					upgradeSteps[step](u)
					u.tryWrite()
				}
				u.finish()
			})
		}
	}
}

// Nodes of 0.1.0 link to no later release, so two of three are no majority while the second is being upgraded.
func TestWritesGoOnHalfwayThroughAnUpgradeFrom010(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, "0.1.0")
	u.vote()
	u.restart(u.binary, "n1")
	check(t, u.Stop("n2"))
	known.Bug(t, "pause-after-0.1.0", func() error { return u.write(4 * time.Second) })
}

func beginUpgrade(t *testing.T, from string) *upgrade {
	release, _, tried := strings.Cut(from, " ")
	u := &upgrade{old: earlier(t, release), runs: map[string]string{}}
	trial := earlier(t, "0.2.0")
	u.revived = revive(t, "testdata/networks/"+release+".tar.gz", next)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	u.ctx, u.writer = ctx, localnettest.Client(t, u.Network, "insurer1")
	u.restart(u.old, u.Nodes()...)
	check(t, u.AwaitConfirmed(ctx, u.Nodes()...))
	u.mustWrite()
	if since := len(u.log("n1")); tried {
		u.restart(trial, "n1")
		u.awaitLog(ctx, "n1", since, "other-release") // by then it has stamped its disk, if it trusts that
	}
	check(t, errors.Join(u.Stop("n1"), os.CopyFS(u.copyDir(), os.DirFS(u.DataDir("n1")))))
	u.restart(u.old, "n1")
	check(t, u.AwaitConfirmed(ctx, u.Nodes()...))
	u.mustWrite()
	return u
}

func (u *upgrade) copyDir() string { return u.DataDir("n1") + ".copy" }

// restart returns once each node has opened its stores, or has said why it does not.
func (u *upgrade) restart(binary string, nodes ...string) {
	for _, node := range nodes {
		check(u.t, u.Stop(node))
		since := len(u.log(node))
		check(u.t, u.StartBinary(node, binary))
		u.runs[node] = binary
		u.awaitLog(u.ctx, node, since, "msg=opened", "leaving the folders")
	}
}

func (u *upgrade) write(patience time.Duration) error {
	ctx, cancel := context.WithTimeout(u.ctx, patience)
	defer cancel()
	u.writes++
	saved, err := u.writer.Write(ctx, trade.AppendRecord("orders", fmt.Sprint(u.writes), []byte("value"), false))
	if err == nil {
		u.saved = append(u.saved, saved.Receipt())
	}
	return err
}

// tryWrite is for a network that need not commit. It also gives the nodes time to do harm.
func (u *upgrade) tryWrite() { _ = u.write(1500 * time.Millisecond) }

func (u *upgrade) mustWrite() {
	u.t.Helper()
	check(u.t, u.write(time.Hour))
}

// vote needs a majority on the old release, so n2 goes back if it must. n1 has to learn of the vote by itself.
func (u *upgrade) vote() {
	if u.runs["n2"] != u.old {
		u.restart(u.old, "n2")
	}
	check(u.t, u.AwaitApplied(u.ctx, must(u.Pass(u.ctx, acceptNext))))
	u.accepted = true
}

// killFirstStarts kills the nodes before they can have stamped their disks, and starts them again.
func (u *upgrade) killFirstStarts() {
	for _, node := range triers {
		u.restart(u.binary, node)
		check(u.t, u.Kill(node))
	}
	u.restart(u.binary, triers...)
}

// goBack must work until the release is accepted, and from 0.2.0 always.
func (u *upgrade) goBack() {
	if u.restart(u.old, triers...); !u.accepted || strings.Contains(u.old, "0.2.0") {
		u.mustWrite()
	}
}

// restore has n1 and n2 save a write if they can. Then it offers one to n3, which has missed that, and to n1 on its old copy.
func (u *upgrade) restore() {
	check(u.t, u.Kill("n3"))
	u.tryWrite()
	check(u.t, errors.Join(u.Kill(triers...), os.RemoveAll(u.DataDir("n1")), os.Rename(u.copyDir(), u.DataDir("n1"))))
	u.restart(u.runs["n1"], "n1")
	u.restart(u.runs["n3"], "n3")
	if err := u.write(2 * time.Second); err == nil {
		u.t.Error("a write is saved with the help of an old copy")
	}
	u.restart(u.runs["n2"], "n2")
}

func (u *upgrade) finish() {
	u.restart(u.binary, u.Nodes()...)
	check(u.t, u.AwaitConfirmed(u.ctx, u.Nodes()...))
	u.mustWrite()
	auditor := localnettest.Client(u.t, u.Network, "auditor1")
	for _, r := range u.saved {
		must(receipt.Verify(r, u.Genesis.ID()))
		for _, node := range u.Nodes() {
			// A follower may not have the certificate of the last write yet.
			held := must(auditor.Entries(u.ctx, client.Query{From: r.Position, Limit: 1, Node: node, Wait: 30 * time.Second})).Entries
			if len(held) == 0 || !bytes.Equal(held[0].Bytes, r.Entry) {
				u.t.Fatalf("%s does not hold the write that was saved at %d, but %v", node, r.Position, held)
			}
		}
	}
	u.checkOldReceipts(u.ctx)
}
