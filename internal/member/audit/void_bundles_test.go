package audit

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/entry"
)

// A recovery takes any bundle past an export's anchor for a sign that its last run was interrupted.
func TestAFinishedRunAfterOneWhoseEntriesWereGivenUp(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	l.grow("A", 1300).interrupt(t, dir)
	recovered := found().grow("A", 300).grow("B", 400)
	recovered.export(t, dir)
	if size := must(OpenUnanchored(dir)).Size(); size != recovered.size() {
		t.Errorf("the export ends at %d, and seems to have been interrupted at %d", recovered.size(), size)
	}
	if kept := must(os.ReadDir(filepath.Join(dir, voidFolder))); len(kept) != 3 {
		t.Errorf("of three void bundles, it keeps %v", kept)
	}
	recovered.grow("B", 1100).export(t, dir)
}

func TestARunFromANodeThatIsBehindLeavesLaterBundles(t *testing.T) {
	for _, behind := range []uint64{400, 512} {
		l, dir := found().grow("A", 300), t.TempDir()
		l.export(t, dir)
		l.grow("A", behind).grow("A", 1300).interrupt(t, dir)
		reached := must(OpenUnanchored(dir)).Size()
		found().grow("A", 300).grow("A", behind).export(t, dir)
		if size := must(OpenUnanchored(dir)).Size(); size != reached {
			t.Errorf("after a run to %d, the bundles reach %d and not %d", behind, size, reached)
		}
	}
}

func TestVoidBundlesAreKnownByTheirDates(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	l.grow("A", 1300).interrupt(t, dir)
	recovered := found().grow("A", 300).grow("B", 511) // so that no void bundle has the position of its last entry
	recovered.apply(recovered.rootEntry(func(root *entry.Root) { root.Time++ }))
	recovered.certify()
	recovered.export(t, dir)
	if size := must(OpenUnanchored(dir)).Size(); size != 512 {
		t.Errorf("the export seems to have been interrupted at %d", size)
	}
}
