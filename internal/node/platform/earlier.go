package platform

import (
	"errors"
	"os"

	"tidewater.example/tidewater/internal/node/disk"
)

// This file imports the counters of earlier releases, and keeps those releases from them ever after.
//
// They all kept a counter in a plain file, and take a file that they cannot read for a lost counter. Such a node would be
// confirmed by the others, and sign what this release's counter knows nothing of. But each of them stops if it finds a
// folder under the counter's name. So that name becomes a folder, with the counter inside. Whoever removes the folder
// to start an earlier release removes the counter too, and so there are never two that could disagree.

// earlierRecord is the record of format 1. Each page has it twice in a row.
type earlierRecord struct {
	Format        uint8
	Writes, Start uint64
	Last          Stamp
}

// Release 0.3.0 added notes to a page, each twice.
const (
	earlierRecordBytes = 1 + 4*8 + disk.ChecksumBytes
	voteNoteOffset     = 256
	reachNoteOffset    = 320
	secondNotes        = 1024
)

// voteNote is a vote that no stamp covered. While it is there, the record does not give the true last advance.
type voteNote struct {
	Term uint64
	Last Stamp
}

type extentNote struct{ Term, LastTerm, Size uint64 }

func decodeEarlier(data []byte, place uint64) (v value) {
	for _, offset := range [...]int{0, earlierRecordBytes, counterPageBytes, counterPageBytes + earlierRecordBytes} {
		if r, ok := unseal[earlierRecord](data, offset, place); ok && r.Format == 1 && r.Writes > v.writes {
			v = value{writes: r.Writes, start: r.Start, last: r.Last, founding: r.Writes == 1 && r.Last.Sync == 1}
		}
	}
	if v.writes == 0 {
		return v
	}
	page := int(v.writes%2) * counterPageBytes
	for _, notes := range [...]int{page, page + secondNotes} {
		if vote, ok := unseal[voteNote](data, notes+voteNoteOffset, place+v.writes); ok {
			v.votedIn, v.last = vote.Term, vote.Last
		}
		if extent, ok := unseal[extentNote](data, notes+reachNoteOffset, place+v.writes); ok {
			v.extent = Extent{Term: extent.Term, LastTerm: extent.LastTerm, Size: extent.Size}
		}
	}
	return v
}

// tempFolder returns the folder into which the counter's file is moved, and which then takes that file's name.
func (c *Counter) tempFolder() string { return c.home + ".moving" }

// earlierFile returns where the file of release 0.2.0 or 0.3.0 is, given what has the counter's name, if anything.
//
// A crash in the middle of the move leaves the name free, and such a release then begins a new counter there. The file that
// was moved still knows all that the node has promised, unless the node has signed or voted under the new one.
func (c *Counter) earlierFile(named os.FileInfo) (string, error) {
	moved := c.fs.PathJoin(c.tempFolder(), valueFile)
	if named == nil || named.Size() == 0 {
		return moved, nil
	}
	if info, err := c.stat(moved); info == nil {
		return c.home, err
	}
	data, err := disk.ReadFile(c.fs, c.home)
	if err != nil && !disk.Unreadable(err) {
		return "", err
	}
	if v := decodeEarlier(data, c.place); v.writes > 0 && v.last.Sync == 0 && v.votedIn == 0 {
		return moved, nil
	}
	return c.home, nil
}

// makeHome gives the counter its folder. The file is moved and never copied, so a crash leaves no stale value behind.
func (c *Counter) makeHome(named os.FileInfo) error {
	file, err := c.earlierFile(named)
	if err != nil {
		return err
	}
	if err := disk.MakeDir(c.fs, c.tempFolder()); err != nil {
		return err
	}
	if file == c.home {
		if err := c.fs.Rename(c.home, c.fs.PathJoin(c.tempFolder(), valueFile)); err != nil {
			return err
		}
		if err := disk.SyncDir(c.fs, c.tempFolder()); err != nil {
			return err
		}
	} else if named != nil {
		if err := c.fs.Remove(c.home); err != nil {
			return err
		}
	}
	return c.fs.Rename(c.tempFolder(), c.home)
}

// inheritance is the value of a counter of release 0.1.0. That release named a counter after its node alone, and
// numbered every node's starts from 1. So its stamps do not say whose they are, and none is ever trusted.
type inheritance struct {
	Start uint64
	Last  Stamp
}

// fits tells whether this node's disk could have a stamp. Another node's could too.
func (i inheritance) fits(stamp Stamp) bool {
	if i.Last == (Stamp{}) || stamp.Before(i.Last) || stamp.Start > i.Start {
		return false
	}
	if stamp.Start == i.Last.Start {
		return stamp.Sync-i.Last.Sync <= lastSyncs
	}
	return stamp.Sync <= lastSyncs
}

// firstFiles returns the names that a counter of release 0.1.0 may have, the older first. Release 0.3.0 renamed it before a vote.
func (c *Counter) firstFiles() []string {
	if c.first == "" {
		return nil
	}
	return []string{c.first + ".before-vote", c.first}
}

// inherit adds to the value what the counter of release 0.1.0 says, and tells whether there is one. It is not known
// whether that release ran before or after a later one, so the stamps that the later one has made are unproven too.
func (c *Counter) inherit() (found bool, err error) {
	for _, path := range c.firstFiles() {
		info, err := c.stat(path)
		if err != nil {
			return false, err
		} else if info == nil || info.IsDir() {
			continue
		}
		data, err := disk.ReadFile(c.fs, path)
		if err != nil && !disk.Unreadable(err) {
			return false, err
		}
		old := decodeEarlier(data, 0)
		advanced, lost := old.last != Stamp{}, old.writes == 0 && info.Size() > 0
		if found = true; advanced || lost {
			c.inherited, c.unprovenUntil, c.vouched = inheritance{Start: old.start, Last: old.last}, c.start, vouching{}
		}
	}
	return found, nil
}

// takeOverFirst saves what the counter of release 0.1.0 says, and puts a folder in its place.
func (c *Counter) takeOverFirst() error {
	found, err := c.inherit()
	if err != nil || !found && c.inherited == (inheritance{}) {
		return err
	}
	if found {
		if err := c.save(); err != nil {
			return err
		}
	}
	for _, path := range c.firstFiles() {
		if info, err := c.stat(path); err != nil {
			return err
		} else if info != nil && !info.IsDir() {
			if err := c.fs.Remove(path); err != nil {
				return err
			}
		}
	}
	return disk.MakeDir(c.fs, c.first)
}

// stat returns nil if nothing has the name.
func (c *Counter) stat(path string) (os.FileInfo, error) {
	info, err := c.fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return info, err
}
