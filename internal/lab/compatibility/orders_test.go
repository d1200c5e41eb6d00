package compatibility

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

var everyOrder = flag.Bool("orders", false, "play all 80 orders of an upgrade's steps, and not four")

// upgrade is a stored network of three, on the real program of its release and on this build.
type upgrade struct {
	revived
	old      string
	runs     map[string]string // the program that each node was last started on
	fenced   map[string]bool   // the node has opened its stores on this build
	accepted bool
	random   *rand.Rand
	writer   *client.Client
	writes   int
	saved    []*receipt.Receipt
}

// triers are a majority, so the ledger is lost if both are.
var triers = []string{"n1", "n2"}

var upgradeSteps = map[string]func(*upgrade){
	"vote":    (*upgrade).vote,
	"start":   func(u *upgrade) { u.move(u.binary, triers...) },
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
	effort.Long(t)
	for i, order := range orders(nil, []string{"vote", "start", "kill", "back", "restore"}) {
		if !*everyOrder && i%23 != 2 {
			continue
		}
		t.Run(strings.Join(order, ","), func(t *testing.T) {
			t.Parallel()
			u := beginUpgrade(t, "0.5.0", uint64(i))
			for _, step := range order {
				upgradeSteps[step](u)
				u.tryWrite()
			}
			u.finish()
		})
	}
}

// The counter and the data folder each keep 0.3.0 out, whatever is done to the other.
func TestRelease030StartsOnNothingThatThisOneHasUsed(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	u := beginUpgrade(t, "0.3.0", 0)
	u.vote()
	check(t, u.Stop("n1"))
	data, counter := u.DataDir("n1"), u.counter("n1")
	oldCounter := must(os.ReadFile(counter))
	u.move(u.binary, u.Nodes()...)
	check(t, u.AwaitConfirmed(u.ctx, u.Nodes()...))
	u.mustWrite()
	for _, c := range []struct {
		name, path string
		replace    func() error
	}{
		{"an old copy of the data folder", data, func() error { return os.CopyFS(data, os.DirFS(u.copyDir())) }},
		{"no data folder", data, func() error { return nil }},
		{"an old copy of the counter", counter, func() error { return os.WriteFile(counter, oldCounter, 0o600) }},
		{"no counter", counter, func() error { return nil }},
	} {
		t.Log("with", c.name)
		check(t, errors.Join(u.Stop("n1"), os.Rename(c.path, c.path+".kept"), c.replace()))
		u.move(u.old, "n1")
		check(t, errors.Join(os.RemoveAll(c.path), os.Rename(c.path+".kept", c.path)))
	}

	// The failed starts have cost the node nothing: it makes a majority with one other.
	check(t, u.Kill("n2"))
	u.move(u.binary, "n1")
	u.mustWrite()
	u.finish()
}

// The kills above seldom fall between the two renames of the fence, so this test makes what such a kill leaves.
func TestAStartOf030InTheMiddleOfTheFenceCostsTheNodeNothing(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	u := beginUpgrade(t, "0.3.0", 0)
	u.vote()
	counter := u.counter("n1")
	check(t, errors.Join(u.Down(), os.Mkdir(counter+".moving", 0o700), os.Rename(counter, counter+".moving/value.counter")))
	u.move(u.old, "n1")
	u.move(u.binary, "n2", "n1")
	check(t, u.write(30*time.Second))
	u.finish()
}

func beginUpgrade(t *testing.T, release string, seed uint64) *upgrade {
	u := &upgrade{old: earlier(t, release), runs: map[string]string{}, fenced: map[string]bool{}, random: rand.New(rand.NewPCG(seed, 0))}
	u.revived = revive(t, "testdata/networks/"+release+".tar.gz", next)
	u.writer = localnettest.Client(t, u.Network, "insurer1")
	write := u.mustWrite
	if release != version.OldestPeer {
		write = func() { u.runOn(u.old, "record put begun yes --timeout 1m --as net/members/insurer1") }
	}
	u.move(u.old, u.Nodes()...)
	check(t, u.AwaitConfirmed(u.ctx, u.Nodes()...))
	write()
	check(t, errors.Join(u.Stop("n1"), os.CopyFS(u.copyDir(), os.DirFS(u.DataDir("n1")))))
	u.move(u.old, "n1")
	check(t, u.AwaitConfirmed(u.ctx, u.Nodes()...))
	write()
	return u
}

func (u *upgrade) copyDir() string { return u.DataDir("n1") + ".copy" }

// move restarts nodes on a program, and checks the two rules of an upgrade: this build changes nothing before the vote,
// and 0.3.0 does not start where this build has run.
func (u *upgrade) move(binary string, nodes ...string) {
	u.t.Helper()
	for _, node := range nodes {
		u.stop(node, u.Stop)
		before := u.stored(node)
		outcome := u.restart(node, binary)
		u.runs[node] = binary
		switch {
		case binary == u.old && u.fenced[node] && outcome != "":
			u.t.Fatalf("0.3.0 starts on %s after this build has run there", node)
		case binary == u.old && !u.accepted && outcome != opened:
			u.t.Fatalf("the old release does not start on %s before the vote", node)
		case binary == u.binary && outcome == "":
			u.t.Fatalf("this build does not start on %s", node)
		case binary == u.binary && !u.accepted:
			u.checkUntouched(node, before)
		}
	}
}

// stop ends a node in the given way, and notes whether it has run as this build.
func (u *upgrade) stop(node string, end func(...string) error) {
	check(u.t, end(node))
	log := u.log(node)
	if last := strings.LastIndex(log, "msg=starting"); last >= 0 && strings.Contains(log[last:], "code="+next) && strings.Contains(log[last:], opened) {
		u.fenced[node] = true
	}
	if u.fenced[node] && !u.accepted {
		u.t.Fatalf("%s has opened its stores before the vote", node)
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
		u.move(u.old, "n2")
	}
	u.accepted = true
	u.accept(u.old)
}

// killFirstStarts kills the nodes at some point of their first start, which takes about 100 ms, and leaves them down.
func (u *upgrade) killFirstStarts() {
	for _, node := range triers {
		u.stop(node, u.Stop)
		since := len(u.log(node))
		check(u.t, u.StartBinary(node, u.binary))
		u.runs[node] = u.binary
		u.awaitLog(node, since, "msg=starting")
		time.Sleep(time.Duration(u.random.IntN(1<<u.random.IntN(8))) * time.Millisecond)
		u.stop(node, u.Kill)
	}
}

// goBack must work until the release is accepted. A node that has opened its stores on this build stays on that.
func (u *upgrade) goBack() {
	for _, node := range triers {
		if u.stop(node, u.Stop); u.fenced[node] {
			u.move(u.binary, node)
		} else {
			u.move(u.old, node)
		}
	}
	if !u.accepted {
		u.mustWrite()
	}
}

// restore has n1 and n2 save a write if they can. Then it offers one to n3, which has missed that, and to n1 on its old copy.
func (u *upgrade) restore() {
	u.stop("n3", u.Kill)
	u.tryWrite()
	u.stop("n1", u.Kill)
	u.stop("n2", u.Kill)
	check(u.t, errors.Join(os.RemoveAll(u.DataDir("n1")), os.Rename(u.copyDir(), u.DataDir("n1"))))
	u.move(u.runs["n1"], "n1")
	u.move(u.runs["n3"], "n3")
	if err := u.write(2 * time.Second); err == nil {
		u.t.Error("a write is saved with the help of an old copy")
	}
	u.move(u.runs["n2"], "n2")
}

func (u *upgrade) finish() {
	u.move(u.binary, u.Nodes()...)
	check(u.t, u.AwaitConfirmed(u.ctx, u.Nodes()...))
	u.mustWrite()
	u.checkHeld(u.saved)
	u.checkOldReceipts()
}
