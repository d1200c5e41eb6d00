package node

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// Migrate builds this release's state for the node of release 0.1.0 whose folder is dir, and returns its size.
// That node may be running.
func Migrate(dir string, log *slog.Logger) (size uint64, err error) {
	home, err := nodedir.Load(dir)
	if err != nil {
		return 0, err
	}
	return datadir.MigrateEarly((&node{Options: Options{FS: vfs.Default, Log: log}, home: home}).folder())
}
