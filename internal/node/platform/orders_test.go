package platform

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/node/nodedir"
)

// history is one node that is run by three releases in some order. Each start that signs is taken to have been
// confirmed by the other nodes, so any of them may follow any other.
type history struct {
	*nodedir.Node
	t       *testing.T
	stamp   Stamp   // on its disk
	old     []Stamp // on every copy of its disk that lacks something which it has signed
	current []Stamp // on those that lack nothing
	signer  string  // the release that signed last
	// misdated names the counter whose file is dated ahead before each start of this release, if any.
	misdated string
	// unordered says that release 0.2.0 has written its counter, and this one has seen no advance of either since.
	unordered, watched bool
}

// unsynced is the real file system without its syncs, which only a power cut needs.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

func (u unsynced) OpenDir(name string) (vfs.File, error) {
	file, err := u.FS.OpenDir(name)
	return unsyncedFile{file}, err
}

func (u unsynced) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := u.FS.OpenReadWrite(name, category, options...)
	return unsyncedFile{file}, err
}

func (h *history) must(err error) {
	if err != nil {
		panic(err)
	}
}

// write changes files of the data folder.
func (h *history) write(names ...string) {
	for _, name := range names {
		h.touch(filepath.Join(h.DataDir, name))
	}
	h.tick()
}

func (h *history) touch(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	h.must(err)
	_, err = file.WriteString("x")
	h.must(errors.Join(err, file.Close()))
}

// tick waits until the file system's clock has moved.
func (h *history) tick() {
	path := filepath.Join(h.Dir, "clock")
	h.touch(path)
	before, _ := changedAt(path)
	for now := before; !now.After(before); now, _ = changedAt(path) {
		time.Sleep(time.Millisecond)
		h.touch(path)
	}
}

// open gives the counter as a release opens it. That of 0.2.0 is this release's, less the look at the other.
func (h *history) open(release string) (c *Counter) {
	fs, dir := unsynced{vfs.Default}, h.Settings.Platform
	var err error
	if release == "0.3.0" {
		if path := filepath.Join(dir, h.misdated); h.misdated != "" {
			_ = os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)) // it may not exist
		}
		c, err = OpenNodeCounter(fs, owner.Ledger, h.Node)
	} else {
		c, err = OpenCounter(fs, dir, owner)
	}
	h.must(err)
	if release == "0.1.0" {
		h.must(c.file.Close())
		c.path, c.place = filepath.Join(dir, "n1.counter"), 0
		h.must(c.load())
		if c.writes == 0 {
			h.must(c.drawFirstStart())
			c.writes, c.last = 1, Stamp{}
		}
	}
	return c
}

// step plays "RELEASE signs", "RELEASE stamps" for a kill before the counter follows, or "RELEASE starts".
func (h *history) step(step string) {
	words := strings.Fields(step)
	release, c := words[0], h.open(words[0])
	h.must(c.BeforeWriting())
	h.write("ledger/1.log", "ledger/1.base", "ledger/1.log")
	c.NoteLedger(h.stamp)
	start, err := c.Begin()
	h.must(err)
	if words[1] != "starts" {
		h.current, h.stamp = append(h.current, h.stamp), Stamp{start, 1}
		h.write("ledger/1.log")
	}
	if first := c.last.Sync == 0; words[1] == "signs" {
		h.must(c.Advance(h.stamp, Reach{}))
		h.old, h.current, h.signer = append(h.old, h.current...), nil, release
		if release == "0.2.0" && first && len(words) == 2 {
			h.must(os.RemoveAll(filepath.Join(h.Settings.Platform, "n1.counter")))
		}
	}
	h.must(c.Close())
	h.tick()
	switch {
	case release == "0.2.0":
		h.unordered, h.watched = true, false
	case release == "0.3.0":
		h.unordered, h.watched = h.unordered && words[1] != "signs", true
	case words[1] == "signs" && h.watched:
		h.unordered = false
	}
}

// judge starts this release after the steps, with every copy that the node's disk has ever had.
func (h *history) judge(steps []string) {
	if h.signer == "0.3.0" {
		c := h.open("0.1.0")
		if slices.ContainsFunc(h.old, func(s Stamp) bool { return c.last != Stamp{} && !s.Before(c.last) && s.Start <= c.start }) {
			h.t.Errorf("after %q release 0.1.0 trusts an old copy", steps)
		}
		h.must(c.Close())
	}
	_, missing := os.Stat(filepath.Join(h.Settings.Platform, "n1.counter"))
	c := h.open("0.3.0")
	h.must(c.BeforeWriting())
	c.NoteLedger(h.stamp)
	_, err := c.Begin()
	h.must(err)
	if slices.ContainsFunc(h.old, c.Trusts) {
		h.t.Errorf("after %q an old copy is trusted", steps)
	}
	// Doubt is left only by a start of an earlier release that signs nothing, or by two counters whose values show no order.
	plain := !slices.ContainsFunc(steps, func(s string) bool { return s == "0.1.0 starts" || s == "0.2.0 starts" })
	unordered := h.unordered && missing == nil
	switch {
	case h.misdated != "" && unordered: // The times may turn the wrong disk away.
	case !c.Trusts(h.stamp) && (plain && !unordered && h.misdated == "" || !c.MayOwn(h.stamp)):
		h.t.Errorf("after %q the node's own disk is not trusted; may own it: %t", steps, c.MayOwn(h.stamp))
	case plain && slices.ContainsFunc(h.old, c.MayOwn):
		h.t.Errorf("after %q an old copy may be the node's own", steps)
	}
	h.must(c.Close())
}

func TestOnlyOneCounterVouchesInEveryOrderOfReleases(t *testing.T) { playOrders(t, 4, "") }

func TestNoFileTimeLetsACounterVouch(t *testing.T) {
	playOrders(t, 3, owner.fileName())
	playOrders(t, 3, "n1.counter")
}

func playOrders(t *testing.T, length int, misdated string) {
	kinds := []string{
		"0.1.0 signs", "0.1.0 starts", "0.2.0 signs", "0.2.0 signs beside the old counter", "0.2.0 starts",
		"0.3.0 signs", "0.3.0 stamps", "0.3.0 starts",
	}
	orders, root := [][]string{nil}, t.TempDir()
	for i := 0; len(orders[i]) < length; i++ {
		for _, kind := range kinds {
			orders = append(orders, append(slices.Clone(orders[i]), kind))
		}
	}
	var playing errgroup.Group
	playing.SetLimit(64)
	for i, steps := range orders {
		playing.Go(func() error {
			dir := filepath.Join(root, fmt.Sprint(i))
			h := &history{t: t, misdated: misdated, Node: &nodedir.Node{Dir: dir, DataDir: dir + "/data", Settings: nodedir.Settings{Name: "n1", Platform: dir}}}
			h.must(os.MkdirAll(dir+"/data/ledger", 0o700))
			h.write("ledger-id", "ledger/spare")
			// This file is dated ahead, so that no pause of the test makes the folder look unused.
			h.must(os.Chtimes(dir+"/data/ledger/spare", time.Time{}, time.Now().Add(time.Hour)))
			for _, step := range append([]string{"0.1.0 signs"}, steps...) {
				h.step(step)
			}
			h.judge(steps)
			return os.RemoveAll(dir)
		})
	}
	check(t, playing.Wait())
}
