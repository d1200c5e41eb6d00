package ledger

import (
	"errors"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/platform"
)

// moveAway renames the files that match some patterns, and returns what renames them back.
func moveAway(t *testing.T, patterns ...string) (putBack func()) {
	for _, pattern := range patterns {
		eachFile(t, pattern, func(path string) error { return os.Rename(path, path+".1") })
	}
	return func() {
		for _, pattern := range patterns {
			eachFile(t, pattern+".1", func(path string) error { return os.Rename(path, strings.TrimSuffix(path, ".1")) })
		}
	}
}

// mendAlone does what a node does about its holes when no peer can help.
func (d *driver) mendAlone() {
	for range 2 {
		must(d.t, errors.Join(d.Inspect(), d.FindStrays(), d.UseRemnants()))
		scrub(d.t, d.Ledger)
	}
	must(d.t, d.UseRemnants())
}

func TestAnArchiveFileThatIsPutBackCostsNoLaterEntry(t *testing.T) {
	for _, moved := range [][]string{{"archive/*.entries"}, {"archive/*.entries", "archive/*.index"}} {
		for _, size := range []uint64{0, 58, 150} { // no new entry, some in the same file, and some in later files
			for _, running := range []bool{false, true} {
				d, _, _ := twins(t, 38)
				d.reopen()
				d.grow(48)
				must(t, d.closeFiles())
				putBack := moveAway(t, moved...)
				d.open()
				must(t, d.Inspect())
				d.grow(size)
				if d.reopen(); running {
					d.grow(d.Size() + 1)
					putBack()
					d.mendAlone()
					d.reopen()
				} else {
					must(t, d.Close())
					putBack()
					d.open()
				}
				d.mendAlone()
				if err := differs(d.Ledger, d.synced); err != nil || !d.Whole() {
					t.Fatalf("%v, size %d, running %t: the holes are %v: %v", moved, size, running, d.Missing(), err)
				}
				eachFile(t, "*"+missedSuffix, os.Remove)
				must(t, d.UseRemnants())
				eachFile(t, "*", func(path string) error {
					if strings.HasSuffix(path, remnantSuffix) {
						t.Errorf("%s outlasts the holes and the note", path)
					}
					return nil
				})
				must(t, d.Close())
			}
		}
	}
}

// The new file can be overwritten in place, so that the hole closes before the next one is noticed.
func TestARemnantStaysUntilTheArchiveGivesItsEntriesBack(t *testing.T) {
	d, _, _ := twins(t, 38)
	must(t, d.Close())
	old, err := os.ReadFile(archivePath(32, false))
	must(t, errors.Join(err, os.Remove(archivePath(32, false))))
	d.open()
	d.grow(58)
	d.reopen()
	must(t, os.WriteFile(archivePath(32, false), old, 0o600))
	_, err = d.Check(d.Missing()[0], math.MaxInt)
	must(t, errors.Join(err, d.UseRemnants()))
	d.mendAlone()
	must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
}

func TestAHoleDoesNotGiveUpAMissingLog(t *testing.T) {
	for _, filled := range []bool{false, true} {
		d, peer, _ := twins(t, 70)
		d.reopen()
		d.withTail()
		must(t, d.closeFiles())
		putBack := moveAway(t, "*.log", "archive/*.entries")
		l, err := Open(vfs.Default, folder, Tiny())
		must(t, err)
		if must(t, l.Inspect()); filled {
			peer.grow(l.Committed())
			fill(t, l, peer.Ledger)
		}
		must(t, l.Close())
		putBack()
		d.open()
		d.mendAlone()
		must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
	}
}

// A node whose state cannot be replayed takes a snapshot even if there is no leader.
func TestASnapshotDoesNotGiveUpAMissingLog(t *testing.T) {
	for _, written := range []bool{false, true} {
		for _, ahead := range []uint64{0, 20, 60} {
			d, peer, _ := twins(t, 70)
			d.reopen()
			d.withTail()
			peer.grow(peer.Size() + ahead)
			snapshot, err := peer.Base(peer.Size())
			must(t, errors.Join(err, d.closeFiles()))
			putBack := moveAway(t, "*.log")
			must(t, Rebase(vfs.Default, folder, Tiny(), snapshot))
			l, err := Open(vfs.Default, folder, Tiny())
			if must(t, err); l.Size() != snapshot.End() || !l.Damaged() && l.Stamp() == d.synced.stamp {
				t.Fatalf("with a snapshot at %d it has %d entries, and the stamp %v", snapshot.End(), l.Size(), l.Stamp())
			}
			if written {
				next := d.synced.entries[:1]
				l.Append(next, leafHashes(next))
				must(t, l.Write(l.Cut(platform.Stamp{})))
			}
			must(t, l.Close())
			eachFile(t, "*.log", os.Remove)
			putBack()
			if d.open(); !written {
				must(t, differs(d.Ledger, d.synced))
				d.grow(200)
				d.reopen()
				must(t, differs(d.Ledger, d.synced))
			} else if d.Size() != snapshot.End() || d.Stamp() == d.synced.stamp {
				t.Fatalf("a log that came too late has brought %d entries and the stamp %v", d.Size(), d.Stamp())
			}
			must(t, d.Close())
		}
	}
}

func TestAnEmptyFileIsNoLogThatHasComeBack(t *testing.T) {
	d, peer, _ := twins(t, 70)
	peer.grow(200)
	snapshot, err := peer.Base(peer.Size())
	must(t, errors.Join(err, d.Close()))
	eachFile(t, "*.log", func(path string) error { return os.Truncate(path, 0) })
	must(t, Rebase(vfs.Default, folder, Tiny(), snapshot))
	if d.open(); d.Size() != snapshot.End() {
		t.Errorf("after a snapshot at %d it has %d entries", snapshot.End(), d.Size())
	}
	must(t, d.Close())
}
