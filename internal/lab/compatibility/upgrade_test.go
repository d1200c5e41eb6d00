package compatibility

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const (
	stored030 = "testdata/networks/0.3.0.tar.gz"
	stored050 = "testdata/networks/0.5.0.tar.gz"
	// next is a code version that no stored network has accepted.
	next = "next"
	// slowest is the most that a write may take while a majority is up.
	slowest = 2 * time.Second
)

// The nodes go from the real last release to this build one at a time, and the members then raise the rules. Until then that
// release's load generator writes, and checks each answer against its model. Clients on this build's SDK do so throughout.
func TestANetworkOf050IsUpgradedUnderLoad(t *testing.T) {
	effort.Long(t)
	old := earlier(t, "0.5.0")
	n := revive(t, stored050, next)
	n.startAll(old)
	// To the old release a stored network that is over a day old has had an outage, after which it takes no write for 5 s or more.
	n.runOn(old, "record put awake yes --timeout 1m --as net/members/bank1")
	var traffic, oldTraffic background
	defer traffic.stop()
	defer oldTraffic.stop()
	oldTraffic.repeat(func(int) { n.benchOn(old) })
	saved := make([][]*receipt.Receipt, 3)
	for i, member := range []string{"bank1", "bank3", "insurer1"} { // The last owns no node.
		c := localnettest.Client(t, n.Network, member)
		traffic.repeat(func(round int) { saved[i] = append(saved[i], n.writeAndRead(c, fmt.Sprint(member, round))...) })
	}

	// Each stage lasts long enough for the load to meet it.
	programs := []string{old, n.binary}
	stage := func(name string) {
		for _, binary := range programs {
			n.tradeOn(binary, fmt.Sprint(name, "-", binary == old))
		}
		time.Sleep(time.Second)
	}
	stage("old")
	n.accept(old)
	for _, node := range n.Nodes() {
		if n.restart(node, n.binary) == "" {
			t.Fatalf("%s has ended", node)
		}
		check(t, n.AwaitConfirmed(n.ctx, n.Nodes()...))
		stage(node)
		check(t, n.Stop(must(n.Leader(n.ctx)))) // so that a node of each release leads beside those of the other
		for _, other := range n.Nodes() {
			check(t, n.StartBinary(other, map[bool]string{true: n.binary, false: old}[other <= node]))
		}
		check(t, n.AwaitConfirmed(n.ctx, n.Nodes()...))
		stage(node + "-again")
	}
	oldTraffic.stop()
	n.runOn(old, "verify receipts --genesis net/genesis.json")
	n.raise()
	n.checkRefusesWrite(old, "cannot keep its writes in order: upgrade it")
	programs = programs[1:]
	stage("raised")
	leader := must(n.Leader(n.ctx))
	check(t, errors.Join(n.Kill(leader), n.Start(leader), n.AwaitConfirmed(n.ctx, n.Nodes()...)))
	stage("elected") // under the new rules
	traffic.stop()
	for _, receipts := range saved {
		n.checkHeld(receipts)
	}
	n.checkOldReceipts()
}

// background runs functions again and again, until stop.
type background struct {
	stopped atomic.Bool
	running sync.WaitGroup
}

func (b *background) repeat(do func(round int)) {
	b.running.Go(func() {
		for round := 0; !b.stopped.Load(); round++ {
			do(round)
		}
	})
}

func (b *background) stop() {
	b.stopped.Store(true)
	b.running.Wait()
}

// benchOn runs a program's load generator for a few seconds. Every write must be answered, rightly and in time.
func (n revived) benchOn(binary string) {
	var complaints bytes.Buffer
	var result load.Result
	command := n.command(binary, "bench --dir net --rate 500 --duration 4s --warmup 0 --connections 6 --live 100 --json")
	command.Stderr = &complaints
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil || result.Saved == 0 || result.Unknown > 0 || result.Wrong > 0 || result.Max > float64(slowest.Milliseconds()) {
		n.t.Errorf("the load generator gives %v\n%s%s", err, output, &complaints)
		time.Sleep(time.Second)
	}
	n.t.Logf("the old load generator has saved %d writes, the slowest in %.0f ms", result.Saved, result.Max)
}

// writeAndRead saves a record in time, and reads it back. It returns the receipt, unless it has failed the test.
func (n revived) writeAndRead(c *client.Client, key string) []*receipt.Receipt {
	defer time.Sleep(20 * time.Millisecond)
	began := time.Now()
	saved, err := c.Write(n.ctx, trade.AppendRecord(key, "during-"+key, []byte(key), false))
	if took := time.Since(began); err != nil || took > slowest {
		n.t.Errorf("writing %s gives %v, after %v", key, err, took)
		return nil
	}
	if record, err := c.Record(n.ctx, client.Read{}, key); err != nil || string(record.Value) != key {
		n.t.Errorf("reading %s gives %+v, %v", key, record, err)
	}
	return []*receipt.Receipt{saved.Receipt()}
}

// tradeOn takes a bill through its life with a program's commands, and reads it in each way.
func (n revived) tradeOn(binary, number string) {
	n.t.Helper()
	for line := range strings.Lines(strings.NewReplacer("$N", number, "$M", "net/members").Replace(`
		bill issue --number $N --file net/genesis.json --holder bank1 --endorsee bank1 --as $M/shipper1 --receipt receipts/$N.json
		bill list --as $M/bank1
		bill surrender shipper1/$N --as $M/bank1
		bill accept shipper1/$N --as $M/shipper1
		bill show shipper1/$N --as $M/bank1
		bill history shipper1/$N --as $M/shipper1
		feed --as $M/bank1
		feed --all --as $M/insurer1
		roster --as $M/insurer1
		status --as $M/insurer1`)[1:]) {
		n.runOn(binary, line)
	}
}

// A node whose counter is lost, or that has never run, has as much to lose by the fence as any other.
func TestUntilItsReleaseIsAcceptedANodeChangesNothing(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	old := earlier(t, "0.5.0")
	n := revive(t, stored050, next)
	n.startAll(old)
	n.run("export --as net/auditors/auditor1 --out export")
	n.checkWaitsForTheVote("n1", old)
	for _, lost := range []string{n.counter("n1"), n.DataDir("n1")} {
		check(t, errors.Join(n.Stop("n1"), os.RemoveAll(lost)))
		n.checkWaitsForTheVote("n1", old)
	}

	check(t, n.Stop("n1"))
	before := n.stored("n1")
	if output, err := n.command(n.binary, "node fill net/nodes/n1 --from export").CombinedOutput(); err == nil || !strings.Contains(string(output), "not accepted") {
		t.Errorf("a fill gives %v: %s", err, output)
	}
	n.checkUntouched("n1", before)

	// The node goes on by itself after the vote, even if it can call nobody.
	nowhere := must(n.FreeAddress())
	check(t, nodedir.EditSettings(n.NodeDir("n1"), func(s *nodedir.Settings) { s.Dial, s.Seeds = map[string]string{"n2": nowhere, "n3": nowhere}, nil }))
	if n.restart("n1", n.binary) != waits {
		t.Fatal("the node does not wait for the vote")
	}
	n.accept(old)
	check(t, n.AwaitConfirmed(n.ctx, n.Nodes()...))
}

// counter returns the path of a node's platform counter.
func (n revived) counter(node string) string {
	return filepath.Join(n.dir, "net", "platform", fmt.Sprintf("%s.%v.counter", node, n.Genesis.ID()))
}
