package feed

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tidewater.example/tidewater/internal/files"
)

// ErrRotated means that the file of a feed's events was renamed or removed while the feed had it open.
var ErrRotated = errors.New("the output's file was renamed or removed, as by a log rotation, so the cursor stays where it was: start the feed again, with its output in the new file")

// Settler returns what makes all that was written to out safe from a crash. It returns nil for a pipe, a socket or a
// file that has no name: their reader may die with any amount read and not handled.
func Settler(out *os.File) func() error {
	switch info, err := out.Stat(); {
	case err != nil:
	case info.Mode().IsRegular() && hasName(info):
		return fileSettler(out)
	case info.Mode()&fs.ModeCharDevice != 0:
		return func() error { return nil }
	}
	return nil
}

// fileSettler wants the file to keep its name until after each sync. A rotation renames the file, compresses it and
// then removes it, so events that come after the rename may be in a file that has a name, and yet be in no copy.
func fileSettler(out *os.File) func() error {
	first, err := files.PresentName(out)
	if err == nil {
		_ = files.SyncDir(filepath.Dir(first)) // The shell may just have made the file, in a folder that this user cannot open.
	}
	return func() error {
		if err := out.Sync(); err != nil {
			return err
		}
		info, err := out.Stat()
		if err != nil {
			return err
		}
		if name, _ := files.PresentName(out); name != first || !hasName(info) {
			return ErrRotated
		}
		return nil
	}
}

func hasName(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 0
}
