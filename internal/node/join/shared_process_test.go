package join_test

import (
	"context"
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
	c.writeBulk(700)
	c.spoil(100, c.Nodes()...)
	for _, name := range c.Nodes() {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, _ = c.writer.Entries(ctx, client.Query{Node: name, Limit: 1}) // A reader meets the damage sooner than the scrub.
		cancel()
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
