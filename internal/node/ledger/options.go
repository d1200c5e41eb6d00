package ledger

import (
	"cmp"
	"log/slog"
)

// Options tune a ledger. The zero value is right for a node.
type Options struct {
	// Inline starts no goroutine: Write does the background work itself, so runs repeat exactly.
	Inline bool
	// Log is told of damage and repair.
	Log *slog.Logger

	// LogBytes is the size of a log file.
	LogBytes int
	// RecentBytes is how much of what is already archived stays in memory too.
	RecentBytes int
	// A certificate is kept as a waypoint once this many entries, by their Weight, or bytes follow the last one. A message
	// to a lagging node should reach the next, or that node cannot commit what it holds.
	WaypointEntries, WaypointBytes int

	// The rest is part of the stored format, and must be the same at every Open and on every node.

	// BlockBytes is the size of a log block.
	BlockBytes int
	// A bundle holds 2^BundleHeight entries, and a segment 2^SegmentHeight.
	BundleHeight, SegmentHeight int
}

// Tiny returns options under which a few dozen entries reach every path of the code.
func Tiny() Options {
	return Options{
		Inline: true, LogBytes: 4096, RecentBytes: 2048, WaypointEntries: 8,
		BlockBytes: 256, BundleHeight: 2, SegmentHeight: 5,
	}
}

func (o Options) withDefaults() Options {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.LogBytes = cmp.Or(o.LogBytes, 8<<20)
	o.RecentBytes = cmp.Or(o.RecentBytes, 32<<20)
	o.WaypointEntries = cmp.Or(o.WaypointEntries, 1024)
	o.WaypointBytes = cmp.Or(o.WaypointBytes, 192<<10)
	o.BlockBytes = cmp.Or(o.BlockBytes, 4096)
	o.BundleHeight = cmp.Or(o.BundleHeight, 5)
	o.SegmentHeight = cmp.Or(o.SegmentHeight, 18)
	return o
}
