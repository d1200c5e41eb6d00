package platform

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/nodedir"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestNoCounterTrustsAnothersStamp(t *testing.T) {
	fs := vfs.NewMem()
	owners := []Owner{owner, {Node: "n2"}, {Ledger: entry.ID{1}, Node: "n1"}}
	var counters []*Counter
	for _, o := range owners {
		c, err := OpenCounter(fs, "platform", o)
		check(t, err)
		_, err = c.Found()
		_, beginning := c.Begin()
		check(t, err, beginning)
		counters = append(counters, c)
	}
	for i, c := range counters {
		for j, other := range counters {
			if c.Trusts(other.last) != (i == j) {
				t.Errorf("the trust of %v in the disk of %v is %t", owners[i], owners[j], i != j)
			}
		}
	}
	check(t, fs.Rename("platform/"+owners[1].fileName(), counterPath))
	if c, _, _ := beginCounter(t, fs); c.Trusts(counters[1].last) {
		t.Error("n2's disk is trusted beside n2's counter under n1's name")
	}
}

func TestADisownedCounterTrustsOnlyLaterDisks(t *testing.T) {
	fs := vfs.NewMem()
	c, start, _ := beginCounter(t, fs)
	advance(t, c, Stamp{start, 1})
	check(t, c.Disown())
	c, later, _ := beginCounter(t, fs)
	if c.Trusts(Stamp{start, 1}) || c.Trusts(Stamp{start, 2}) {
		t.Error("it trusts a disk from before")
	}
	advance(t, c, Stamp{later, 1})
	if c, _, _ = beginCounter(t, fs); !c.Trusts(Stamp{later, 1}) {
		t.Error("it does not trust a disk that was stamped since")
	}
}

// oldNode is a node as release 0.1.0 left it.
type oldNode struct {
	*nodedir.Node
	t *testing.T
}

// tick outlasts the steps of a file system's clock.
const tick = 20 * time.Millisecond

func newOldNode(t *testing.T, start uint64, last Stamp) oldNode {
	dir := t.TempDir()
	n := oldNode{&nodedir.Node{DataDir: filepath.Join(dir, "data"), Settings: nodedir.Settings{Name: "n1", Platform: dir}}, t}
	check(t, os.MkdirAll(n.path("ledger"), 0o700), os.WriteFile(n.path("ledger-id"), nil, 0o600), os.WriteFile(n.path("ledger/1.log"), nil, 0o600))
	time.Sleep(tick)
	record := []byte{1}
	for _, field := range []uint64{9, start, last.Start, last.Sync} {
		record = binary.LittleEndian.AppendUint64(record, field)
	}
	check(t, os.WriteFile(filepath.Join(dir, "n1.counter"), disk.Seal(record, 0, 0), 0o600))
	time.Sleep(tick)
	return n
}

func (n oldNode) path(name string) string { return filepath.Join(n.DataDir, name) }

// start runs one start of the node of that name in a ledger.
func (n oldNode) start(ledger entry.ID, use func(c *Counter, start uint64)) {
	c, err := OpenNodeCounter(vfs.Default, ledger, n.Node)
	check(n.t, err)
	start, err := c.Begin()
	check(n.t, err)
	use(c, start)
	check(n.t, c.Close())
}

func TestAnOldCounterTrustsOnlyTheStampsThatItsDiskCouldHave(t *testing.T) {
	newOldNode(t, 4, Stamp{3, 50}).start(entry.ID{}, func(c *Counter, _ uint64) {
		for stamp, want := range map[Stamp]bool{
			{}: false, {3, 49}: false, {2, 60}: false, {3, 83}: false, {4, 33}: false, {5, 1}: false,
			{3, 50}: true, {3, 82}: true, {4, 1}: true,
		} {
			if c.Trusts(stamp) != want || c.MayOwn(stamp) != want {
				t.Errorf("trust in %v is not %t", stamp, want)
			}
		}
	})
}

func TestAnOldDiskThatHasNotStayedInPlaceIsUnproven(t *testing.T) {
	for name, change := range map[string]func(n oldNode) error{
		"copied in": func(n oldNode) error {
			return errors.Join(os.Rename(n.DataDir, n.DataDir+"2"), os.CopyFS(n.DataDir, os.DirFS(n.DataDir+"2")))
		},
		"moved in": func(n oldNode) error {
			return errors.Join(os.Rename(n.DataDir, n.DataDir+"2"), os.Rename(n.DataDir+"2", n.DataDir))
		},
		"linked in": func(n oldNode) error {
			return errors.Join(os.Rename(n.DataDir, n.DataDir+"2"), os.Symlink(n.DataDir+"2", n.DataDir))
		},
		"copied with the platform": func(n oldNode) error {
			return os.WriteFile(filepath.Join(n.Settings.Platform, keyFile), nil, 0o600)
		},
		"written over": func(n oldNode) error { return os.WriteFile(n.path("ledger-id"), []byte("x"), 0o600) },
		"an older volume": func(n oldNode) error {
			return os.Chtimes(n.path("ledger/1.log"), time.Time{}, time.Now().Add(-time.Minute))
		},
	} {
		n, stamp := newOldNode(t, 3, Stamp{3, 50}), Stamp{3, 50}
		check(t, change(n))
		n.start(entry.ID{}, func(c *Counter, _ uint64) {
			if c.Trusts(stamp) || !c.MayOwn(stamp) {
				t.Errorf("%s: trusted is %t, and possible %t", name, c.Trusts(stamp), c.MayOwn(stamp))
			}
		})
	}
}

func TestAnOldCounterServesItsOwnNodeUntilTheNewOneHasAdvanced(t *testing.T) {
	n, old, trial := newOldNode(t, 3, Stamp{3, 50}), Stamp{3, 50}, entry.ID{1}
	n.start(trial, func(c *Counter, _ uint64) {
		if _, err := c.Found(); err == nil || c.Trusts(Stamp{2, 7}) {
			t.Error("a namesake is founded, or its disk trusted")
		}
	})
	namesake := *n.Node
	namesake.Genesis = &governance.Genesis{Charter: governance.Charter{ApplyVersion: 2}}
	oldNode{&namesake, t}.start(trial, func(c *Counter, start uint64) {
		if c.Trusts(old) || c.MayOwn(old) {
			t.Error("a namesake in a later ledger goes by the old counter")
		}
		advance(t, c, Stamp{start, 1})
	})
	for _, advances := range []bool{false, true} {
		n.start(entry.ID{}, func(c *Counter, start uint64) {
			if !c.Trusts(old) {
				t.Fatal("the node's own disk is not trusted")
			}
			if advances {
				advance(t, c, Stamp{start, 1})
			}
		})
	}
	for _, lost := range []bool{false, true} {
		if lost {
			check(t, os.Remove(filepath.Join(n.Settings.Platform, owner.fileName())))
		}
		n.start(entry.ID{}, func(c *Counter, _ uint64) {
			if c.Trusts(old) || c.MayOwn(old) {
				t.Errorf("a backup from before the upgrade passes; the new counter is lost: %t", lost)
			}
		})
	}
}

// firstStart is a start that writes to the ledger's files, as opening and closing it does, and ends before its first stamp.
func (n oldNode) firstStart(content string) (trusted bool) {
	c, err := OpenNodeCounter(vfs.Default, entry.ID{}, n.Node)
	check(n.t, err)
	check(n.t, c.BeforeWriting())
	for _, name := range []string{"1.base", "1.log"} {
		check(n.t, os.WriteFile(n.path("ledger/"+name), []byte(content), 0o600))
	}
	c.NoteLedger(content)
	_, err = c.Begin()
	trusted = c.Trusts(Stamp{3, 50})
	check(n.t, err, c.Close())
	return trusted
}

func TestAFirstStartThatEndsEarlyCostsNoTrustAndLendsNone(t *testing.T) {
	n := newOldNode(t, 3, Stamp{3, 50})
	for start := range 2 {
		if !n.firstStart("own") {
			t.Errorf("start %d takes the node's own folder for a copy", start+1)
		}
	}
	if n.firstStart("a peer's") {
		t.Error("a ledger that has been written over since is trusted")
	}
	check(t, os.Rename(n.DataDir, n.DataDir+"2"), os.CopyFS(n.DataDir, os.DirFS(n.DataDir+"2")))
	if n.firstStart("own") {
		t.Error("a folder that has been copied in since is trusted")
	}
}

func TestAChownUnderTheOldReleaseCostsNoTrust(t *testing.T) {
	n := newOldNode(t, 3, Stamp{3, 50})
	counter := filepath.Join(n.Settings.Platform, "n1.counter")
	record, err := os.ReadFile(counter)
	check(t, err, os.WriteFile(filepath.Join(n.Settings.Platform, keyFile), nil, 0o600)) // now changed after ledger-id
	time.Sleep(tick)
	check(t, os.WriteFile(n.path("ledger/1.log"), []byte("the node goes on"), 0o600))
	check(t, os.WriteFile(counter, record, 0o600))
	written, err := os.Stat(n.path("ledger/1.log"))
	check(t, err, os.Chtimes(counter, time.Time{}, written.ModTime().Add(tick)))
	time.Sleep(tick)
	n.start(entry.ID{}, func(c *Counter, _ uint64) {
		if !c.Trusts(Stamp{3, 50}) {
			t.Error("the folder is taken for a copy")
		}
	})
}

// This is a known issue, and is expected to fail. Nothing on a disk of release 0.1.0 names its node, and a volume
// that is mounted in another's place keeps its times.
func TestKnownIssueAPeersVolumeThatStoppedInStepPassesAtTheUpgrade(t *testing.T) {
	stamp := Stamp{3, 50}
	peer, n := newOldNode(t, 3, stamp), newOldNode(t, 3, stamp)
	log, err := os.Stat(peer.path("ledger/1.log"))
	check(t, err, os.Chtimes(filepath.Join(n.Settings.Platform, "n1.counter"), time.Time{}, log.ModTime().Add(releasedLag/2)))
	n.DataDir = peer.DataDir
	n.start(entry.ID{}, func(c *Counter, _ uint64) {
		known.Bug(t, "peers-volume-of-0.1.0", func() error {
			if c.Trusts(stamp) {
				return errors.New("the peer's volume is trusted")
			}
			return nil
		})
	})
}

func TestAnOldCounterThatIsPutBackAfterTheUpgradeVouchesForNothing(t *testing.T) {
	for _, last := range []Stamp{{3, 50}, {2, 9}} {
		n := newOldNode(t, 3, Stamp{3, 50})
		var own Stamp
		n.start(entry.ID{}, func(c *Counter, start uint64) {
			own = Stamp{start, 1}
			advance(t, c, own)
		})
		backup := newOldNode(t, last.Start, last)
		check(t, os.Rename(filepath.Join(backup.Settings.Platform, "n1.counter"), filepath.Join(n.Settings.Platform, "n1.counter")))
		n.start(entry.ID{}, func(c *Counter, _ uint64) {
			if !c.Trusts(own) || c.Trusts(last) || c.MayOwn(last) {
				t.Errorf("the old counter at %v counts again", last)
			}
		})
	}
}
