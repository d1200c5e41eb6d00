package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater/internal/node/state"
)

// This file is for a recovery, which reads a stopped node's folder and changes nothing in it.

// Away says why the folder that holds the log may not be the one that the node last ran with, and likewise for the
// archive and the state. Each error is nil if nothing suggests that.
func (c Config) Away() (log, others error) {
	list, err := c.readList()
	return cmp.Or(err, c.away(rootPart, list), c.away(ledgerPart, list)), errors.Join(c.away(archivePart, list), c.away(statePart, list))
}

func (c Config) away(part string, list volumeList) error {
	dir := c.path(part)
	if _, err := c.FS.Stat(dir); errors.Is(err, os.ErrNotExist) && isLink(dir) {
		return fmt.Errorf("%s is a link to a folder that does not exist, so mount its volume", dir)
	}
	found, err := c.checkLabel(part)
	switch {
	case err != nil || list.Volumes[part] == "":
		return err
	case !found.present && !c.holds(dir, part):
		return fmt.Errorf("%s had a volume of its own, which is not mounted or has been emptied", dir)
	case found.labelled() && found.Opening < list.Opening && part != statePart:
		return fmt.Errorf("%s is an old copy, perhaps in the place of a volume that is not mounted", dir)
	case found.labelled() && c.Node != "" && found.Node != c.Node:
		return fmt.Errorf("%s is labelled as a volume of node %s", dir, found.Node)
	}
	return nil
}

// Used tells whether a node has ever opened the folder.
func (c Config) Used() bool {
	found, _ := c.readLabel(c.Dir) // Away reports a failure.
	return found.Part == rootPart || c.holds(c.Dir, rootPart)
}

// LabelledFor returns the node that has last opened the folder, or "" if no label shows that.
func (c Config) LabelledFor() string {
	root, _ := c.readLabel(c.Dir) // Away reports a failure.
	log, _ := c.readLabel(c.LedgerDir())
	return cmp.Or(log.Node, root.Node)
}

// States returns the settings of every state that the folder may have: the one in use, and those that are set aside.
func (c Config) States() ([]state.Config, error) {
	aside, err := c.asideStates()
	return append([]state.Config{c.State()}, aside...), err
}
