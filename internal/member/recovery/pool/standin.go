package pool

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
)

// A ledger writes to its folder as it opens, and a state makes a lock in its own. So the pool opens stand-ins in the
// system's temporary folder. That leaves a source as it is, and serves a disk that is mounted read-only.

// newStandIn returns an empty folder that lasts until the pool is closed.
func (p *Pool) newStandIn() (string, error) {
	dir, err := os.MkdirTemp("", "tidewater-pool-")
	if err == nil {
		p.closers = append(p.closers, func() error { return os.RemoveAll(dir) })
	}
	return dir, err
}

// mirror links to a folder's packs, which are never written to, and copies its other files. It goes on after a failure.
func mirror(from, to string) error {
	return eachFile(from, to, func(source, target string, info fs.FileInfo) error {
		if _, isPack := pack.ParseName(info.Name()); isPack {
			return os.Symlink(source, target)
		} else if !info.Mode().IsRegular() {
			return nil
		}
		err := vfs.Copy(vfs.Default, source, target)
		if disk.Unreadable(err) {
			return errors.Join(err, copyAround(source, target))
		}
		return err
	})
}

// copyAround copies the pages of a file that the medium has not lost.
func copyAround(source, target string) error {
	file, err := vfs.Default.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	data, _, err := disk.ReadAround(file)
	if err != nil {
		return err
	}
	return os.WriteFile(target, data, 0o600)
}

// mirrorState links to all files under a state's folder but the lock.
func mirrorState(from, to string) error {
	return eachFile(from, to, func(source, target string, info fs.FileInfo) error {
		if info.IsDir() {
			return mirrorState(source, target)
		} else if info.Name() == "lock" {
			return nil
		}
		return os.Symlink(source, target)
	})
}

// eachFile makes the folder to, and visits all that the folder from holds, if that exists.
func eachFile(from, to string, visit func(source, target string, info fs.FileInfo) error) error {
	from, err := filepath.Abs(from)
	if err := cmp.Or(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	all, failed := os.ReadDir(from)
	if errors.Is(failed, fs.ErrNotExist) {
		return nil
	}
	for _, file := range all {
		source := filepath.Join(from, file.Name())
		info, err := os.Stat(source)
		if err == nil {
			err = visit(source, filepath.Join(to, file.Name()), info)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}
