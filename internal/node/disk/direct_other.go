//go:build !linux

package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openDirect(uintptr) *os.File { return nil }

func readDirect(file vfs.File, pages []byte, offset int64) (int, error) {
	return file.ReadAt(pages, offset)
}

func surelyAt(string, uintptr) bool { return false }
