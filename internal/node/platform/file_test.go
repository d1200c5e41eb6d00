package platform

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/nodedir"
)

func TestACounterWhoseFileIsRemovedOrReplacedIsWrittenAgain(t *testing.T) {
	for _, harm := range []string{"removed", "replaced by an old copy", "removed while idle", "removed with its folder", "replaced by a plain file", "in a replaced folder"} {
		t.Run(harm, func(t *testing.T) {
			home := &nodedir.Node{DataDir: t.TempDir(), Settings: nodedir.Settings{Name: owner.Node, Platform: t.TempDir() + "/platform"}}
			dir := home.Settings.Platform
			folder := filepath.Join(dir, owner.folderName())
			path := filepath.Join(folder, valueFile)
			c, err := OpenNodeCounter(vfs.Default, genesis, home)
			check(t, err)
			start, err := c.Begin()
			check(t, err, c.Advance(Stamp{start, 1}, Extent{}))
			old, err := os.ReadFile(path)
			check(t, err, c.Advance(Stamp{start, 2}, Extent{}))

			switch harm {
			case "replaced by an old copy":
				check(t, disk.ReplaceFile(vfs.Default, path, old))
			case "in a replaced folder":
				check(t, os.Rename(dir, dir+".hidden"), os.MkdirAll(folder, 0o700), os.WriteFile(path, old, 0o600))
			case "removed with its folder":
				check(t, os.Rename(folder, folder+".gone"))
			case "replaced by a plain file":
				c.saving.Lock()
				check(t, os.RemoveAll(folder), os.WriteFile(folder, old, 0o600))
				c.saving.Unlock()
			default:
				check(t, os.Remove(path))
			}
			last := Stamp{start, 2}
			if harm != "removed while idle" {
				last.Sync++
				if err := c.Advance(last, Extent{}); (err != nil) != (harm == "in a replaced folder") {
					t.Fatalf("advancing gives %v", err)
				}
			}
			_ = c.Close()
			if kept, err := os.ReadFile(folder + strangerSuffix); harm == "replaced by an old copy" && !bytes.Equal(kept, old) {
				t.Errorf("the file that it replaced is not kept (%v)", err)
			}

			c, err = OpenCounter(vfs.Default, dir, owner)
			check(t, err)
			defer c.Close()
			if _, err := c.Begin(); err != nil || c.Trusts(Stamp{start, 1}) || !c.Trusts(last) {
				t.Errorf("the next start finds %v, and the node had signed at %v (%v)", c.last, last, err)
			}
		})
	}
}

func FuzzCounterFile(f *testing.F) {
	var page [counterPageBytes]byte
	(&value{writes: 2, start: 7, votedIn: 3, extent: Extent{Term: 3, LastTerm: 2, Size: 50}}).encode(&page, 0)
	f.Add(page[:400])
	f.Add(earlierPages(0, earlierRecord{1, 2, 7, Stamp{6, 1}}, voteNote{3, Stamp{5, 1}}, extentNote{3, 2, 50})[:400])
	f.Fuzz(func(t *testing.T, data []byte) {
		var page [counterPageBytes]byte
		read, again := decode(data, 0), make([]byte, 2*counterPageBytes)
		if copy(again[read.encode(&page, 0):], page[:]); read.writes > 0 && decode(again, 0) != read {
			t.Error("what was read is not written the same")
		}
	})
}

// After a failed sync the cache is a step ahead of the disk. A start that believed it would write over the one page
// that has the last value which the node vouched for.
func TestAStartAfterAFailedSyncLeavesTheLastSyncedPageAlone(t *testing.T) {
	refuse, garble := false, false
	fs := &disktest.PageCache{FS: vfs.NewMem(), Refuse: func(string) bool { return refuse }, Garble: func(string) bool { return garble }}
	c, start, _ := beginCounter(t, fs)
	advance(t, c, Stamp{start, 1})
	advance(t, c, Stamp{start, 2})
	if refuse = true; c.Advance(Stamp{start, 3}, Extent{}) == nil {
		t.Fatal("the sync did not fail")
	}
	refuse, garble = false, true // the power fails during the next start's first write
	next, _, _ := beginCounter(t, fs)
	garble = false
	check(t, c.Close(), next.Close(), fs.Evict())
	if c, _, last := beginCounter(t, fs); c.Trusts(Stamp{start, 1}) || last != (Stamp{start, 2}) {
		t.Errorf("the counter has fallen back to %v", last)
	}
}

func TestANewCounterLeavesTheTrueOneThatComesBack(t *testing.T) {
	home := &nodedir.Node{DataDir: t.TempDir(), Settings: nodedir.Settings{Name: owner.Node, Platform: t.TempDir() + "/platform"}}
	dir := home.Settings.Platform
	begin := func() (*Counter, uint64) {
		c, err := OpenNodeCounter(vfs.Default, genesis, home)
		check(t, err)
		start, err := c.Begin()
		check(t, err)
		return c, start
	}
	c, start := begin()
	check(t, c.Advance(Stamp{start, 1}, Extent{}), c.Close(), os.Rename(dir, dir+".true"))
	c, _ = begin()
	check(t, os.Rename(dir, dir+".wrong"), os.Rename(dir+".true", dir))
	_ = c.Close() // It looks at its name once more.
	c, _ = begin()
	defer c.Close()
	if !c.Trusts(Stamp{start, 1}) {
		t.Error("the true counter is gone")
	}
}
