package datadir

import (
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

// Touch reads a byte of the state and of the archive past the page cache. It returns once their volumes have answered, in whatever way.
// An idle node reads neither, so a volume that hangs would show in nothing else.
func (c Config) Touch() {
	c.touch(c.State().Dir)
	c.touch(c.path("ledger/archive"))
}

// touch tells whether it has read a file, or the first that it can in a folder.
func (c Config) touch(path string) bool {
	info, err := c.FS.Stat(path)
	switch {
	case err == nil && info.IsDir():
		names, _ := c.FS.List(path)
		slices.Sort(names)
		return slices.ContainsFunc(names, func(name string) bool { return c.touch(c.FS.PathJoin(path, name)) })
	case err != nil || !info.Mode().IsRegular() || info.Size() == 0: // To open and close a lock file would release it.
		return false
	}
	file, err := c.FS.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return (&disk.Readback{FS: c.FS}).Read(path, file, make([]byte, 1), 0) == nil
}
