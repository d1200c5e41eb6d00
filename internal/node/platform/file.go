package platform

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// valueFile holds the counter, in the counter's folder.
const valueFile = "value.counter"

func (c *Counter) path() string { return c.fs.PathJoin(c.home, valueFile) }

// find returns what has the counter's name, if anything, and where its value is.
func (c *Counter) find() (named os.FileInfo, path string, err error) {
	if named, err = c.stat(c.home); err != nil || named != nil && named.IsDir() {
		return named, c.path(), err
	}
	path, err = c.earlierFile(named)
	return named, path, err
}

// peek reads the counter as any release has left it, and changes nothing.
func (c *Counter) peek() error {
	_, path, err := c.find()
	if err != nil {
		return err
	}
	data, err := disk.ReadFile(c.fs, path)
	if err == nil {
		c.value = decode(data, c.place)
	} else if !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return err
	}
	c.claimed = path == c.path()
	_, err = c.inherit()
	return err
}

// Claimed tells whether a release since 0.4.0 has taken the counter over.
func (c *Counter) Claimed() bool { return c.claimed }

// Claim durably takes the counter over, so that no release before 0.4.0 can start with it. Every method that changes
// the counter does this first.
func (c *Counter) Claim() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	if c.file != nil || c.failed != nil {
		return c.failed
	}
	err := c.load()
	if err == nil {
		err = c.takeOverFirst()
	}
	if err != nil {
		c.failed = fmt.Errorf("opening the platform counter: %w", err)
	}
	c.claimed = c.claimed || err == nil
	return c.failed
}

// load opens the counter's file, in a folder that it makes if need be, and reads what the disk holds of it.
func (c *Counter) load() error {
	named, path, err := c.find()
	if err == nil && path != c.path() {
		err = c.makeHome(named)
	}
	if err == nil {
		err = disk.SyncDir(c.fs, c.dir)
	}
	if err != nil {
		return err
	}
	file, data, err := openDurably(c.fs, c.home, c.path())
	if disk.Unreadable(err) {
		// A page that can still be read may be a step behind, and vouch for an old disk. So all of it counts as lost.
		if err = c.fs.Rename(c.path(), c.path()+disk.SetAsideSuffix); err == nil {
			file, data, err = openDurably(c.fs, c.home, c.path())
		}
	}
	if err != nil {
		return err
	}
	if c.folder, err = c.fs.OpenDir(c.dir); err != nil {
		return errors.Join(err, file.Close())
	}
	c.file, c.pages, c.value = file, disk.NewOverwriter(c.fs), decode(data, c.place)
	return nil
}

// openDurably opens a file, and returns what the disk holds of it. The last process may have died before its sync,
// or of a failed one, which leaves a page in the cache that no later sync writes.
func openDurably(fs vfs.FS, dir, path string) (vfs.File, []byte, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	data := make([]byte, 2*counterPageBytes)
	if err = errors.Join(file.SyncData(), disk.SyncDir(fs, dir)); err == nil {
		err = (&disk.Readback{FS: fs}).Read(path, file, data, 0)
	}
	if err != nil && !errors.Is(err, io.EOF) { // A new counter is short, and the rest counts as zeros.
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, data, nil
}

func (c *Counter) save() error {
	if c.failed != nil {
		return c.failed
	}
	c.writes++
	offset := c.encode(&c.page, c.place)
	if err := c.pages.Overwrite(c.file, c.page[:], offset); err != nil {
		c.failed = fmt.Errorf("advancing the platform counter in %s: %w", c.path(), err)
	}
	return c.keepName()
}

// keepName writes the counter again if its file has been removed or replaced. The next start would otherwise
// find no counter and trust no disk, or find an old one and trust an old disk.
//
// If the whole folder is another, the next start may find either. Both have the counter then, and it moves no more.
func (c *Counter) keepName() error {
	if c.failed != nil || c.file == nil {
		return c.failed
	}
	err := disk.StillAt(c.fs, c.path(), c.file)
	if errors.Is(err, disk.ErrRemoved) {
		err = c.putBack()
	}
	if err != nil {
		// This is no damage that a node could mend by opening its stores again, so the cause is only quoted.
		c.failed = fmt.Errorf("keeping the platform counter in %s: %s", c.path(), err.Error())
	}
	return c.failed
}

// strangerSuffix ends the name of a copy of a file that had taken the counter's place.
const strangerSuffix = ".replaced"

func (c *Counter) putBack() error {
	named, path, err := c.find()
	if err != nil {
		return err
	}
	if stranger, err := disk.ReadFile(c.fs, path); err == nil && decode(stranger, c.place).last.Sync > 0 {
		if c.last.Sync == 0 { // That is the true one, then.
			return errors.New("a counter that has been used has taken the place of this new one; start the node again")
		}
		if err := disk.ReplaceFile(c.fs, c.home+strangerSuffix, stranger); err != nil {
			return err
		}
	}
	if path != c.path() {
		if err := errors.Join(c.makeHome(named), disk.SyncDir(c.fs, c.dir)); err != nil {
			return err
		}
	}
	data := make([]byte, 2*counterPageBytes)
	copy(data[c.encode(&c.page, c.place):], c.page[:])
	if err := disk.ReplaceFile(c.fs, c.path(), data); err != nil {
		return err
	}
	if err := disk.StillAt(c.fs, c.dir, c.folder); err != nil {
		return err
	}
	file, err := c.fs.OpenReadWrite(c.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(c.pages.Close(), c.file.Close())
	c.file, c.pages = file, disk.NewOverwriter(c.fs)
	return err
}
