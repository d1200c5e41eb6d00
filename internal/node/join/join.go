package join

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/offload"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/receipt"
)

// Peers is the other nodes.
type Peers interface {
	// Sources returns the nodes that seem to be up. The leader, which has least to spare, is named
	// apart, and is empty if it is unknown or this node.
	Sources() (followers []string, leader string)
	// Listed returns every node that was ever admitted.
	Listed() []governance.Peer
	// Dial opens an authenticated bulk connection.
	Dial(ctx context.Context, name string) (net.Conn, error)
}

// Node is one node's part in transfers. Its methods are safe for concurrent use, and the stores must
// stay open until they have all returned.
type Node struct {
	Name   string
	Ledger *ledger.Ledger
	State  *state.Machine
	// OldState is what can be read of a state that has been set aside. It may be nil.
	OldState *state.Salvage
	// Folder is where the stores are. It may be zero.
	Folder datadir.Config
	// Lineage returns the node's newest certificate, which may be nil, and the lineage up to the sets
	// that it names.
	Lineage func() (receipt.Lineage, *entry.Certificate, error)
	// Installed is the trust that the node has by its recovery order. It may be nil.
	Installed *receipt.Trust
	// AskSnapshot asks the leader for a snapshot point. It is nil at a node that cannot.
	AskSnapshot func()
	// Following tells whether the node is confirmed. It is nil at a node that does not follow the ledger.
	Following func() bool
	// OpenExport returns the export that the operator has put within reach, or nil if there is none. It may itself be nil.
	OpenExport func() (Export, error)
	Peers      Peers
	Log        *slog.Logger
	// Bucket is nil unless UseBucket has been called.
	Bucket *offload.Keeper

	bucket     bucketSettings
	pacer      pacer
	cores      spareCores
	distances  distances
	serving    atomic.Int32
	snapshot   meter
	history    meter
	lacking    atomic.Pointer[[]copies.Span] // as takeStock last found it
	readBack   readBack
	checkable  checkable
	census     atomic.Pointer[census]
	shelved    atomic.Uint64                 // the size of the last snapshot that counted; 0 once that is gone or damaged
	shelvedFor atomic.Pointer[[]copies.Span] // the accepted losses for which that snapshot has its proof
	noState    atomic.Pointer[error]         // why the last search for a snapshot failed
	unshelved  atomic.Pointer[error]         // why the node has no snapshot that counts, once it has failed to store one
}

// trust returns what the node itself knows of the node sets.
func (n *Node) trust() (*receipt.Trust, error) {
	lineage, _, err := n.Lineage()
	switch {
	case err != nil:
		return nil, err
	case n.Installed.Order() == nil:
		return receipt.NewTrust(lineage.ID(), lineage)
	case len(lineage.Links) <= len(n.Installed.Lineage().Links): // It may end in a transition that the order overtook.
		return n.Installed, nil
	}
	return n.Installed.Merge(lineage)
}

// retryPause is the wait after a pass over the sources that brought nothing.
const retryPause = 100 * time.Millisecond
