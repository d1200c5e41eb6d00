//go:build !unix

package files

import "os"

// IsReadOnly tells whether this program may make no file in a folder, which it makes if need be.
func IsReadOnly(dir string) bool {
	_ = MakeDir(dir) // If that fails, so does the probe.
	probe, err := os.MkdirTemp(dir, "probe-")
	return err != nil || os.Remove(probe) != nil
}
