package join_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// These tests harm every node at once, on a ledger that cannot be replayed from its start.

// checkRecords reads the first and the last record, after one more has been saved.
func (c *cluster) checkRecords() {
	c.t.Helper()
	c.awaitReady(c.Nodes()...)
	c.write(1)
	for _, name := range c.Nodes() {
		if record, err := c.writer.Record(c.context(), client.Read{Node: name}, "key0"); err != nil || string(record.Value) != "value0" {
			c.t.Fatalf("%s reads %v (%v)", name, record, err)
		}
	}
}

// loseFirstEntries has every running node lose the first bundle, which holds key0, and the members accept that.
// One record is written again and again, so the entries leave the log and the window long before the store is due.
func loseFirstEntries(t *testing.T) *cluster {
	c := startCluster(t, 3)
	c.write(1)
	c.write(100)
	base := func(name string) string {
		content, err := os.ReadFile(filepath.Join(c.DataDir(name), "ledger", "2.base"))
		c.must(err)
		return string(content)
	}
	// A node that still has the first bundle in its window would mend the others. It drops that bundle when it opens another,
	// if it has saved a base past it. A base shows in its file before it is saved, so only the next one proves that.
	for range 2 {
		old := map[string]string{}
		for _, name := range c.Nodes() {
			old[name] = base(name)
		}
		c.writeLarge(350)
		c.eventually("a new base on every node", func() bool {
			return !slices.ContainsFunc(c.Nodes(), func(name string) bool { return base(name) == old[name] })
		})
	}
	c.write(600)
	c.write(1)
	for _, name := range c.Nodes() {
		_, err := c.writer.Get(c.context(), client.Read{Node: name})
		c.must(err)
	}
	c.must(c.Pause(c.Nodes()...)) // Otherwise the scrub of one node can find its damage, and mend it from a node that has none yet.
	c.spoil(100, c.Nodes()...)
	c.must(c.Resume(c.Nodes()...))
	for _, name := range c.Nodes() {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err := c.writer.Entries(ctx, client.Query{Node: name, Limit: 1}) // A reader meets the damage sooner than the scrub.
		if cancel(); err == nil {
			t.Fatalf("%s gives the first entry, so some node still had it in memory", name)
		}
	}
	c.pass(governance.Action{Lost: c.awaitLoss()})
	c.awaitReady(c.Nodes()...)
	return c
}

func TestAKillAfterAnAcceptedLossCostsNoRow(t *testing.T) {
	c := loseFirstEntries(t)
	c.must(c.Kill(c.Nodes()...))
	c.must(c.Start(c.Nodes()...))
	c.checkRecords()
}

// flipInState flips a byte in a stopped node's largest file of a kind, so far into it.
func (c *cluster) flipInState(name, pattern string, share float64) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.DataDir(name), "state/store", pattern))
	c.must(err)
	var path string
	var content []byte
	for _, other := range paths {
		b, err := os.ReadFile(other)
		if c.must(err); len(b) > len(content) {
			path, content = other, b
		}
	}
	content[int(share*float64(len(content)))] ^= 0xff
	c.must(os.WriteFile(path, content, 0o600))
}

func (c *cluster) awaitNothingAside() {
	c.t.Helper()
	c.eventually("the old states to go", func() bool {
		left, _ := filepath.Glob(filepath.Join(c.DataDir("*"), "aside"))
		return len(left) == 0
	})
}

func TestOneSoundStateRestoresTheOthersWithNoCommit(t *testing.T) {
	c := loseFirstEntries(t)
	c.must(c.Kill("n2", "n3"))
	c.flipInState("n2", "manifest", 0.1)
	c.flipInState("n3", "manifest", 0.5)
	c.must(c.Start("n2"))
	c.write(1) // n3 is still down.
	c.must(c.Start("n3"))
	c.checkRecords()
	c.awaitNothingAside()
}

func TestStatesDamagedInDifferentPagesMendEachOther(t *testing.T) {
	c := loseFirstEntries(t)
	c.write(20_000)
	c.stopStored("n1")
	c.write(50) // The states differ in size.
	c.stopStored(c.Nodes()...)
	for i, name := range c.Nodes() {
		c.flipInState(name, "*.table", []float64{0.45, 0.1, 0.8}[i])
		c.must(os.WriteFile(filepath.Join(c.DataDir(name), "state/damaged"), nil, 0o600)) // as the scrub would
	}
	c.must(c.Start(c.Nodes()...))
	for _, name := range c.Nodes() {
		c.awaitLog(name, "the state is set aside", 1)
	}
	c.must(c.Kill(c.Nodes()...))
	c.must(c.Start(c.Nodes()...))
	c.checkRecords()
	c.awaitNothingAside()
}

// The one voter that could make a majority lacks entries that the other cannot give.
func TestALaggingVoterAndOneWithAHoleMakeAMajority(t *testing.T) {
	c := startCluster(t, 3)
	c.write(1)
	c.must(c.Stop("n3"))
	c.write(3000)
	c.write(1)
	c.checkHolds("n1")
	c.stopStored("n1", "n2")
	c.spoil(20_000, "n1")
	c.must(c.Start("n1", "n3"))
	c.write(1)
	c.must(c.Start("n2"))
	c.checkAllHold()
}
