package platform

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/node/disk"
)

// Release 0.1.0 named a counter after its node alone, and numbered every node's starts from 1. So neither
// its counters nor its stamps say whose they are. Such a counter is only read, and only until the node's own
// has advanced.

const (
	// releasedLead is how many syncs that release let a disk be ahead of its counter.
	releasedLead = 32
	// releasedLag is the longest that a counter is expected to take to follow a write to the disk.
	releasedLag = time.Second
)

// released is a counter of release 0.1.0.
type released struct {
	reading
	fs   vfs.FS
	path string
	// diskStayed says that the data folder is the one that was in use when the counter last moved.
	diskStayed bool
	ledgerDir  string
	ledger     os.FileInfo // that folder when the process started; nil if there was none
	fitted     bool        // it has matched this node's disk, so it is not that of a namesake in another ledger
}

// findReleased returns nil if the node has no such counter, or the medium has lost it.
func findReleased(fs vfs.FS, dir, node, dataDir string) (*released, error) {
	r := &released{fs: fs, path: filepath.Join(dir, node+".counter")}
	info, err := os.Stat(r.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	data, readErr := disk.ReadFile(fs, r.path)
	if err = errors.Join(err, readErr); disk.Unreadable(err) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the platform counter of release 0.1.0: %w", err)
	}
	r.reading = newestReading(data, 0)
	r.diskStayed = !r.used() || !copiedSince(dir, dataDir) &&
		placedBefore(dataDir, info.ModTime()) && writtenSince(dataDir, info.ModTime().Add(-releasedLag))
	r.ledgerDir = filepath.Join(dataDir, "ledger")
	r.ledger, _ = os.Stat(r.ledgerDir)
	return r, nil
}

// stillStays tells whether diskStayed holds now. A node whose folder is swapped opens the new one without a restart.
func (r *released) stillStays() bool {
	now, _ := os.Stat(r.ledgerDir)
	return r.diskStayed && (!r.used() || os.SameFile(r.ledger, now))
}

// used tells whether the node has been started. If not, it has vouched for nothing.
func (r *released) used() bool { return r.start > 1 }

// copiedSince tells whether the platform's folder was copied after the data folder was made, which gives its
// counters a time that says nothing. Its key is otherwise older than any node.
func copiedSince(dir, dataDir string) bool {
	key, _ := changedAt(filepath.Join(dir, keyFile))
	made, _ := changedAt(filepath.Join(dataDir, "ledger-id"))
	return key.After(made)
}

// placedBefore tells whether a data folder was where it is before the given time. Copying, moving or linking
// a file sets its time of change, and no tool can set that back.
func placedBefore(dataDir string, moment time.Time) bool {
	for _, name := range []string{"", "ledger-id"} {
		if at, ok := changedAt(filepath.Join(dataDir, name)); !ok || !at.Before(moment) {
			return false
		}
	}
	// The node itself adds and removes spare logs, so the folder may have changed, though not by a move.
	dir := filepath.Join(dataDir, "ledger")
	bases, basesOK := changesAfter(moment, dir, ".base")
	logs, logsOK := changesAfter(moment, dir, ".log")
	if at, ok := changedAt(dir); !ok || !basesOK || !logsOK || !at.Before(moment) && !writtenAt(dir, at) {
		return false
	}
	// A copy that overwrites the files in place changes both a base and a log. So does a node that is stopped
	// under load. But its last write to a log comes at once after the counter's last move, and before any base.
	return len(bases) == 0 || !slices.ContainsFunc(logs, func(log change) bool {
		return !log.written || log.at.After(moment.Add(releasedLag)) ||
			slices.ContainsFunc(bases, func(base change) bool { return !base.written || !log.at.Before(base.at) })
	})
}

// change is the last change to a file.
type change struct {
	at      time.Time
	written bool // it was a write, and not a move or a copy that kept the file's date
}

// changesAfter returns the changes since a time to one kind of file. It leaves out files that begin with a
// page of zeros, as a spare log does until it is used.
func changesAfter(moment time.Time, dir, suffix string) (changes []change, ok bool) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if at, ok := changedAt(path); filepath.Ext(path) == suffix && (!ok || at.After(moment)) && !unused(path) {
			changes = append(changes, change{at, ok && writtenAt(path, at)})
		}
	}
	return changes, err == nil
}

func unused(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	page, err := io.ReadAll(io.LimitReader(file, disk.PageBytes))
	return err == nil && bytes.Count(page, []byte{0}) == len(page)
}

func writtenAt(path string, moment time.Time) bool {
	info, err := os.Lstat(path)
	return err == nil && info.ModTime().Equal(moment)
}

func changedAt(path string) (at time.Time, ok bool) {
	var stat unix.Stat_t
	err := unix.Lstat(path, &stat)
	return time.Unix(stat.Ctim.Unix()), err == nil
}

// writtenSince tells whether a data folder's ledger was in use at the given time or later. That gives away
// an older volume that is mounted in the place of the node's own.
func writtenSince(dataDir string, moment time.Time) bool {
	files, _ := os.ReadDir(filepath.Join(dataDir, "ledger")) // a folder that cannot be read shows nothing
	for _, file := range files {
		if info, err := file.Info(); err == nil && info.ModTime().After(moment) {
			return true
		}
	}
	return false
}

// MayOwn tells whether a stamp of release 0.1.0 is one that this node's disk could have. Another node's
// can be such a stamp too, so it proves nothing unless Trusts agrees.
func (c *Counter) MayOwn(stamp Stamp) bool {
	r := c.released
	if r == nil || r.last == (Stamp{}) || stamp.Before(r.last) || stamp.Start > r.start {
		return false
	}
	lead := stamp.Sync
	if stamp.Start == r.last.Start {
		lead -= r.last.Sync
	}
	r.fitted = r.fitted || lead <= releasedLead
	return lead <= releasedLead
}

// dropReleased removes the old counter once it is outdated. Should the new one be lost, the old would
// otherwise vouch for a backup from the day of the upgrade.
func (c *Counter) dropReleased() {
	if r := c.released; r != nil && r.fitted {
		_ = r.fs.Remove(r.path) // if it stays, it counts only should the new one be lost
	}
	c.released = nil
}
