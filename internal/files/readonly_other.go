//go:build !unix

package files

import "os"

// IsReadOnly tells whether this program may make no file in a folder, which it makes if need be.
func IsReadOnly(dir string) bool {
	if err := MakeDir(dir); err != nil {
		return forbids(err)
	}
	probe, err := os.MkdirTemp(dir, "probe-")
	if err == nil {
		err = os.Remove(probe)
	}
	return forbids(err)
}
