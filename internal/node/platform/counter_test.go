package platform

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/merkle"
)

var (
	genesis     = governancetest.NewWith(1, 3, 3, governancetest.AtVersion1).Genesis
	owner       = Owner{Ledger: genesis.ID(), Node: "n1"}
	counterPath = "platform/" + owner.folderName() + "/" + valueFile
)

func beginCounter(t testing.TB, fs vfs.FS) (c *Counter, start uint64, last Stamp) {
	t.Helper()
	c, err := OpenCounter(fs, "platform", owner)
	if err == nil {
		start, err = c.Begin()
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, start, c.last
}

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func advance(t testing.TB, c *Counter, stamp Stamp) {
	t.Helper()
	if err := c.Advance(stamp, Extent{}); err != nil {
		t.Fatal(err)
	}
}

func TestCounterTrustsOnlyACurrentDisk(t *testing.T) {
	fs := vfs.NewMem()
	c, start, _ := beginCounter(t, fs)
	if c.Trusts(Stamp{}) {
		t.Error("a new counter trusts an empty disk")
	}
	advance(t, c, Stamp{start, 7})
	advance(t, c, Stamp{}) // never backward
	beginCounter(t, fs)    // a start that died between its first sync and the counter's
	c, now, _ := beginCounter(t, fs)
	for stamp, want := range map[Stamp]bool{
		{}: false, {start, 6}: false, {start - 1, 99}: false, {now, 1}: false,
		{start, 7}: true, {start, 8}: true, {start + 1, 1}: true,
	} {
		if c.Trusts(stamp) != want {
			t.Errorf("trust in %v is not %t", stamp, want)
		}
	}
	if _, err := c.Found(); err == nil {
		t.Error("a used counter was founded again")
	}
}

func TestLostCounterTrustsNoEarlierDisk(t *testing.T) {
	fs := vfs.NewMem()
	c, _ := OpenCounter(fs, "platform", owner)
	founded, err := c.Found()
	if c, _, _ = beginCounter(t, fs); err != nil || !c.Trusts(founded) {
		t.Fatalf("a founder's disk is not trusted (%v)", err)
	}
	old := Stamp{Start: founded.Start + 1, Sync: 1000}
	advance(t, c, old)
	if err := fs.Remove(counterPath); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		c, start, _ := beginCounter(t, fs)
		if c.Trusts(old) {
			t.Fatalf("start %d trusts a disk from before the loss", start)
		}
		advance(t, c, Stamp{start, 1})
	}
}

func TestCounterSurvivesCrashesAndFlippedBits(t *testing.T) {
	effort.Medium(t)
	random, memory := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	var done Stamp
	c, start, _ := beginCounter(t, disktest.BeforeChanges(memory, func() error {
		if _, _, last := beginCounter(t, disktest.PowerLoss(t, memory, random)); last.Before(done) {
			t.Fatalf("the counter fell from %v to %v", done, last)
		}
		return nil
	}))
	for sync := range uint64(100) {
		advance(t, c, Stamp{start, sync})
		done = Stamp{start, sync}
	}
	data, _ := disk.ReadFile(memory, counterPath)
	for at := range data {
		fs, flipped := memory.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		_ = disk.ReplaceFile(fs, counterPath, flipped)
		if _, next, last := beginCounter(t, fs); last != done || next != start+1 {
			t.Fatalf("a flip in byte %d gives start %d and %v", at, next, last)
		}
	}
}

func TestCounterFailureIsFinal(t *testing.T) {
	var failure error
	c, start, _ := beginCounter(t, disktest.BeforeChanges(vfs.NewMem(), func() error { return failure }))
	failure = syscall.EIO
	first := c.Advance(Stamp{start, 1}, Extent{})
	failure = nil
	for _, err := range []error{first, c.Advance(Stamp{start, 1}, Extent{}), c.Advance(Stamp{start, 2}, Extent{})} {
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("got %v", err)
		}
	}
}

func TestAVoteWithoutAStampIsKeptUntilTheNextAdvance(t *testing.T) {
	fs := vfs.NewMem()
	c, start, _ := beginCounter(t, fs)
	own := Stamp{start, 9}
	advance(t, c, own)
	c, _, _ = beginCounter(t, fs)
	check(t, c.NoteVote(7))
	for range 2 {
		if c, start, _ = beginCounter(t, fs); c.VotedIn() != 7 || !c.Trusts(own) || c.Trusts(Stamp{own.Start, 8}) {
			t.Fatalf("it has voted in term %d, and its last advance is %v", c.VotedIn(), c.last)
		}
	}
	advance(t, c, Stamp{start, 1})
	if c, _, _ = beginCounter(t, fs); c.VotedIn() != 0 || c.Trusts(own) || !c.Trusts(Stamp{start, 1}) {
		t.Errorf("after an advance it has voted in term %d, and its last advance is %v", c.VotedIn(), c.last)
	}
}

func TestTheMarkAndTheVoteOutlastStartsAndFlippedBits(t *testing.T) {
	fs, extent := vfs.NewMem(), Extent{Term: 9, LastTerm: 8, Size: 72, MarkSize: 70, MarkRoot: merkle.Hash{1, 2}, Switched: true}
	c, start, _ := beginCounter(t, fs)
	check(t, c.Advance(Stamp{start, 1}, extent))
	c, _, _ = beginCounter(t, fs)
	check(t, c.NoteVote(10))
	data, err := disk.ReadFile(fs, counterPath)
	check(t, err)
	for at := range data {
		flipped := slices.Clone(data)
		flipped[at] ^= 1
		if read := decode(flipped, c.place); read != c.value || read.extent != extent || read.votedIn != 10 {
			t.Fatalf("with byte %d flipped it reads %+v", at, read)
		}
	}
}

func BenchmarkCounterAdvance(b *testing.B) {
	c, err := OpenCounter(vfs.Default, b.TempDir(), owner)
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	for stamp := (Stamp{Start: 1}); b.Loop(); stamp.Sync++ {
		advance(b, c, stamp)
	}
}
