//go:build !unix

package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// differ is false on systems that do not let an open file be replaced.
func differ(_, _ os.FileInfo) bool { return false }

// Deleted tells whether an open file or folder is known to have no name left.
func Deleted(vfs.File) bool { return false }

// Owner returns zeros, since files have no user and group here.
func Owner(os.FileInfo) (user, group uint64) { return 0, 0 }
