package join_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/receipt"
)

// run runs a command, which must end with a status and print a text.
func (c *cluster) run(status int, text string, args ...string) {
	c.t.Helper()
	command := exec.CommandContext(c.context(), localnettest.Binary(c.t), args...)
	output, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != status || !strings.Contains(string(output), text) {
		c.t.Fatalf("%v ends with %d, not with %d and %q:\n%s", args, got, status, text, output)
	}
}

func (c *cluster) export() (dir string) {
	c.t.Helper()
	dir = filepath.Join(c.t.TempDir(), "export")
	c.run(0, "", "export", "--as", c.Profile("auditor1"), "--out", dir)
	return dir
}

// awaitLoss returns what no node holds, once every node knows that it lacks something.
func (c *cluster) awaitLoss() []governance.Span {
	c.t.Helper()
	return c.awaitStatus(func(status *client.Status) bool {
		return len(status.History.Lost) > 0 && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Whole || !n.Confirmed })
	}).History.Lost
}

func TestARangeThatEveryNodeHasLostComesBackFromAnExport(t *testing.T) {
	for _, way := range []string{"command", "link", "link, with no state"} {
		t.Run(way, func(t *testing.T) {
			c := startCluster(t, 3)
			c.write(3000)
			early := c.export()
			c.write(3000)
			c.write(1)
			c.checkAllHold()
			export := c.export()
			c.stopStored(c.Nodes()...)
			for _, name := range c.Nodes() {
				c.must(os.RemoveAll(filepath.Join(c.DataDir(name), "ledger", "archive")))
			}
			c.must(c.Up(c.context()))
			c.write(1)
			c.awaitLoss()
			c.run(0, "", "anchor", "--as", c.Profile("auditor1"), "--out", filepath.Join(t.TempDir(), "anchor.json"))
			c.run(0, "No node in reach holds entries 0 to ", "status", "--as", c.Profile("bank1"))
			_, metrics := c.get("n2", "/metrics")
			if status, body := c.get("n2", "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, "lacks entries 0 to") ||
				!strings.Contains(metrics, "\ntidewater_history_copies 0\n") {
				t.Fatalf("/readyz says %d, %s, and the metrics are\n%s", status, body, metrics)
			}

			fill := []string{"node", "fill", c.NodeDir("n1"), "--from"}
			switch way {
			case "command":
				c.run(3, "stop it first", append(fill, export)...)
				c.must(c.Stop("n1"))
				c.run(2, "holds no finished export", append(fill, t.TempDir())...)
				c.run(3, "the export ends too early", append(fill, early)...)
				c.run(0, "no known hole", append(fill, export)...)
			case "link, with no state":
				c.must(c.Down())
				for _, name := range c.Nodes() {
					c.must(os.RemoveAll(filepath.Join(c.DataDir(name), "state")))
				}
				fallthrough
			case "link":
				c.must(os.Symlink(export, filepath.Join(c.NodeDir("n1"), "export")))
			}
			c.must(c.Up(c.context()))
			c.awaitReady(c.Nodes()...)
			c.write(1)
			c.checkAllHold()
			c.run(0, "Every entry is held by at least 3 of the 3 voters.", "status", "--as", c.Profile("bank1"))
			c.run(0, "", "audit", c.export(), "--genesis", c.GenesisPath())
		})
	}
}

// checkFeedsBeside reads the entries on both sides of a loss, whose requests it will have cut.
func (c *cluster) checkFeedsBeside(lost []governance.Span) {
	c.t.Helper()
	before, after := lost[0].First-1, lost[len(lost)-1].End
	for _, member := range []string{"", "bank1"} {
		span, err := c.writer.Entries(c.context(), client.Query{From: before, Member: member})
		if err != nil || span.Next != before+1 {
			c.t.Fatalf("the feed of %q from just before the loss gives %+v, %v", member, span, err)
		}
		span, err = c.writer.Entries(c.context(), client.Query{From: after, Member: member})
		if err != nil || len(span.Entries) == 0 {
			c.t.Fatalf("the feed of %q from just after the loss gives %+v, %v", member, span, err)
		}
		want := client.UnknownKey
		for _, e := range span.Entries {
			if entry.KindOf(e.Bytes) != entry.KindWrite {
				continue
			}
			if header, _, _ := entry.ParseHeader(e.Bytes); header.Sealed {
				want = header.Seal.Key
			}
			if e.Key != want {
				c.t.Fatalf("the write at %d has key %d, not %d", e.Position, e.Key, want)
			}
		}
	}
	feed := []string{"feed", "--as", c.Profile("bank1"), "--timeout", "3s", "--from"}
	c.run(3, fmt.Sprint("go on from position ", lost[0].End), append(feed, "0")...)
	// Only this key was written after all others had their receipts. The requests before it may be saved in any order.
	c.run(0, "key3000", "feed", "--as", c.Profile("bank1"), "--from", fmt.Sprint(after))
}

// These nodes have the usual limits, so they take a snapshot only because the log cannot serve.
func TestAnAcceptedLossBlocksNothing(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	c := &cluster{Network: network, t: t, writer: localnettest.Client(t, network, "bank1")}
	c.write(3000)
	c.write(1)
	c.checkAllHold()
	export := c.export()
	c.stopStored(c.Nodes()...)
	var offsets []int64
	size := int64(len(packtest.Joined(c.DataDir("n1"))))
	for offset := size / 2; offset < size*5/8; offset += 200 { // The records of the three may lie a little apart.
		offsets = append(offsets, offset)
	}
	for _, name := range c.Nodes() {
		c.must(packtest.Spoil(c.DataDir(name), offsets...))
	}
	c.must(c.Up(c.context()))
	var lost []governance.Span
	c.eventually("every node to lack only what is lost", func() bool {
		lost = c.awaitLoss()
		return !slices.ContainsFunc(c.awaitStatus(func(*client.Status) bool { return true }).Nodes, func(n client.NodeStatus) bool {
			return !slices.Equal(n.Holes, lost)
		}) && lost[0].End-lost[0].First > 300
	})
	c.pass(governance.Action{Lost: lost})
	c.awaitReady(c.Nodes()...)
	c.checkFeedsBeside(lost)

	// One node gets a new disk, one loses its state, and one is replaced. Then no first copy is left.
	c.wipe("n1")
	c.must(c.Start("n1"))
	c.awaitReady(c.Nodes()...)
	c.must(c.Stop("n2"))
	c.must(errors.Join(os.RemoveAll(filepath.Join(c.DataDir("n2"), "state")), c.Start("n2")))
	c.awaitReady(c.Nodes()...)
	c.replace([]string{"n4"}, "n3")
	c.awaitSafe("n3")
	c.wipe("n3", "n2")
	c.awaitReady("n1", "n4")
	c.write(1)

	c.run(0, "whose loss the members have accepted", "status", "--as", c.Profile("bank1"))
	c.run(0, "holds", "export", "--as", c.Profile("auditor1"), "--out", export)
	c.run(0, "accepted the loss of "+lost[0].String(), "audit", export, "--genesis", c.GenesisPath())
	fresh := t.TempDir()
	for range 2 {
		c.write(1)
		c.run(0, "It lacks entries "+copies.Describe(lost), "export", "--as", c.Profile("auditor1"), "--out", fresh)
	}
	audit := []string{"audit", fresh, "--genesis", c.GenesisPath()}
	c.run(3, "Not checked from position", audit...)
	for _, span := range lost {
		audit = append(audit, "--lost", fmt.Sprint(span.First, "-", span.End-1))
	}
	c.run(0, "The export lacks "+lost[0].String(), audit...)
	for _, name := range []string{"n1", "n4"} {
		reader, err := client.Open(c.Profile("bank1"), client.Options{Node: name, Ephemeral: true})
		c.must(err)
		defer reader.Close()
		for _, position := range []uint64{0, lost[0].First - 1, lost[len(lost)-1].End} {
			r, err := reader.Receipt(c.context(), position)
			c.must(err)
			_, err = receipt.Verify(r, c.Genesis.ID())
			c.must(err)
		}
	}
}
