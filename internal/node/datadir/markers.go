package datadir

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// markersLast makes the names in a folder durable before Pebble creates a marker there. Pebble names a
// new manifest and the marker that points to it under one sync of the folder, so a file system that
// does not keep names in order could keep only the marker, and a loss of power would cost the state.
type markersLast struct{ vfs.FS }

func (fs markersLast) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "marker.manifest.") {
		if err := disk.SyncDir(fs, fs.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(path, category)
}

func (fs markersLast) Unwrap() vfs.FS { return fs.FS }
