package platform

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
)

func TestOnlyADiskThatIsCutShortIsToldItsExtent(t *testing.T) {
	fs, extent := vfs.NewMem(), Extent{Term: 5, LastTerm: 4, Size: 900}
	c, start, _ := beginCounter(t, fs)
	check(t, c.Advance(Stamp{start, 100}, extent))
	beginCounter(t, fs) // a start that stamped nothing
	c, now, _ := beginCounter(t, fs)
	expect := func(told map[Stamp]bool) {
		t.Helper()
		for stamp, want := range told {
			if got := c.Lost(stamp, false); (got == extent) != want || !want && got != (Extent{}) {
				t.Errorf("a disk with stamp %v is told %v", stamp, got)
			}
		}
	}
	expect(map[Stamp]bool{{start, 99}: true, {start, 68}: true, {start, 67}: false, {start, 100}: false, {start - 1, 99}: false, {}: false})
	if c.Lost(Stamp{}, true) != extent {
		t.Error("a damaged disk is not told")
	}

	check(t, c.Advance(Stamp{now, 1}, extent))
	c, _, _ = beginCounter(t, fs)
	expect(map[Stamp]bool{{start, 100}: true, {start - 1<<startBits, 100}: false, {}: false})

	check(t, c.Disown())
	if c, _, _ = beginCounter(t, fs); c.Lost(Stamp{}, true) != (Extent{}) {
		t.Error("the counter of a copy still tells its reach")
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
	check(t, fs.Rename(counters[1].path(), counterPath))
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

func TestAnOperatorVouchesOnlyWhereTheCounterCannotTell(t *testing.T) {
	fs, extent := vfs.NewMem(), Extent{Term: 5, LastTerm: 4, Size: 900}
	c, start, _ := beginCounter(t, fs)
	old, own := Stamp{start, 1}, Stamp{start, 100}
	check(t, c.Advance(own, extent))
	c, _, _ = beginCounter(t, fs)
	if err := c.VouchForDisk(old); !errors.Is(err, ErrDiskIsOld) {
		t.Errorf("vouching for an old disk gives %v", err)
	}
	check(t, c.VouchForCounter())
	c, start, _ = beginCounter(t, fs)
	if c.Trusts(old) || c.Lost(old, false) != extent || c.Lost(Stamp{}, false) != extent || c.Lost(own, false) != (Extent{}) {
		t.Error("an old or empty disk must learn what it lacks, and stay untrusted")
	}
	own = Stamp{start, 100}
	check(t, c.Advance(own, extent))
	if c, _, _ = beginCounter(t, fs); c.Vouched() || c.Lost(Stamp{}, false) != (Extent{}) {
		t.Error("the operator's word outlasts an advance")
	}

	check(t, fs.RemoveAll(c.home))
	c, _, _ = beginCounter(t, fs)
	if !c.Blank() || !errors.Is(c.VouchForCounter(), ErrNoExtent) || !errors.Is(c.VouchForDisk(Stamp{}), ErrNeverSynced) {
		t.Error("a lost counter takes a word for itself, or for an empty disk")
	}
	check(t, c.VouchForDisk(own))
	if c, start, _ = beginCounter(t, fs); !c.Trusts(own) || c.Trusts(old) || c.Trusts(Stamp{}) {
		t.Error("it must trust the disk that was vouched for, and no other")
	}
	advance(t, c, Stamp{start, 1})
	if c, _, _ = beginCounter(t, fs); c.Trusts(own) {
		t.Error("that disk is still trusted once it is old")
	}
}
