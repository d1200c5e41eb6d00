// Package store keeps ordered rows on disk, and is built for look-ups that miss every cache.
//
// Rows lie in sorted runs of files that never change. Each file's filter and fences stay in memory, so a look-up
// knows which page to read before it touches the disk, and a batch reads all its pages together. There is no
// write-ahead log, since the ledger is that log: a crash takes the store back to an earlier Write, never into one.
// The store caches no rows. docs/store.md has the format.
package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// DefaultFilterBytes holds the filters of about 900 million keys.
const DefaultFilterBytes = 1 << 30

// Config says where a store is, and what it may assume about its rows.
type Config struct {
	// FS sees every read and write. Only with nil or vfs.Default does the store also read past the page cache.
	FS  vfs.FS
	Dir string // the store's own folder
	// IsFinal picks the rows that will seldom change again, which merges then leave alone. It affects only speed,
	// is called from any goroutine, and may be nil.
	IsFinal func(key, value []byte) bool
	// IndexPrefix, unless 0, is the first byte of keys that are only ever scanned. They take no room in filters, and
	// Load and Get do not find them. It must never change for a folder.
	IndexPrefix byte
	// FilterBytes bounds the memory of filters, roughly. Past it the oldest rows lose theirs, and a new key costs
	// a read. 0 means DefaultFilterBytes.
	FilterBytes int64
	// OnFailure, unless nil, is told once if writing to disk or merging fails. It must not call the store.
	// From then on Write, Flush and Pin return that error.
	OnFailure func(error)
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
