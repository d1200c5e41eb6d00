package ledger

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/merkle"
)

// Peek reads the archive of a ledger that another process has open. It writes nothing, and sees only entries that
// are committed and synced. What has not reached the archive yet is ErrMissing.
type Peek struct{ ledger Ledger }

// NewPeek takes the ledger's folder, and the Options of its format.
func NewPeek(fs vfs.FS, dir string, options Options) *Peek {
	const far = math.MaxInt64 // as if all before it were archived
	options = options.withDefaults()
	p := &Peek{Ledger{archive: newArchive(fs, fs.PathJoin(dir, "archive"), options)}}
	p.ledger.size.Store(far)
	p.ledger.window.Store(&window{height: options.BundleHeight, first: far})
	return p
}

// Read is as Ledger.Read.
func (p *Peek) Read(from, end uint64, maxBytes int) ([][]byte, error) {
	return p.ledger.Read(from, end, maxBytes)
}

// Node returns the hash of a complete subtree.
func (p *Peek) Node(level int, index uint64) (merkle.Hash, error) {
	return p.ledger.archive.Node(level, index)
}

// Close closes the files.
func (p *Peek) Close() error { return p.ledger.archive.files.close() }
