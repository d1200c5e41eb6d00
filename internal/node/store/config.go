package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/node/disk"
)

// Limits on a row. A key has at least one byte, and a value may be empty.
const (
	MaxKeyBytes   = 8 << 10
	MaxValueBytes = 16 << 20
)

var (
	// ErrDamaged means that a file is missing, has wrong bytes or lies on a medium that cannot read it. The cure is
	// to remove the folder and build the store again. A full disk or a lack of descriptors is never reported so.
	ErrDamaged = errors.New("the store is damaged")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("the store is closed")
	// ErrNoPin means that the store has no pin of that size.
	ErrNoPin = errors.New("the store has no such pin")
	// ErrOrder means that a Builder was given a key twice, or out of order.
	ErrOrder = errors.New("a key is repeated or out of order")
)

// DefaultFilterBytes holds the filters of about 800 million rows.
const DefaultFilterBytes = 1 << 30

// DefaultOpenTables is enough for all live rows at the peak, and for all rows of the first years.
const DefaultOpenTables = 1024

// Config says where a store is, and what it may assume about its rows.
type Config struct {
	// FS sees every write, and every read of a file whose descriptor it hides. Nil means the operating system's.
	FS  vfs.FS
	Dir string // the store's own folder
	// IsFinal picks the rows that will seldom change again, which merges then leave alone. It affects only speed,
	// is called from any goroutine, and may be nil.
	IsFinal func(key, value []byte) bool
	// IndexPrefix, unless 0, is the first byte of keys that are only ever scanned. Load and Get do not find them.
	// It must never change for a folder.
	IndexPrefix byte
	// FilterBytes bounds the memory of filters, apart from some 150 MB of recent changes. Past it the oldest rows lose
	// theirs, and a new key costs a read. 0 means DefaultFilterBytes.
	FilterBytes int64
	// OpenTables bounds the tables whose files are open, apart from one for each reader. Each takes two descriptors on Linux.
	// 0 means DefaultOpenTables.
	OpenTables int
	// ReadOnly opens only the manifest's tables, and merges and removes nothing. The store must exist, and get no Write.
	ReadOnly bool
	// Bulk is for a program that writes as fast as it can from start to end, and has no commits that wait for the same disk.
	// Merges are then not paced, and a large base is rewritten an eighth as often. An audit gains more from that the larger its ledger is,
	// but a node's commits would wait longer. See journal/decisions/an-audit-that-keeps-its-rate.md.
	Bulk bool
	// OnFailure, unless nil, is told once if writing to disk or merging fails. It must not call the store.
	// From then on Write, Flush and Pin return that error.
	OnFailure func(error)

	tuning *tuning // nil but in tests
}

// tuning is the sizes that tests make small. journal/decisions/store-of-runs.md has the numbers behind them.
type tuning struct {
	flushEntries uint64 // what a crash costs in replay
	flushBytes   int
	flushGap     time.Duration // between flushes in a rush
	tableKeys    int           // enough for a filter of 9.1 bits a key, which takes 13 MB to build
	tablePages   int
	youngFanIn   int // runs of a tier that are merged at once
	archiveFanIn int
	mergeRate    int64         // bytes a second that one merge writes at first, or 0 for any
	mergeCores   int           // the most that one merge takes; each needs about 30 MB
	mergeDelay   time.Duration // after a start, so that the replay and a backlog go first
	cachedBytes  uint64        // a store up to this size is read through the page cache
	byHand       bool          // flushes run inside Write, and the test runs the merges
}

var defaultTuning = tuning{
	flushEntries: 1 << 15, flushBytes: 16 << 20, tableKeys: 1 << 19, tablePages: 1 << 14, youngFanIn: 8, archiveFanIn: 4,
	flushGap: time.Second, mergeRate: 16 << 20, mergeCores: 8, mergeDelay: budget.Drain, cachedBytes: 1 << 30,
}

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.IsFinal == nil {
		c.IsFinal = func(_, _ []byte) bool { return false }
	}
	if c.FilterBytes <= 0 {
		c.FilterBytes = DefaultFilterBytes
	}
	if c.OpenTables <= 0 {
		c.OpenTables = DefaultOpenTables
	}
	if c.tuning == nil {
		c.tuning = &defaultTuning
	}
	return c
}

func (c *Config) isIndex(key []byte) bool { return c.IndexPrefix != 0 && key[0] == c.IndexPrefix }

func checkRow(key, value []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		return fmt.Errorf("a row has a key of %d bytes and a value of %d, where the store takes 1 to %d and up to %d",
			len(key), len(value), MaxKeyBytes, MaxValueBytes)
	}
	return nil
}

// readFailure tells damage from a refusal by the operating system, for which a new store would be no cure.
func readFailure(path string, err error) error {
	if disk.Unreadable(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrRemoved) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: reading %s: %w", ErrDamaged, path, err)
	}
	return fmt.Errorf("reading %s: %w", path, err)
}

// Progress says which state a store holds. A new store's is zero.
type Progress struct {
	Size   uint64 // entries of the ledger; the store goes to disk about every 32,000, and names pins by it
	Record []byte // the caller's own
}

// Range is the keys from Start up to, but not including, End. An empty End means no limit.
type Range struct {
	Start, End []byte
	Bytes      uint64 // about what its rows take on disk, where View.Ranges made it
}
