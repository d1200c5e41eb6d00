//go:build unix

package disk

import (
	"os"
	"syscall"
)

// differ tells whether two files are known not to be the same. A file system in memory does not say.
func differ(a, b os.FileInfo) bool {
	first, firstKnown := a.Sys().(*syscall.Stat_t)
	second, secondKnown := b.Sys().(*syscall.Stat_t)
	return firstKnown && secondKnown && (first.Dev != second.Dev || first.Ino != second.Ino)
}
