package platform

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/node/disk"
)

// A stamp of release 0.1.0 does not say whose it is. So the times of a folder's files must show that it is
// the one that was in use when that release's counter last moved.

// releasedLag is the longest that a counter is expected to take to follow a write to the disk.
const releasedLag = time.Second

// stayedInPlace takes the platform's folder, the data folder, and the time of the counter's last move.
func stayedInPlace(dir, dataDir string, moved time.Time) bool {
	return !copiedSince(dir, dataDir, moved) && placedBefore(dataDir, moved) && writtenWithin(dataDir, moved.Add(-releasedLag), never)
}

var never = time.Unix(1<<40, 0)

// copiedSince tells whether a counter's time may be that of a copy of the platform's folder, and so say nothing.
// The platform's key is otherwise older than any node. A chown changes it as a copy does, so it is enough that
// the node has written its ledger and moved the counter since.
func copiedSince(dir, dataDir string, moved time.Time) bool {
	key, _ := changedAt(filepath.Join(dir, keyFile))
	made, _ := changedAt(filepath.Join(dataDir, "ledger-id"))
	return key.After(made) && (!key.Before(moved) || !writtenWithin(dataDir, key, moved.Add(releasedLag)))
}

// identify returns a number that tells a data folder from others, and that the node's own work does not change.
func identify(dataDir string) uint64 {
	var id, ledger unix.Stat_t
	if unix.Stat(filepath.Join(dataDir, "ledger-id"), &id) != nil || unix.Stat(filepath.Join(dataDir, "ledger"), &ledger) != nil {
		return 0
	}
	return fingerprint(id.Ino, id.Ctim.Nano(), ledger.Ino)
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

// writtenWithin tells whether a file of a data folder's ledger was last written between two times. That gives
// away an older volume that is mounted in the place of the node's own.
func writtenWithin(dataDir string, from, to time.Time) bool {
	files, _ := os.ReadDir(filepath.Join(dataDir, "ledger")) // a folder that cannot be read shows nothing
	for _, file := range files {
		if info, err := file.Info(); err == nil && info.ModTime().After(from) && info.ModTime().Before(to) {
			return true
		}
	}
	return false
}
