package compatibility

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
)

// testdata/networks/damaged.sh says what is wrong with this network. Most of its history is in one node's remnants alone.
func TestADamagedHistoryOf030IsMadeWhole(t *testing.T) {
	t.Parallel()
	const lost = 32
	n := revive(t, "testdata/networks/0.3.0-damaged.tar.gz", "0.4.0")
	n.startAll(n.binary)
	must(n.Await(n.ctx, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(node client.NodeStatus) bool {
			return !node.Confirmed || !node.Whole || len(node.Accepted) != 1 || node.Accepted[0].End != lost
		})
	}))

	export, auditor := must(audit.Open(filepath.Join(n.dir, "export"), n.Genesis.ID())), localnettest.Client(t, n.Network, "auditor1")
	for _, node := range n.Nodes() {
		for next := uint64(lost); next < export.Anchor.Certificate.Size; {
			span := must(auditor.Entries(n.ctx, client.Query{From: next, Node: node, NoKeys: true}))
			last := span.Entries[len(span.Entries)-1]
			if next += uint64(len(span.Entries)); last.Position != next-1 {
				t.Fatalf("%s skips entries before %d", node, last.Position)
			}
			if next <= export.Anchor.Certificate.Size && !bytes.Equal(last.Bytes, must(export.Receipt(last.Position)).Entry) {
				t.Fatalf("%s has another entry at %d than the export", node, last.Position)
			}
		}
	}
	n.run("record put added key --as spare")
	n.run("record put rotated key --as net/members/bank3")
	n.run("export --as net/auditors/auditor1 --out export")
	n.run("verify receipts --genesis net/genesis.json --anchor anchor.json --ledger export")
}
