package platform

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

const firstPath = "platform/n1.counter"

var homePath = "platform/" + owner.folderName()

// earlierPages returns a counter's file in format 1. The compatibility tests have files that the releases themselves wrote.
func earlierPages(place uint64, r earlierRecord, vote voteNote, extent extentNote) []byte {
	data := make([]byte, 2*counterPageBytes)
	put := func(offset int, place uint64, v any) {
		encoded, _ := binary.Append(nil, binary.LittleEndian, v)
		copy(data[int(r.Writes%2)*counterPageBytes+offset:], disk.Seal(encoded, 0, place))
	}
	put(0, place, r)
	if vote != (voteNote{}) {
		put(voteNoteOffset, place+r.Writes, vote)
	}
	put(reachNoteOffset, place+r.Writes, extent)
	return data
}

func platformWith(t *testing.T, files map[string][]byte) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	check(t, disk.MakeDir(fs, "platform"))
	for path, data := range files {
		check(t, disk.ReplaceFile(fs, path, data))
	}
	return fs
}

func firstPages(start uint64, last Stamp) []byte {
	return earlierPages(0, earlierRecord{1, 9, start, last}, voteNote{}, extentNote{})
}

// beginUpgraded starts a node of a ledger that release 0.1.0 can have run.
func beginUpgraded(t *testing.T, fs vfs.FS) (*Counter, uint64) {
	t.Helper()
	c, err := openCounter(fs, "platform", owner, firstPath)
	check(t, err)
	start, err := c.Begin()
	check(t, err)
	return c, start
}

func isFolder(fs vfs.FS, path string) bool {
	info, err := fs.Stat(path)
	return err == nil && info.IsDir()
}

func TestAnEarlierCounterIsLeftAloneUntilItIsClaimed(t *testing.T) {
	own := earlierPages(owner.place(), earlierRecord{1, 9, 7, Stamp{7, 50}}, voteNote{}, extentNote{})
	fs := platformWith(t, map[string][]byte{homePath: own, firstPath: firstPages(3, Stamp{3, 50})})
	before := fs.String()
	c, err := openCounter(fs, "platform", owner, firstPath)
	check(t, err, c.keepName(), c.Close())
	if after, _ := disk.ReadFile(fs, homePath); c.Claimed() || !c.Begun() || fs.String() != before || !bytes.Equal(after, own) {
		t.Errorf("claimed %t, begun %t, and the platform has\n%s", c.Claimed(), c.Begun(), fs)
	}
}

func TestTheCounterOfTheLastReleaseIsTakenOverWhateverPowerCutComesBetween(t *testing.T) {
	own, extent := Stamp{7, 50}, Extent{Term: 4, LastTerm: 4, Size: 900}
	memory := platformWith(t, map[string][]byte{homePath: earlierPages(owner.place(), earlierRecord{1, 9, 8, Stamp{8, 1}}, voteNote{5, own}, extentNote{4, 4, 900})})
	random := rand.New(rand.NewPCG(1, 1))
	expect := func(fs vfs.FS) {
		c, _ := beginUpgraded(t, fs)
		if !c.Trusts(own) || c.Trusts(Stamp{7, 49}) || c.VotedIn() != 5 || c.Lost(Stamp{}, true) != extent || !isFolder(fs, homePath) {
			t.Fatalf("the counter is %+v, in\n%s", c.value, fs)
		}
	}
	expect(disktest.BeforeChanges(memory, func() error {
		for range 10 {
			cut := disktest.PowerLoss(t, memory, random)
			if _, err := cut.Stat(homePath); err != nil && random.IntN(2) == 0 {
				check(t, disk.ReplaceFile(cut, homePath, nil)) // as an earlier release does that is killed as it starts
			}
			expect(cut)
		}
		return nil
	}))
	if cut := memory.CrashClone(vfs.CrashCloneCfg{}); !isFolder(cut, homePath) || isFolder(cut, firstPath) {
		t.Errorf("after a start the platform has\n%s", cut)
	}
}

// A crash in the middle of the move leaves the name free, and the last release then begins a counter of its own there.
func TestACounterThatWasBegunInTheMiddleOfTheMoveCountsOnlyIfTheNodeHasSignedOrVoted(t *testing.T) {
	own, again := Stamp{7, 50}, uint64(5<<startBits+1)
	for name, c := range map[string]struct {
		pages   []byte
		trusted bool
	}{
		"started": {earlierPages(owner.place(), earlierRecord{1, 2, again + 1, Stamp{Start: again}}, voteNote{}, extentNote{}), true},
		"voted":   {earlierPages(owner.place(), earlierRecord{1, 2, again, Stamp{Start: again}}, voteNote{5, Stamp{Start: again}}, extentNote{}), false},
		"signed":  {earlierPages(owner.place(), earlierRecord{1, 2, again, Stamp{again, 1}}, voteNote{}, extentNote{}), false},
		"damaged": {bytes.Repeat([]byte{7}, 100), false},
	} {
		fs := platformWith(t, map[string][]byte{homePath: c.pages})
		check(t, disk.MakeDir(fs, homePath+".moving"))
		check(t, disk.ReplaceFile(fs, homePath+".moving/"+valueFile, earlierPages(owner.place(), earlierRecord{1, 9, 7, own}, voteNote{}, extentNote{})))
		for range 2 {
			if counter, _ := beginUpgraded(t, fs); counter.Trusts(own) != c.trusted {
				t.Errorf("after a counter that has %s, this one is %+v", name, counter.value)
			}
		}
	}
}

func TestNoDiskOfTheFirstReleaseIsTrusted(t *testing.T) {
	for _, path := range []string{firstPath, firstPath + ".before-vote"} {
		memory, random := platformWith(t, map[string][]byte{path: firstPages(5, Stamp{3, 50})}), rand.New(rand.NewPCG(1, 1))
		expect := func(fs vfs.FS) (*Counter, uint64) {
			c, start := beginUpgraded(t, fs)
			for stamp, want := range map[Stamp]bool{
				{3, 50}: true, {3, 82}: true, {4, 1}: true, {5, 32}: true,
				{}: false, {3, 49}: false, {3, 83}: false, {2, 50}: false, {4, 33}: false, {6, 1}: false,
			} {
				if c.Trusts(stamp) || c.MayOwn(stamp) != want || c.Lost(stamp, true) != (Extent{}) {
					t.Fatalf("%v is trusted: %t, in doubt: %t", stamp, c.Trusts(stamp), c.MayOwn(stamp))
				}
			}
			if !isFolder(fs, firstPath) || !isFolder(fs, homePath) {
				t.Fatalf("an earlier release could start with\n%s", fs)
			}
			return c, start
		}
		expect(disktest.BeforeChanges(memory, func() error {
			expect(disktest.PowerLoss(t, memory, random))
			return nil
		}))

		c, _ := expect(memory)
		check(t, c.VouchForDisk(Stamp{3, 50}))
		c, start := beginUpgraded(t, memory)
		if !c.Trusts(Stamp{3, 50}) || c.Trusts(Stamp{3, 51}) {
			t.Error("it must trust the disk that its operator has vouched for, and no other")
		}
		advance(t, c, Stamp{start, 1})
		if c, _ = beginUpgraded(t, memory); c.Trusts(Stamp{3, 50}) || c.MayOwn(Stamp{3, 50}) || !c.Trusts(Stamp{start, 1}) {
			t.Error("after an advance only the new stamp may count")
		}
	}
}

// Neither counter knows what was signed under the other.
func TestBesideACounterOfTheFirstReleaseEveryEarlierStampIsInDoubt(t *testing.T) {
	for name, first := range map[string][]byte{"used": firstPages(3, Stamp{3, 50}), "damaged": bytes.Repeat([]byte{7}, 100)} {
		fs := vfs.NewMem()
		c, start := beginUpgraded(t, fs)
		own := Stamp{start, 9}
		check(t, c.Advance(own, Extent{Term: 1, LastTerm: 1, Size: 9}), disk.ReplaceFile(fs, firstPath, first))
		for range 2 {
			if c, start = beginUpgraded(t, fs); c.Trusts(own) || !c.MayOwn(own) || c.Trusts(Stamp{3, 50}) || c.Lost(Stamp{}, true) != (Extent{}) {
				t.Errorf("beside a %s counter this one is %+v", name, c.value)
			}
		}
		if c, _ = beginUpgraded(t, fs); !c.Trusts(Stamp{start, 1}) {
			t.Errorf("a disk that was stamped after the %s counter had gone is not trusted", name)
		}
	}
}

func TestANodeOfTheFirstReleaseIsNotFoundedAgain(t *testing.T) {
	fs := platformWith(t, map[string][]byte{firstPath: firstPages(3, Stamp{3, 50})})
	c, err := openCounter(fs, "platform", owner, firstPath)
	check(t, err)
	if _, err := c.Found(); err == nil || isFolder(fs, firstPath) {
		t.Errorf("founding gives %v, and leaves\n%s", err, fs)
	}
}
