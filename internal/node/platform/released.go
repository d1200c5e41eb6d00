package platform

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/node/disk"
)

// Release 0.1.0 named a counter after its node alone, and numbered every node's starts from 1. So neither
// its counters nor its stamps say whose they are. Such a counter is only read, and is removed when the node's
// own advances.
//
// A node that has gone back to that release has both counters, and each knows nothing of what was signed
// under the other. So only the one that advanced last may vouch for a disk. If it is not known which that
// is, neither does, and a disk that fits either is only one that the node may own.
//
// Their values show the order: each write of this release notes how far the old counter had advanced. Release 0.2.0
// notes nothing. The files' times, which a copy or a wrong clock puts in any order, never let a counter vouch.

// releasedLead is how many syncs that release let a disk be ahead of its counter.
const releasedLead = 32

func releasedName(node string) string { return node + ".counter" }

// released is a counter of release 0.1.0.
type released struct {
	reading
	finding
	path, dataDir string
	moved         time.Time // its file's last write
	lost          bool      // it has been written, but cannot be read
	ledgerDiffers bool      // from the one in the finding
}

// finding is what this release knew of the old counter when it last wrote to its own. It is kept in the
// spare room of that, which release 0.2.0 clears at each write.
type finding struct {
	Of    uint64 // the fingerprint of the released counter
	Last  Stamp  // its last advance, also once it has been removed
	Start uint64 // the own counter's when that advance was found; later stamps are newer than it

	OwnOutdated, ReleasedOutdated bool // by the counters' values
	OwnSeemsOld, ReleasedSeemsOld bool // by their files' times, which only turn disks away

	Folder uint64 // the data folder, if it has stayed in place; otherwise 0
	Ledger uint64 // what that held when it was first opened; 0 until then
}

// gone is the finding once there is no old counter.
func (f finding) gone() finding { return finding{Last: f.Last, ReleasedOutdated: true} }

func fingerprint(values ...any) uint64 {
	hash := sha256.Sum256(fmt.Appendln(nil, values...))
	return max(1, binary.LittleEndian.Uint64(hash[:]))
}

// readReleased returns nil if there is no such file.
func (c *Counter) readReleased(path string) (*released, error) {
	r := &released{path: path}
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var data []byte
	if err == nil {
		r.moved = info.ModTime()
		data, err = disk.ReadFile(c.fs, path)
	}
	if err != nil && !disk.Unreadable(err) {
		return nil, fmt.Errorf("reading the platform counter of release 0.1.0: %w", err)
	}
	if err == nil {
		r.reading = newestReading(data, 0)
	}
	r.lost = r.writes == 0 && (err != nil || len(data) > 0)
	return r, nil
}

// findReleased looks for the node's counter of release 0.1.0, and judges which counter vouches.
func (c *Counter) findReleased(node, dataDir string) error {
	path := filepath.Join(c.dir, releasedName(node))
	r, err := c.readReleased(path)
	if err == nil && (r == nil || r.last.Sync == 0 && !r.lost) { // That release may have begun one in the place of a hidden one.
		var hidden *released
		hidden, err = c.readReleased(path + hiddenSuffix)
		r = cmp.Or(hidden, r)
	}
	if err != nil {
		return err
	} else if r == nil {
		c.kept = c.found.gone()
		return nil
	}
	r.dataDir = dataDir
	c.released, c.kept = r, c.found
	if r.finding, err = c.judgeOrder(); err != nil {
		return err
	}
	if of := fingerprint(r.reading); r.Of != of { // That release has had the folder since.
		r.Of, r.Folder, r.Ledger = of, 0, 0
	}
	c.lookAtFolder()
	return nil
}

// judgeOrder finds out which counter advanced last, if that can be known.
func (c *Counter) judgeOrder() (finding, error) {
	r, before := c.released, c.found
	noted, removed := before != finding{}, c.outdatedBy(before)
	// A counter that was lost begins at a random number. One that has merely fallen back has not advanced.
	stood := r.last.Start>>startBits == before.Last.Start>>startBits && !before.Last.Before(r.last)
	f := finding{Last: r.last, Start: c.start}
	switch {
	case r.last == Stamp{} && !r.lost:
		f.ReleasedOutdated = true
	case noted && !r.lost && stood, noted && r.lost && !removed && before.Last == Stamp{}:
		f = before
	case noted && !r.lost && (removed || before.Last != Stamp{}):
		f.OwnOutdated = true
	default:
		own, err := c.file.Stat()
		if err != nil {
			return f, fmt.Errorf("reading the platform counter: %w", err)
		}
		f.OwnSeemsOld = r.advancedAfter(own.ModTime(), r.moved) && !copiedSince(c.dir, r.dataDir, r.moved)
		f.ReleasedSeemsOld = c.advancedAfter(r.moved, own.ModTime()) && !copiedSince(c.dir, r.dataDir, own.ModTime())
	}
	return f, nil
}

// advancedAfter tells whether a counter whose file was last written at one time has advanced after another.
// The last write may instead have counted a start that vouched for nothing.
func (r reading) advancedAfter(moment, written time.Time) bool {
	return r.last.Sync > 0 && r.last.Start == r.start && written.After(moment)
}

// lookAtFolder judges the data folder, unless it is the one that has been found in place before.
func (c *Counter) lookAtFolder() {
	r := c.released
	if folder := identify(r.dataDir); folder != r.Folder && (!r.used() || stayedInPlace(c.dir, r.dataDir, r.moved)) && folder != 0 {
		r.Folder, r.Ledger = folder, 0
	}
}

// used tells whether the node has been started. If not, it has vouched for nothing.
func (r *released) used() bool { return r.start > 1 }

// NeededByRelease tells whether release 0.1.0 may still trust the node's disk, which it cannot once the
// counter has advanced.
func (c *Counter) NeededByRelease() bool {
	return c.released != nil && !c.outdatedBy(c.released.finding)
}

// BeforeWriting durably keeps what the files' times show. Call it each time before the data folder is opened.
func (c *Counter) BeforeWriting() error {
	if !c.NeededByRelease() {
		return nil
	}
	if c.lookAtFolder(); c.released.finding == c.kept {
		return nil
	}
	_, err := c.Begin() // so that this write cannot be taken for an advance
	return err
}

// NoteLedger takes values that describe what the opened ledger holds. Call it before Begin. The times of the
// files say nothing after the first start, so from then on this shows whether they have been written over.
func (c *Counter) NoteLedger(values ...any) {
	if r := c.released; r != nil && r.Folder != 0 && r.Folder == identify(r.dataDir) {
		if r.Ledger == 0 {
			r.Ledger = fingerprint(values...)
		}
		r.ledgerDiffers = r.Ledger != fingerprint(values...)
	}
}

// outdatedBy tells whether the node's own counter has advanced after the old one that a finding describes.
func (c *Counter) outdatedBy(f finding) bool {
	return f.ReleasedOutdated || c.last.Sync > 0 && c.last.Start > f.Start
}

// ownVouches tells whether release 0.1.0 is known to have signed nothing since a stamp of the node's own counter.
func (c *Counter) ownVouches(stamp Stamp) bool {
	return !c.NeededByRelease() || stamp.Start > c.released.Start
}

// releasedVouches tells whether the counter of release 0.1.0 vouches for a stamp, and for the folder that has it.
func (c *Counter) releasedVouches(stamp Stamp) bool {
	r := c.released
	return c.NeededByRelease() && r.fits(stamp) && (c.last.Sync == 0 || r.OwnOutdated) &&
		(!r.hidden() || c.vote.Term > 0) && // Otherwise release 0.2.0 has cleared the note of the vote.
		r.Folder != 0 && r.Folder == identify(r.dataDir) && !r.ledgerDiffers
}

// fits tells whether this node's disk could have a stamp. Another node's could too.
func (r *released) fits(stamp Stamp) bool {
	if r.last == (Stamp{}) || stamp.Before(r.last) || stamp.Start > r.start {
		return false
	}
	if stamp.Start == r.last.Start {
		return stamp.Sync-r.last.Sync <= releasedLead
	}
	return stamp.Sync <= releasedLead
}

// MayOwn tells whether nothing shows a stamp to be old or another node's, on a node that release 0.1.0 has run.
// It proves nothing unless Trusts agrees.
func (c *Counter) MayOwn(stamp Stamp) bool {
	r := c.released
	return c.NeededByRelease() && (r.fits(stamp) && !r.ReleasedSeemsOld || c.fits(stamp) && !r.OwnOutdated && !r.OwnSeemsOld)
}

// hiddenSuffix ends the name of an old counter that only this release may go by.
const hiddenSuffix = ".before-vote"

func (r *released) hidden() bool { return strings.HasSuffix(r.path, hiddenSuffix) }

// hideReleased keeps the old counter from the earlier releases, which would not know of a vote that this one notes.
func (c *Counter) hideReleased() error {
	r := c.released
	if r == nil || r.hidden() {
		return nil
	}
	if err := errors.Join(c.fs.Rename(r.path, r.path+hiddenSuffix), disk.SyncDir(c.fs, c.dir)); err != nil {
		c.failed = fmt.Errorf("renaming the platform counter of release 0.1.0: %w", err)
		return c.failed
	}
	r.path += hiddenSuffix
	return nil
}

// dropReleased durably removes the old counter, before the node signs what that would not know of. It would
// otherwise vouch for a backup from the day of the upgrade, to release 0.1.0 or if the new one is lost.
func (c *Counter) dropReleased() error {
	if c.released == nil {
		return nil
	}
	var err error
	for _, suffix := range [...]string{hiddenSuffix, ""} {
		if failed := c.fs.Remove(strings.TrimSuffix(c.released.path, hiddenSuffix) + suffix); !errors.Is(failed, os.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if err = errors.Join(err, disk.SyncDir(c.fs, c.dir)); err != nil {
		c.failed = fmt.Errorf("removing the platform counter of release 0.1.0: %w", err)
		return c.failed
	}
	c.released, c.kept = nil, c.kept.gone()
	return nil
}
