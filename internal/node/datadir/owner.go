package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// markFile says whose a folder is. Each part that may be a volume has its own, since two devices can swap names.
const markFile = "ledger-id"

// isMarked tells whether a folder has this ledger's mark. It returns an error if it has another's.
func (c Config) isMarked(dir string) (bool, error) {
	id := c.Genesis.ID()
	sealed, err := disk.ReadFile(c.FS, c.FS.PathJoin(dir, markFile))
	found, intact := disk.Unseal(sealed, 0)
	switch {
	case intact && !bytes.Equal(found, id[:]):
		return false, fmt.Errorf("%s holds ledger %x, but the node's genesis is that of %v", dir, found, id)
	case errors.Is(err, os.ErrNotExist) || disk.Unreadable(err):
		return false, nil
	}
	return intact, err
}

// mark gives a folder this ledger's mark, unless it has it.
func (c Config) mark(dir string) error {
	if marked, err := c.isMarked(dir); marked || err != nil {
		return err
	}
	id := c.Genesis.ID()
	return disk.ReplaceFile(c.FS, c.FS.PathJoin(dir, markFile), disk.Seal(id[:], 0, 0))
}

// innerParts returns the folders in the data folder that have marks. A state/ that is no volume is renamed as a
// whole, and has none.
func (c Config) innerParts() []string {
	return []string{c.LedgerDir(), c.path("ledger/archive"), c.FS.PathJoin(c.path("state"), workFolder)}
}

// checkOwners returns an error if any part is another ledger's. It writes nothing. Releases before 0.3.0 marked
// only the data folder, so a part without a mark is judged by its contents.
func (c Config) checkOwners() error {
	if _, err := c.isMarked(c.Dir); err != nil {
		return err
	}
	marked := map[string]bool{}
	for _, dir := range c.innerParts() {
		var err error
		if marked[dir], err = c.isMarked(dir); err != nil {
			return refusal(err)
		}
	}
	if !marked[c.FS.PathJoin(c.path("state"), workFolder)] {
		for _, config := range slices.CompactFunc([]state.Config{c.State(), c.ReleasedState()}, func(a, b state.Config) bool { return a.Dir == b.Dir }) {
			if state.OfOtherLedger(config) {
				return refusal(fmt.Errorf("%s holds the state of another ledger", config.Dir))
			}
		}
	}
	if marked[c.LedgerDir()] && marked[c.path("ledger/archive")] {
		return nil
	}
	return refusal(ledger.CheckOwner(c.FS, c.LedgerDir(), c.Ledger, c.Genesis.Hash()))
}

// holds tells whether a folder has the files of a part, as any release has left them.
func (c Config) holds(dir, part string) bool {
	has := func(names ...string) bool {
		_, err := c.FS.Stat(c.FS.PathJoin(append([]string{dir}, names...)...))
		return err == nil
	}
	switch part {
	case ".":
		return has("lock") && has(markFile)
	case "state":
		config := c.State()
		config.Dir = dir
		return has(workFolder, "state") || state.HasReleased(config)
	case "ledger":
		return ledger.HoldsLog(c.FS, dir)
	}
	return ledger.HoldsArchive(c.FS, dir)
}

// checkPlaces returns an error if a part's folder holds another part and not itself, as after two volumes have traded
// places. The node would begin anew in them, and leave what they hold behind its counter.
func (c Config) checkPlaces() error {
	for _, part := range parts {
		dir := c.path(part)
		if c.holds(dir, part) {
			continue
		}
		if other := slices.IndexFunc(parts, func(other string) bool { return c.holds(dir, other) }); other >= 0 {
			return fmt.Errorf("%s holds what belongs in %s", dir, c.path(parts[other]))
		}
	}
	return nil
}

// refusal passes nil through.
func refusal(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; nothing in it has been changed, so see that the right volumes are mounted, and start the node again", err)
}

// markParts marks the parts that exist, once their contents have passed.
func (c Config) markParts() error {
	for _, dir := range c.innerParts() {
		if _, err := c.FS.Stat(dir); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := c.mark(dir); err != nil {
			return err
		}
	}
	return nil
}

// hasMark tells whether any node has used a folder as one of its parts.
func (c Config) hasMark(dir string) bool {
	_, own := c.FS.Stat(c.FS.PathJoin(dir, markFile))
	_, nested := c.FS.Stat(c.FS.PathJoin(dir, workFolder, markFile))
	return own == nil || nested == nil
}
