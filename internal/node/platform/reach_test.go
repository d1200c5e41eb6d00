package platform

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyADiskThatIsCutShortIsToldItsReach(t *testing.T) {
	fs, reach := vfs.NewMem(), Reach{Term: 5, LastTerm: 4, Size: 900}
	c, start, _ := beginCounter(t, fs)
	check(t, c.Advance(Stamp{start, 100}, reach))
	beginCounter(t, fs) // a start that stamped nothing
	c, now, _ := beginCounter(t, fs)
	expect := func(told map[Stamp]bool) {
		t.Helper()
		for stamp, want := range told {
			if got := c.Lost(stamp, false); (got == reach) != want || !want && got != (Reach{}) {
				t.Errorf("a disk with stamp %v is told %v", stamp, got)
			}
		}
	}
	expect(map[Stamp]bool{{start, 99}: true, {start, 68}: true, {start, 67}: false, {start, 100}: false, {start - 1, 99}: false, {}: false})
	if c.Lost(Stamp{}, true) != reach {
		t.Error("a damaged disk is not told")
	}

	check(t, c.Advance(Stamp{now, 1}, reach))
	c, _, _ = beginCounter(t, fs)
	expect(map[Stamp]bool{{start, 100}: true, {start - 1<<startBits, 100}: false, {}: false})

	check(t, c.Disown())
	if c, _, _ = beginCounter(t, fs); c.Lost(Stamp{}, true) != (Reach{}) {
		t.Error("the counter of a copy still tells its reach")
	}
}
