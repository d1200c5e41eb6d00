//go:build !unix

package disk

import "os"

// differ is false on systems that do not let an open file be replaced.
func differ(_, _ os.FileInfo) bool { return false }
