package ledger

import (
	"errors"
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

func TestAHoleDoesNotGiveUpAMissingLog(t *testing.T) {
	for _, filled := range []bool{false, true} {
		d, peer, _ := twins(t, 70)
		d.reopen()
		d.withTail()
		must(t, d.closeFiles())
		putBack := moveAway(t, "*.log", "archive/*.pack")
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
