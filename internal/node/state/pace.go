package state

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// compactionWrites is how Pebble marks the files that compactions write, as opposed to flushes.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

const (
	// Pebble begins to compact its top level when that is half this deep.
	hurriedDepth = 32
	// A compaction rests as long as it works for every so many layers that the top level has to spare.
	layersPerRest = 4
	maxRest       = 20 * time.Millisecond
)

// pace spreads compactions over time. Left alone, one rewrites hundreds of megabytes as fast as it
// can, and commits queue behind it for the disk and the cores. All nodes take the same writes, so they
// would all do that at once. The zero value never rests.
type pace struct{ spareLayers atomic.Int32 }

// setDepth says how many overlapping layers the top level has. The deeper it grows the less compactions
// rest, so they keep up with any load that they could keep up with unpaced.
func (p *pace) setDepth(layers int32) {
	p.spareLayers.Store(min(max(0, hurriedDepth-layers), hurriedDepth/2))
}

// hurry ends all resting.
func (p *pace) hurry() { p.setDepth(hurriedDepth) }

// pacedFile is a compaction's output, which rests after each write.
type pacedFile struct {
	vfs.File
	pace    *pace
	resumed time.Time
}

func (f *pacedFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	time.Sleep(min(time.Since(f.resumed)*time.Duration(f.pace.spareLayers.Load())/layersPerRest, maxRest))
	f.resumed = time.Now()
	return n, err
}
