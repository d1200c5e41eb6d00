package ledger

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
)

// A node whose log is missing may need a snapshot before there is a leader, and a snapshot moves the base. So the
// base that the log fits is kept, until the first Write. If the log is put back before that, the ledger returns
// to that base. It has promised nothing in between, and is as it would be had the log never been away.

const awaitedName = "base.awaited"

func (l *Ledger) awaitedPath() string { return l.log.fs.PathJoin(l.log.dir, awaitedName) }

// passOverWreck is salvage, but leaves the log's files as they are, and keeps their base. The ledger must then be closed.
func (l *Ledger) passOverWreck(w *wreck) error {
	if !w.baseless && !l.awaiting.Load() {
		if err := disk.ReplaceFile(l.log.fs, l.awaitedPath(), l.bases.last.encode()); err != nil {
			return err
		}
	}
	if err := l.log.keepDropped(w); err != nil {
		return err
	}
	l.log.setChain(nil, w.left)
	l.wreck.Store(nil)
	return l.saveTip()
}

// returnToAwaited makes the kept base the present one, if there is one and its log is back.
func (l *Ledger) returnToAwaited() error {
	data, err := disk.ReadFile(l.log.fs, l.awaitedPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil && !disk.Unreadable(err) {
		return err
	}
	l.awaiting.Store(true)
	old, _ := parseBase(data) // Without it the node goes on from the snapshot.
	present := l.bases.last
	// Release 0.2.0 writes without removing the file.
	if old == nil || present == nil || present.hardState.stamp != (platform.Stamp{}) && present.hardState.stamp != old.hardState.stamp {
		return nil
	}
	if fits, err := logFits(l.log.fs, l.log.dir, l.options, old); !fits || err != nil {
		return err
	}
	var holes spanSet
	holes.spans.Store(&present.holes)
	old.holes = holes.within(Span{End: old.stretch.First})
	old.format, old.hashes = present.format, present.hashes
	if err := l.bases.save(old); err != nil {
		return err
	}
	l.options.Log.Info("the ledger's log is back, so the ledger goes on from it and not from the snapshot")
	return l.stopAwaiting()
}

// logFits tells whether a folder has a log that is whole from a base on.
func logFits(fs vfs.FS, dir string, options Options, b *base) (bool, error) {
	trial := newLedger(fs, dir, options)
	_, intact, matches, err := trial.loadLog(b, false)
	return intact && matches && !trial.log.absent(), errors.Join(err, trial.closeFiles())
}

// stopAwaiting durably removes the kept base, if there is one.
func (l *Ledger) stopAwaiting() error {
	if !l.awaiting.Load() {
		return nil
	}
	if err := errors.Join(l.log.fs.RemoveAll(l.awaitedPath()), disk.SyncDir(l.log.fs, l.log.dir)); err != nil {
		return err
	}
	l.awaiting.Store(false)
	return nil
}
