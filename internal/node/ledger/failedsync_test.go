package ledger

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// watchedFS tells of each WriteAt.
type watchedFS struct {
	vfs.FS
	wrote func(b []byte)
}

type watchedFile struct {
	vfs.File
	wrote func(b []byte)
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return watchedFile{file, fs.wrote}, err
}

func (f watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.wrote(b)
	return f.File.WriteAt(b, offset)
}

// After a failed sync Linux may keep the pages and mark them clean. The next process reads them, and its
// own sync succeeds without writing them, so they are lost when they leave the cache.
func TestFrameWhoseSyncFailedIsWrittenAgainBeforeItCounts(t *testing.T) {
	memory := vfs.NewMem()
	d := newDriver(t, 1, memory, Tiny())
	d.add(1)
	must(t, d.write())
	place := d.log.frames[len(d.log.frames)-1].place
	frame := make([]byte, place.length)
	_, err := place.file.ReadAt(frame, place.offset)
	must(t, err)
	must(t, d.closeFiles())

	onDisk := false
	d.fs = watchedFS{memory, func(b []byte) { onDisk = onDisk || bytes.Equal(b, frame) }}
	d.open()
	d.add(1)
	must(t, d.write())
	if place = d.log.frames[0].place; !onDisk {
		must(t, disk.Overwrite(place.file, make([]byte, place.length), place.offset))
	}
	must(t, d.closeFiles())
	d.open()
	must(t, differs(d.Ledger, d.synced))
}
