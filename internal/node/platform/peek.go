package platform

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/merkle"
)

// Peek returns the stamp of a counter's last advance, and the last checkpoint that its node may have signed. Both are zero if
// the platform's folder has no such counter. It changes nothing.
func Peek(dir string, owner Owner) (last Stamp, mark merkle.Prefix, err error) {
	c, err := OpenCounter(vfs.Default, dir, owner)
	if err != nil {
		return last, mark, err
	}
	return c.last, merkle.Prefix{Size: c.extent.MarkSize, Root: c.extent.MarkRoot}, c.Close()
}
