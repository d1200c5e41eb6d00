package ledger

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
)

// peekBase returns the newest intact base in a folder, or nil.
func peekBase(fs vfs.FS, dir string) (newest *base, err error) {
	for i := range 2 {
		data, err := disk.ReadFile(fs, fs.PathJoin(dir, baseName(i)))
		if err != nil && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
			return nil, err
		}
		if b, _ := parseBase(data); b != nil && (newest == nil || b.generation > newest.generation) {
			newest = b
		}
	}
	return newest, nil
}

// PeekStamp returns the stamp of the ledger in a folder, and writes nothing. It is zero if the log is damaged or missing.
func PeekStamp(fs vfs.FS, dir string, options Options) (stamp platform.Stamp, err error) {
	newest, err := peekBase(fs, dir)
	if newest == nil {
		return stamp, err
	}
	trial := newLedger(fs, dir, options.withDefaults())
	_, intact, matches, err := trial.loadLog(newest, false)
	if intact && matches && !trial.log.absent() {
		stamp = trial.log.tip.hardState.stamp
	}
	return stamp, errors.Join(err, trial.closeFiles())
}
