package peer

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Register holds the newest directory that has been proved to this node, by its own ledger or by a
// peer. It can be far ahead of the ledger, which is how a node that lags, or has lost its disk, still
// knows who may feed it. It is safe for concurrent use.
type Register struct {
	id        entry.ID
	path      string
	installed *receipt.Trust
	unproved  *governance.Directory // of the genesis or the recovery order

	learning sync.Mutex
	trust    atomic.Pointer[receipt.Trust] // it is ahead of known while pages arrive
	known    atomic.Pointer[listing]

	saving sync.Mutex
	saved  merkle.Hash // of the directory that a start would find
}

type listing struct {
	directory *governance.Directory
	hash      merkle.Hash              // of directory, which does not keep it
	proof     *protocol.DirectoryReply // nil for the genesis
	short     bool                     // the proof fits in a greeting
	replaced  chan struct{}
	// accepted has the releases that the node's own ledger accepts, as long as the directory is that of a recovery order.
	accepted []governance.Code
}

func newListing(directory *governance.Directory, proof *protocol.DirectoryReply) *listing {
	short := len(protocol.JSON(proof)) <= longestShortProof
	return &listing{directory: directory, hash: directory.Hash(), proof: proof, short: short, replaced: make(chan struct{})}
}

// OpenRegister starts from the proof in the file at path or, if that holds no valid one, from the genesis.
// A recovery order that is installed beside that file outranks all that came before it.
func OpenRegister(genesis *governance.Genesis, path string, log *slog.Logger) (*Register, error) {
	trust, err := installed.Trust(filepath.Dir(path), genesis)
	if err != nil {
		return nil, err
	}
	r := &Register{id: genesis.ID(), path: path, installed: trust, unproved: installed.Directory(trust, genesis)}
	r.trust.Store(trust)
	r.known.Store(newListing(r.unproved, nil))
	if text, err := os.ReadFile(path); err == nil {
		proof, err := protocol.ParseJSON[protocol.DirectoryReply](text)
		if err == nil {
			err = r.Learn(proof)
		}
		if err != nil {
			log.Warn("ignoring the saved directory", "file", path, "reason", err)
		}
	}
	r.saved = r.known.Load().hash
	return r, nil
}

// Installed returns what the node believes without a proof: its genesis, and any recovery order.
func (r *Register) Installed() *receipt.Trust { return r.installed }

// Directory returns the admitted nodes.
func (r *Register) Directory() *governance.Directory { return r.known.Load().directory }

// Proof returns the proof of that directory, or nil if it is that of the genesis or of a recovery order.
func (r *Register) Proof() *protocol.DirectoryReply { return r.known.Load().proof }

// Replaced returns a channel that is closed when a newer directory is learned.
func (r *Register) Replaced() <-chan struct{} { return r.known.Load().replaced }

// Retired tells whether a node's retirement is committed.
func (r *Register) Retired(name string) bool {
	node, ok := r.Directory().Node(name)
	return ok && node.Role == governance.Retired
}

func (r *Register) knowledge(of *listing) knowledge {
	k := knowledge{Directory: of.hash, Links: len(r.trust.Load().Lineage().Links)}
	if of.proof != nil {
		k.Position = of.proof.Root.Position
	}
	return k
}

// Save returns nil once the directory is on disk, with its proof. Only the owner calls it, since a node whose disk
// is full or hangs must still learn of its peers.
func (r *Register) Save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	if known := r.known.Load(); known.proof != nil && known.hash != r.saved {
		if err := files.Replace(r.path, protocol.JSON(known.proof), 0o644); err != nil {
			return fmt.Errorf("the directory could not be saved: %w", err)
		}
		r.saved = known.hash
	}
	return nil
}

// learnPage takes the page that follows so many links, and returns how many the next follows. The links are
// kept at once, so a connection that breaks need not bring them again.
func (r *Register) learnPage(page *protocol.DirectoryReply, held int) (int, error) {
	r.learning.Lock()
	trust, err := r.trust.Load().Extend(page.Links)
	if err == nil {
		r.trust.Store(trust)
		held, err = page.HeldAfter(held)
	}
	r.learning.Unlock()
	if err != nil || page.More {
		return held, err
	}
	return held, r.Learn(page)
}

// Learn checks a proof that is newer than the one held, and holds it instead. It ignores an older one.
func (r *Register) Learn(proof *protocol.DirectoryReply) error {
	r.learning.Lock()
	defer r.learning.Unlock()
	old := r.known.Load()
	if proof.Root.Position < installed.Position(r.installed) || old.proof != nil && proof.Root.Position <= old.proof.Root.Position {
		return nil
	}
	trust, err := r.trust.Load().Extend(proof.Links)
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
	// What it passes on must be whole, whatever it was given.
	proof = &protocol.DirectoryReply{Links: trust.Lineage().Links, Directory: proof.Directory, Root: root}
	r.trust.Store(trust)
	r.known.Store(newListing(directory, proof))
	close(old.replaced)
	return nil
}
