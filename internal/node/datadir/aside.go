package datadir

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strconv"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/state"
)

// asideFolder holds each state that has been given up, under a number. Nobody knows that the ledger can be replayed
// until it has been, so such a state may be one of the last copies of its rows, however damaged it is.
const asideFolder = "aside"

// asideStates returns the settings of the states that are set aside.
func (c Config) asideStates() (states []state.Config, err error) {
	aside := c.workPath(asideFolder)
	names, err := c.FS.List(aside)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		config := c.State()
		config.Dir = c.FS.PathJoin(aside, name)
		states = append(states, config)
	}
	return states, err
}

// setStateAside moves the state's folder, if there is one, out of the way.
func (c Config) setStateAside() error {
	from, aside := c.State().Dir, c.workPath(asideFolder)
	if _, err := c.FS.Stat(from); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := disk.MakeDir(c.FS, aside); err != nil {
		return err
	}
	names, err := c.FS.List(aside)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(names, strconv.Itoa(number)) {
		number++
	}
	if err := c.FS.Rename(from, c.FS.PathJoin(aside, strconv.Itoa(number))); err != nil {
		return err
	}
	if err := disk.SyncDir(c.FS, aside); err != nil { // The new name must be durable before the old one's removal is.
		return err
	}
	return disk.SyncDir(c.FS, c.FS.PathDir(from))
}

// HasAside tells whether any state is set aside.
func (d *Data) HasAside() bool {
	_, err := d.Folder.FS.Stat(d.Folder.workPath(asideFolder))
	return err == nil
}

// DropAside removes the states that are set aside. The caller must know that the state on disk is verified, and at
// least as new as any of them.
func (d *Data) DropAside() error {
	c := d.Folder
	states, failed := c.asideStates()
	for _, old := range states {
		names, err := c.FS.List(old.Dir)
		for _, name := range slices.DeleteFunc(names, isForeign) {
			err = errors.Join(err, c.FS.RemoveAll(c.FS.PathJoin(old.Dir, name)))
		}
		failed = errors.Join(failed, err)
		_ = c.FS.Remove(old.Dir) // It stays if it holds anything else.
	}
	_ = c.FS.Remove(c.workPath(asideFolder))
	return failed
}

// The files that others keep in a state's folder.
const (
	feedsFile = "feeds"
	// OfferFile is the offer of the snapshot from which the state came.
	OfferFile = "offer"
)

// isForeign tells whether a name in a state's folder is no part of the state. The folder may be on a volume that has
// other uses, and such files are neither moved nor removed.
func isForeign(name string) bool {
	return name != feedsFile && name != OfferFile && !state.OwnsName(name)
}

// Salvage opens the newest state that is set aside and can be opened, or returns nil. No replica may be running.
func (d *Data) Salvage() *state.Salvage {
	states, failed := d.Folder.asideStates()
	sizes := map[string]uint64{}
	for _, config := range states {
		size, err := state.StoredSize(config)
		sizes[config.Dir], failed = size, errors.Join(failed, err)
	}
	slices.SortStableFunc(states, func(a, b state.Config) int { return cmp.Compare(sizes[b.Dir], sizes[a.Dir]) })
	for _, config := range states {
		if sizes[config.Dir] == 0 {
			break
		}
		salvage, err := state.OpenSalvage(config, d.Ledger, d.Ledger.Size())
		if err == nil {
			return salvage
		}
		failed = errors.Join(failed, err)
	}
	if failed != nil {
		d.Folder.Log.Warn("no row can be read of the state that was set aside; it is kept", "cause", failed)
	}
	return nil
}
