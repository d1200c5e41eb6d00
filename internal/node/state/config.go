package state

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/node/state/rowcache"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Config says where a machine keeps its rows.
type Config struct {
	FS      vfs.FS // nil means the operating system's
	Dir     string
	Genesis *governance.Genesis
	// CacheBytes is the memory for the store's filters, and for rows in what those leave. 0 means DefaultCacheBytes.
	CacheBytes int64
	Bulk       bool         // as in package store; not for a node
	Log        *slog.Logger // may be nil
}

// DefaultCacheBytes has room for the filters of over 720 million rows, and keeps a busy node under 2 GB.
// A smaller state takes less.
const DefaultCacheBytes = 1000 << 20

// cacheBytesPerEntry has room for the live rows and the filters of the usual traffic, which take about 4.
const cacheBytesPerEntry = 6

// ReplayCacheBytes returns the CacheBytes for a program that applies so many entries as fast as it can. That is ten times a node's
// peak, at which a read of the disk for each row would set the pace. It is at most half of the machine's memory, or else the default.
func ReplayCacheBytes(entries uint64) int64 {
	return max(DefaultCacheBytes, int64(min(min(entries, 1<<40)*cacheBytesPerEntry, uint64(daemon.MachineMemory()/2))))
}

// Inside Config.Dir.
const (
	storeFolder  = "store"
	importFolder = "import"
	// damagedFile records damage that was met while running, which opening might not meet again.
	damagedFile = "damaged"
)

// OwnsName tells whether this release or an earlier one keeps a part of the state under that name in Config.Dir.
func OwnsName(name string) bool {
	return slices.Contains([]string{
		storeFolder, importFolder, damagedFile, releasedFolder, releasedPins, releasedTrash, outdatedFolder, earlyFolder, earlyLock,
	}, name)
}

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.CacheBytes <= 0 {
		c.CacheBytes = DefaultCacheBytes
	}
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	return c
}

func (c Config) path(names ...string) string {
	return c.FS.PathJoin(append([]string{c.Dir}, names...)...)
}

// storeIn returns the settings of a store in a folder. Filters may take most of the memory, since a byte of
// filter saves far more reads than a byte of rows. Its tables may take half of the descriptors that a node keeps for itself.
func (c Config) storeIn(dir string) rowstore.Config {
	return rowstore.Config{
		FS: c.FS, Dir: dir, IsFinal: isSpent, IndexPrefix: rules.IndexPrefix, FilterBytes: c.CacheBytes / 8 * 7,
		OpenTables: min(rowstore.DefaultOpenTables, daemon.FileLimit()/8), Bulk: c.Bulk,
	}
}

// LeastRowBytes returns what rows keep of a cache of this size, however large the filters grow.
func LeastRowBytes(cacheBytes int64) int64 { return cacheBytes / 32 }

// HeapBytes returns how much of a cache of this size can lie on Go's heap, where it counts against the
// collector's limit.
func HeapBytes(cacheBytes int64) int64 {
	if rowcache.OnHeap || rowstore.OnHeap {
		return Config{CacheBytes: cacheBytes}.withDefaults().CacheBytes
	}
	return 0
}

// isSpent tells whether only a repeated write, or a reader of history, is likely to want a row. Most
// rows of an old ledger are spent. They leave the cache first, and the store's merges leave them alone.
func isSpent(key, value []byte) bool {
	switch key[0] {
	case rules.ReferencePrefix, rules.HistoryPrefix, rules.BystandersPrefix, rules.GuardPrefix:
		return true
	case rules.BillPrefix, rules.CreditPrefix, rules.DrawingPrefix: // nobody holds it, and it waits for nobody
		return !trade.IsListed(key, value)
	}
	return false
}
