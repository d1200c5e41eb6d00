package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/node/disk"
)

// A node that gives up a damaged log also drops the sound frames after the damage. If the other voters' logs are damaged too,
// those may be the last copies of saved writes. So they are kept in a file, for a recovery, until the node has caught up.

const droppedSuffix = ".dropped"

// keepDropped durably copies the sound frames that a wreck has past what is left of it.
func (g *log) keepDropped(w *wreck) error {
	var blocks []byte
	for _, f := range w.scan.frames {
		if f.end() > w.left.size {
			blocks = append(blocks, f.blocks(g.options.BlockBytes)...)
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	return disk.ReplaceFile(g.fs, g.fs.PathJoin(g.dir, fmt.Sprint(w.left.sequence, droppedSuffix)), blocks)
}

func (g *log) droppedNames() ([]string, error) {
	names, err := g.fs.List(g.dir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, droppedSuffix) }), err
}

// forgetDropped is for a ledger that has been stamped since its damage.
func (g *log) forgetDropped() {
	names, _ := g.droppedNames() // A file that stays only takes room, and the next start tries again.
	for _, name := range names {
		_ = g.fs.Remove(g.fs.PathJoin(g.dir, name))
	}
}

// readDropped returns the chains of frames that have been kept.
func (g *log) readDropped() (chains []*log, err error) {
	names, err := g.droppedNames()
	for _, name := range names {
		data, failure := disk.ReadFile(g.fs, g.fs.PathJoin(g.dir, name))
		kept := &scan{places: map[uint64][]blockRun{}}
		kept.read(&logFile{}, data, g.options.BlockBytes, 0)
		chains, err = append(chains, kept.runsAfter(0)...), errors.Join(err, failure)
	}
	return chains, err
}
