package ledger

import (
	"cmp"
	"log/slog"

	"tidewater.example/tidewater/internal/node/pack"
)

// Options tune a ledger. The zero value is right for a node.
type Options struct {
	// Inline starts no goroutine: Write does the background work itself, so runs repeat exactly.
	Inline bool
	// CanFetch says that peers can replace a pack that may not be opened, so Open does without it. See Ledger.Denied.
	CanFetch bool
	// Log is told of damage and repair.
	Log *slog.Logger

	// LogBytes is the size of a log file.
	LogBytes int
	// RecentBytes is how much of what is already archived stays in memory too.
	RecentBytes int
	// A certificate is kept as a waypoint once this many entries, by their Weight, or bytes follow the last one. A message
	// to a lagging node should reach the next, or that node cannot commit what it holds.
	WaypointEntries, WaypointBytes int
	// SmallPacks is how many packs under an eighth of LogBytes a segment may have before neighbours are merged.
	SmallPacks int

	// The rest is part of the stored format, and must be the same at every Open and on every node.

	// BlockBytes is the size of a log block.
	BlockBytes int
	// A bundle holds 2^BundleHeight entries, a page of a pack's index describes 2^PageHeight, and a segment,
	// which is the range of a full pack, has 2^SegmentHeight.
	BundleHeight, PageHeight, SegmentHeight int
}

// Tiny returns options under which a few dozen entries reach every path of the code.
func Tiny() Options {
	return Options{
		Inline: true, LogBytes: 4096, RecentBytes: 2048, WaypointEntries: 8, SmallPacks: 3,
		BlockBytes: 256, BundleHeight: 2, PageHeight: 4, SegmentHeight: 5,
	}
}

func (o Options) withDefaults() Options {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.LogBytes = cmp.Or(o.LogBytes, 8<<20)
	o.RecentBytes = cmp.Or(o.RecentBytes, 32<<20)
	o.WaypointEntries = cmp.Or(o.WaypointEntries, 1024)
	o.WaypointBytes = cmp.Or(o.WaypointBytes, 192<<10)
	o.BlockBytes = cmp.Or(o.BlockBytes, 4096)
	o.BundleHeight = cmp.Or(o.BundleHeight, pack.Standard.BundleHeight)
	o.PageHeight = cmp.Or(o.PageHeight, pack.Standard.PageHeight)
	o.SmallPacks = cmp.Or(o.SmallPacks, 64)
	o.SegmentHeight = cmp.Or(o.SegmentHeight, StandardSegmentHeight)
	return o
}

// StandardSegmentHeight makes a full pack of 262,144 entries.
const StandardSegmentHeight = 18
