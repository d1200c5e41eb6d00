package datadir

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// This file judges a part that an earlier release has left, and that so has no label yet. Release 0.3.0 marked each part
// with its ledger's id, and the releases before it only the data folder.

// earlierList reads the list of volumes as releases 0.2.0 and 0.3.0 wrote it. A part's name means that it was on another
// mount, the name with "@" that it was a link, and the name with "=" that it was on another device.
func earlierList(text string) (list volumeList) {
	words := strings.Fields(text)
	list.Volumes = map[string]volumeKind{}
	for _, part := range parts {
		switch {
		case slices.Contains(words, part+"@"):
			list.Volumes[part] = link
		case slices.Contains(words, part+"="):
			list.Volumes[part], list.devices = mount, append(list.devices, part)
		case slices.Contains(words, part):
			list.Volumes[part] = mount
		}
	}
	return list
}

// holds tells whether a folder has the files of a part, as any release has left them.
func (c Config) holds(dir, part string) bool {
	has := func(names ...string) bool {
		_, err := c.FS.Stat(c.FS.PathJoin(append([]string{dir}, names...)...))
		return err == nil
	}
	switch part {
	case rootPart:
		return has("lock") && has(labelFile)
	case statePart:
		config := c.State()
		config.Dir = dir
		return has(workFolder, "state") || state.HasReleased(config)
	case ledgerPart:
		return ledger.HoldsLog(c.FS, dir)
	}
	return ledger.HoldsArchive(c.FS, dir)
}

// checkUnlabelledPlace returns an error if a part's folder holds another part's files, and none of its own.
func (c Config) checkUnlabelledPlace(part string) error {
	dir := c.path(part)
	if other := slices.IndexFunc(parts, func(other string) bool { return c.holds(dir, other) }); other >= 0 && !c.holds(dir, part) {
		return c.misplaced(part, parts[other])
	}
	return nil
}

// checkUnmarkedOwners returns an error if the contents of a part that does not name its ledger are another ledger's.
func (c Config) checkUnmarkedOwners(found map[string]sighting) error {
	if !found[statePart].intact {
		for _, config := range slices.CompactFunc([]state.Config{c.State(), c.ReleasedState()}, func(a, b state.Config) bool { return a.Dir == b.Dir }) {
			if state.OfOtherLedger(config) {
				return refusal(fmt.Errorf("%s holds the state of another ledger", config.Dir))
			}
		}
	}
	if found[ledgerPart].intact && found[archivePart].intact {
		return nil
	}
	return refusal(ledger.CheckOwner(c.FS, c.LedgerDir(), c.Ledger, c.Genesis.Hash()))
}

// archiveMayBeLate tells whether an earlier release's ledger has an archive that is empty, unmarked and on a volume. A young
// ledger's archive is rightly empty, but nothing tells it from a bare folder in the place of a late volume.
func (c Config) archiveMayBeLate(found map[string]sighting) bool {
	return !found[ledgerPart].labelled() && c.holds(c.LedgerDir(), ledgerPart) &&
		c.kindOf(archivePart) != "" && !found[archivePart].present && !c.holds(c.path(archivePart), archivePart)
}

// ReleasedState is State for the folder in which release 0.1.0 has its rows, if it has any. That release knows
// nothing of state/volume/, so after a trial of a later one it builds them beside that, until Open moves them.
func (c Config) ReleasedState() state.Config {
	outer := c.State()
	if outer.Dir = c.path("state"); state.HasReleased(outer) {
		return outer
	}
	return c.State()
}
