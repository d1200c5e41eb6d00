package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"tidewater.example/tidewater/internal/files"
)

// locks keeps other processes out of a data folder. Its lock file is not enough, since links or mounts can give two data
// folders one part. So each part's folder is locked too. That takes no file, and so changes nothing in a part that is refused.
type locks struct {
	file    io.Closer
	parts   []*os.File
	unlocks []func()
}

// lockParts locks the parts that are on the disk by now, and that it does not hold yet.
func (l *locks) lockParts(c Config) error {
	for _, part := range parts {
		folder, err := os.Open(c.path(part))
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if l.holds(folder) {
			_ = folder.Close() // Nothing has been written.
			continue
		}
		l.parts = append(l.parts, folder)
		// Any other error comes from a file system that cannot lock a folder, such as NFS.
		if unlock, err := files.Lock(folder); err == nil {
			l.unlocks = append(l.unlocks, unlock)
		} else if errors.Is(err, files.ErrLocked) {
			return refusal(fmt.Errorf("%s is in use by another node, and no two may share a folder", folder.Name()))
		}
	}
	return nil
}

func (l *locks) holds(folder *os.File) bool {
	info, _ := folder.Stat() // Without it, no file is the same.
	return slices.ContainsFunc(l.parts, func(part *os.File) bool {
		held, _ := part.Stat()
		return os.SameFile(held, info)
	})
}

// Close unlocks all.
func (l *locks) Close() (err error) {
	for _, unlock := range l.unlocks {
		unlock()
	}
	for _, folder := range l.parts {
		err = errors.Join(err, folder.Close())
	}
	return errors.Join(err, l.file.Close())
}
