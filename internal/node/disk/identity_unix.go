//go:build unix

package disk

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// differ tells whether two files are known not to be the same. A file system in memory does not say.
func differ(a, b os.FileInfo) bool {
	first, firstKnown := a.Sys().(*syscall.Stat_t)
	second, secondKnown := b.Sys().(*syscall.Stat_t)
	return firstKnown && secondKnown && (first.Dev != second.Dev || first.Ino != second.Ino)
}

// Deleted tells whether an open file or folder is known to have no name left.
func Deleted(file vfs.File) bool {
	info, err := file.Stat()
	if err != nil {
		return false
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	return known && stat.Nlink == 0
}

// Owner returns the user and the group of a file, or zeros if its file system has none.
func Owner(info os.FileInfo) (user, group uint64) {
	if stat, known := info.Sys().(*syscall.Stat_t); known {
		return uint64(stat.Uid), uint64(stat.Gid)
	}
	return 0, 0
}
