package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/disk"
)

// spareBytes is the least room that a snapshot leaves free on a disk, since a full disk stops its node.
const spareBytes = 256 << 20

// Disk is a Shelf in a folder of a node. bucket.OpenFolder reads the same files.
type Disk struct {
	FS  vfs.FS
	Dir string
}

// List is as that of a bucket.
func (d Disk) List(_ context.Context, folder string) (objects []bucket.Object, err error) {
	names, err := d.names(folder)
	for _, name := range names {
		info, err := d.FS.Stat(d.FS.PathJoin(d.Dir, folder, name))
		if err != nil {
			return nil, err
		}
		objects = append(objects, bucket.Object{Name: name, Size: info.Size()})
	}
	return objects, err
}

func (d Disk) names(folder string) ([]string, error) {
	names, err := d.FS.List(d.FS.PathJoin(d.Dir, folder))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Read is as that of a bucket. It reads past the page cache.
func (d Disk) Read(_ context.Context, key string, data []byte, offset int64) error {
	file, err := d.FS.Open(d.FS.PathJoin(d.Dir, key))
	if err != nil {
		return err
	}
	defer file.Close()
	return (&disk.Readback{FS: d.FS}).Read(key, file, data, offset)
}

// Write is as that of a bucket. The object is synced when it returns.
func (d Disk) Write(ctx context.Context, key string, from io.Reader, _ int64) error {
	path := d.FS.PathJoin(d.Dir, key)
	data, err := io.ReadAll(from)
	if err := errors.Join(err, ctx.Err(), disk.MakeDir(d.FS, d.FS.PathDir(path))); err != nil {
		return err
	}
	return disk.ReplaceFile(d.FS, path, data)
}

// CheckRoom returns an error unless the disk would stay well clear of full with an upload on it.
func (d Disk) CheckRoom(u *Upload) error {
	needed := uint64(spareBytes)
	for _, r := range u.ranges {
		needed += 2 * r.Bytes
	}
	if usage, err := d.FS.GetDiskUsage(d.Dir); err == nil && usage.AvailBytes < needed {
		return fmt.Errorf("%s has %d MiB free, and needs %d", d.Dir, usage.AvailBytes>>20, needed>>20)
	}
	return nil
}

// KeepOnly removes all other snapshots, and what unfinished uploads have left.
func (d Disk) KeepOnly(kept ...Stored) (failed error) {
	stays := map[string]bool{}
	for _, s := range kept {
		stays[s.String()] = true
	}
	for _, within := range [...]string{folder, rowsFolder} {
		names, err := d.names(within)
		for _, name := range names {
			if _, ours := parseName(name); ours && !stays[name] { // The folder may be the root of a volume that has other uses.
				err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(d.Dir, within, name)))
			}
		}
		failed = errors.Join(failed, err)
	}
	return failed
}
