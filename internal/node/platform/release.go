package platform

import (
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/version"
)

// releaseFile, in a counter's folder, names the release that last opened the node's data. Releases before 0.5.0 ignore it.
const releaseFile = "release"

// OpenedByThisRelease tells whether Open has succeeded under this release, now or at an earlier start.
func (c *Counter) OpenedByThisRelease() bool {
	name, err := disk.ReadFile(c.fs, c.fs.PathJoin(c.home, releaseFile))
	return err == nil && string(name) == version.Code
}

// Open is Claim for a caller that is about to open the node's data.
func (c *Counter) Open() error {
	err := c.Claim()
	if err == nil && !c.OpenedByThisRelease() {
		// The note only stands in for a lost proof of the directory, so a full disk must not stop the node.
		_ = disk.ReplaceFile(c.fs, c.fs.PathJoin(c.home, releaseFile), []byte(version.Code))
	}
	return err
}
