package join_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/trade"
)

// writeBulk makes the history long in bytes, and leaves the state small.
func (c *cluster) writeBulk(count int) {
	c.t.Helper()
	c.writeLarge(count)
	c.write(600)
	c.write(1)
}

// writeLarge saves so many more versions of one record, each of the largest size.
func (c *cluster) writeLarge(count int) {
	c.t.Helper()
	noise := rand.NewChaCha8([32]byte{}) // which no pack compresses
	for range count {
		value := make([]byte, trade.MaxValueSize)
		_, _ = noise.Read(value)
		c.writes = append(c.writes, trade.PutRecord("bulk", c.largeWrites, value, false))
		c.largeWrites++
		saved, err := c.writer.Write(c.context(), c.writes[len(c.writes)-1])
		c.must(err)
		c.saved = append(c.saved, saved.Position)
	}
}

// keepWriting saves writes until the result is called.
func (c *cluster) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writing sync.WaitGroup
	writer := localnettest.Client(c.t, c.Network, "bank2")
	writing.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			if _, err := writer.Write(ctx, trade.AppendRecord("load", fmt.Sprint(i), nil, false)); err != nil && ctx.Err() == nil {
				c.t.Errorf("a write under load failed: %v", err)
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	c.t.Cleanup(writing.Wait)
	return func() { cancel(); writing.Wait() }
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for ctx := c.context(); !done(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			c.t.Fatalf("still waiting for %s", what)
		}
	}
}

// get asks a node's HTTP address. The status is 0 if that does not answer.
func (c *cluster) get(name, path string) (status int, body string) {
	home, err := nodedir.Load(c.NodeDir(name))
	c.must(err)
	response, err := http.Get("http://" + home.Settings.Metrics + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (c *cluster) awaitReady(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.eventually(name+" to be ready", func() bool {
			status, _ := c.get(name, "/readyz")
			return status == http.StatusOK
		})
	}
}

func (c *cluster) awaitStatus(done func(*client.Status) bool) *client.Status {
	c.t.Helper()
	status, err := c.Await(c.context(), done)
	if err != nil {
		c.t.Fatalf("%v: %+v", err, status)
	}
	return status
}

func (c *cluster) awaitSafe(names ...string) {
	c.t.Helper()
	c.awaitStatus(func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return slices.Contains(names, n.Name) && !n.SafeToStop })
	})
}

// replace votes new nodes in and old ones out, and returns once that has taken effect.
func (c *cluster) replace(add []string, retire ...string) {
	c.t.Helper()
	change := governance.NodeChange{Retire: retire}
	for i, name := range add {
		admission, err := c.AddNode(name, fmt.Sprint("shipper", i+1), "")
		c.must(err)
		c.must(c.Start(name))
		change.Add = append(change.Add, admission)
	}
	c.must(c.Advertise())
	c.pass(governance.Action{Nodes: change})
}

func (c *cluster) pass(action governance.Action) {
	c.t.Helper()
	id, err := c.Pass(c.context(), action)
	c.must(err)
	c.must(c.AwaitApplied(c.context(), id))
}

// spoil changes one byte of each node's history, in place.
func (c *cluster) spoil(offset int64, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.must(packtest.Spoil(c.DataDir(name), offset))
	}
}

// The links are long, so a new disk has its state and a vote well before it has its history.
func TestReplacingEveryDiskAsSoonAsAllAreReadyKeepsTheHistory(t *testing.T) {
	c := startCluster(t, 3)
	c.writeBulk(600)
	c.stopStored(c.Nodes()...)
	links := proxy.New(1)
	t.Cleanup(links.Close)
	for _, from := range c.Nodes() {
		links.Place(from, c.Address(from))
		dial := map[string]string{}
		for _, to := range c.Nodes() {
			address, err := links.Link(from, to)
			c.must(err)
			dial[to] = address
			links.Impose(from, to, proxy.Condition{Delay: 30 * time.Millisecond})
		}
		c.must(nodedir.EditSettings(c.NodeDir(from), func(s *nodedir.Settings) { s.Dial = dial }))
	}
	c.must(c.Up(c.context()))
	stop := c.keepWriting()
	for _, name := range c.Nodes() {
		c.wipe(name)
		c.must(c.Start(name))
		c.awaitReady(name)
		if status, err := c.writer.NodeStatus(c.context(), name); err != nil || status.Up && !status.Whole {
			t.Fatalf("%s is ready, and says %+v (%v)", name, status, err)
		}
		c.awaitReady(c.Nodes()...)
	}
	stop()
	c.write(1)
	c.checkAllHold()
}

// The damage lies where the scrub comes only after many seconds, so nobody knows of it at the vote.
func TestRetiredNodesAreSafeOnlyOnceTheNewSetHasReadItsHistoryBack(t *testing.T) {
	c := startCluster(t, 5)
	c.writeBulk(600)
	c.stopStored("n1", "n2")
	c.spoil(36<<20, "n1", "n2")
	c.must(c.Up(c.context()))
	stop := c.keepWriting()
	c.replace([]string{"n6"}, "n3", "n4", "n5")
	c.awaitSafe("n3", "n4", "n5")
	stop()
	c.write(1)
	// The new set must now outlast the loss of any one of its nodes.
	c.wipe("n3", "n4", "n5", "n6")
	c.checkHolds("n1")
	c.checkHolds("n2")
}

func TestARetiredNodeThatIsStartedAgainServesWhatItHolds(t *testing.T) {
	c := startCluster(t, 4)
	c.write(3000)
	c.replace(nil, "n4")
	c.awaitSafe("n4")
	c.stopStored("n1", "n2", "n3")
	c.must(c.Stop("n4"))
	c.spoil(100, "n1", "n2", "n3")
	c.must(c.Up(c.context()))
	c.awaitStatus(func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Whole })
	})
	c.must(c.Start("n4"))
	c.awaitSafe("n4")
	c.wipe("n4")
	c.write(1)
	for _, name := range []string{"n1", "n2", "n3"} {
		c.checkHolds(name)
	}
}

func TestARetiredNodeThatCannotReplayIsCalledSafe(t *testing.T) {
	c := startCluster(t, 4)
	c.write(3000)
	c.replace(nil, "n4")
	c.awaitSafe("n4")
	c.stopStored("n4")
	c.spoil(100, "n4")
	c.must(os.RemoveAll(filepath.Join(c.DataDir("n4"), "state")))
	c.must(c.Start("n4"))
	c.awaitSafe("n4")
}

func TestAMendingVoterFindsTheNodesThatReplacedThoseItKnew(t *testing.T) {
	for _, teacher := range []string{"seeds", "peers"} {
		t.Run(teacher, func(t *testing.T) {
			c := startCluster(t, 3)
			c.write(3000)
			c.write(1)
			c.checkAllHold()
			c.stopStored("n3")
			c.replace([]string{"n4", "n5"}, "n1", "n2")
			c.awaitSafe("n1", "n2")
			c.must(c.Down())
			c.spoil(100, "n3")
			c.must(os.RemoveAll(filepath.Join(c.DataDir("n3"), "state")))
			var seeds []string
			if teacher == "seeds" {
				seeds = []string{c.Address("n4")}
				for _, name := range []string{"n4", "n5"} { // They look for n3 where no node is.
					c.must(nodedir.EditSettings(c.NodeDir(name), func(s *nodedir.Settings) {
						s.Dial, s.Seeds = map[string]string{"n3": c.Address("n1")}, nil
					}))
				}
			}
			c.must(nodedir.EditSettings(c.NodeDir("n3"), func(s *nodedir.Settings) { s.Seeds = seeds }))
			c.must(c.Start("n3", "n4", "n5"))
			c.write(1)
			c.checkHolds("n3")
		})
	}
}

func TestARemovedFileIsOneHoleAndComesBackAtOnce(t *testing.T) {
	c := stoppedCluster(t)
	c.must(c.Up(c.context()))
	c.checkAllHold() // That opens the file.
	for times, restart := range []bool{false, true} {
		if restart {
			c.must(c.Stop("n1"))
		}
		c.must(errors.Join(os.Remove(packtest.Records(c.DataDir("n1"))[0].Path), c.Up(c.context())))
		c.awaitLog("n1", "the history is whole", times+1)
		if reach := packtest.PackedUntil(c.DataDir("n1"), 0); reach < 2950 {
			t.Fatalf("n1 calls its history whole, and its packs end at %d", reach)
		}
		c.checkHolds("n1")
	}
}
