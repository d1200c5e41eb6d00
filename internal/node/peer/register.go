package peer

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// Register holds the newest directory that has been proved to this node, by its own ledger or by a
// peer. It can be far ahead of the ledger, which is how a node that lags, or has lost its disk, still
// knows who may feed it. It is safe for concurrent use.
type Register struct {
	id   entry.ID
	path string
	log  *slog.Logger

	learning sync.Mutex
	trust    *receipt.Trust
	known    atomic.Pointer[listing]
}

type listing struct {
	directory *governance.Directory
	proof     *protocol.DirectoryReply // nil for the genesis
	replaced  chan struct{}
}

// OpenRegister starts from the proof in the file at path or, if that holds no valid one, from the genesis.
func OpenRegister(genesis *governance.Genesis, path string, log *slog.Logger) (*Register, error) {
	trust, err := receipt.NewTrust(genesis.ID(), receipt.Lineage{Genesis: genesis.Hash(), First: genesis.FirstSet()})
	if err != nil {
		return nil, err
	}
	r := &Register{id: genesis.ID(), path: path, log: log, trust: trust}
	r.known.Store(&listing{directory: genesis.Roster().Directory(), replaced: make(chan struct{})})
	if text, err := os.ReadFile(path); err == nil {
		proof, err := protocol.ParseJSON[protocol.DirectoryReply](text)
		if err == nil {
			err = r.Learn(proof)
		}
		if err != nil {
			log.Warn("ignoring the saved directory", "file", path, "reason", err)
		}
	}
	return r, nil
}

// Directory returns the admitted nodes.
func (r *Register) Directory() *governance.Directory { return r.known.Load().directory }

// Proof returns the proof of that directory, or nil if it is the genesis's.
func (r *Register) Proof() *protocol.DirectoryReply { return r.known.Load().proof }

// Replaced returns a channel that is closed when a newer directory is learned.
func (r *Register) Replaced() <-chan struct{} { return r.known.Load().replaced }

// Retired tells whether a node's retirement is committed.
func (r *Register) Retired(name string) bool {
	node, ok := r.Directory().Node(name)
	return ok && node.Role == governance.Retired
}

// Learn checks a proof that is newer than the one held, and keeps it. It ignores an older one.
func (r *Register) Learn(proof *protocol.DirectoryReply) error {
	r.learning.Lock()
	defer r.learning.Unlock()
	old := r.known.Load()
	if old.proof != nil && proof.Root.Position <= old.proof.Root.Position {
		return nil
	}
	trust, err := r.trust.Extend(proof.Links)
	if err != nil {
		return err
	}
	root := proof.Root
	_, err = trust.Verify(&receipt.Receipt{
		Position: root.Position, Entry: root.Entry, Path: root.Path, Certificate: root.Certificate, Lineage: trust.Lineage(),
	})
	if err != nil {
		return err
	}
	directory, err := proof.Listed()
	if err != nil {
		return err
	}
	r.trust = trust
	r.known.Store(&listing{directory: directory, proof: proof, replaced: make(chan struct{})})
	close(old.replaced)
	if directory.Hash() != old.directory.Hash() {
		// Without the file the node still runs, and learns the same again from its ledger or a peer.
		if err := files.Replace(r.path, protocol.JSON(proof), 0o644); err != nil {
			r.log.Warn("the directory could not be saved", "reason", err)
		}
	}
	return nil
}
