package join

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// The only other holder of the signed entries is gone, and the one peer that is left began from a snapshot.
func TestASnapshotCostsNoEntryThatTheNodeHadSigned(t *testing.T) {
	gone, signed := newSource(t, 1)
	peer := newHost(t, vfs.NewMem(), gone.people, newNetwork(t, gone, map[string]quirks{"gone": {}}))
	peer.join(gone, signed)
	peer.commit(50, 10, false)
	snapshot := peer.commit(5, 10, true)
	peer.takeStock()

	signer := newHost(t, vfs.NewMem(), gone.people, newNetwork(t, peer, map[string]quirks{"peer": {}}))
	for position := range signed {
		data, err := gone.Ledger.Entry(position)
		must(t, err)
		signer.Ledger.Append([][]byte{data}, []merkle.Hash{merkle.LeafHash(data)})
	}
	must(t, signer.Ledger.Write(signer.Ledger.Cut(platform.Stamp{Start: 1, Sync: 1})))
	signer.join(peer, snapshot)

	signer.keep()
	eventually(t, "the history, with no unnamed pack left", func() bool {
		must(t, signer.Ledger.Inspect())
		names, err := signer.folder.FS.List(signer.folder.LedgerDir() + "/archive")
		must(t, err)
		return signer.Ledger.Whole() && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".draft") })
	})
	for position := range signed {
		ours, err := signer.Ledger.Entry(position)
		if theirs, _ := gone.Ledger.Entry(position); err != nil || !bytes.Equal(ours, theirs) {
			t.Fatalf("entry %d is not the one that was signed (%v)", position, err)
		}
	}
}
