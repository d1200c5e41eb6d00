package audit

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
)

// interrupt has an export fail once it has fetched the entries before 1000. The folder must end at 300.
func (l *ledger) interrupt(t *testing.T, dir string) {
	t.Helper()
	l.failAt = 1000
	if _, _, err := Update(t.Context(), dir, l.id(), l, quietly); !errors.Is(err, errDown) {
		t.Fatal(err)
	}
	l.failAt = 0
}

func TestAnExportKeepsLostEntriesThatAKilledRunHadFetched(t *testing.T) {
	for name, c := range map[string]struct {
		lost, gaps []governance.Span
		staged     string // a file that the run had yet to rename
		removed    []string
	}{
		"within a bundle":       {lost: lose(544, 576)},
		"over several bundles":  {lost: lose(300, 992)},
		"in a staged bundle":    {lost: lose(512, 800), staged: "tile/entries/002"},
		"past the run's end":    {lost: lose(960, 1024), gaps: lose(960, 1024)},
		"too few to be proved":  {lost: lose(512, 1024), gaps: lose(512, 1024)},
		"beside a missing file": {lost: lose(480, 544), gaps: lose(512, 544), removed: []string{"tile/entries/002", "tile/0/002"}},
	} {
		t.Run(name, func(t *testing.T) {
			l, dir := found().grow("A", 300), t.TempDir()
			l.export(t, dir)
			l.grow("A", 1300).interrupt(t, dir)
			for _, name := range append(c.removed, unfinishedFile) {
				must(0, os.Remove(filepath.Join(dir, name)))
			}
			if path := filepath.Join(dir, c.staged); c.staged != "" {
				must(0, os.Rename(path, path+stagedSuffix))
			}
			before := everything(dir)
			l.lost = c.lost
			for range 2 {
				l.holdsAllBut(t, dir, c.gaps, "after the loss")
				l.wantNothingGone(t, before, dir)
			}
		})
	}
}

func everything(dir string) string {
	return strings.Join(slices.Collect(maps.Values(contents(dir))), "")
}

func (l *ledger) wantNothingGone(t *testing.T, before, dir string) {
	t.Helper()
	after := everything(dir)
	for position, e := range l.entries {
		if l.hasLost(uint64(position)) && strings.Contains(before, string(e)) && !strings.Contains(after, string(e)) {
			t.Fatalf("the only copy of entry %d is gone", position)
		}
	}
}

func TestAKilledRunsEntriesThatCannotBeProvedAreSetAside(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	l.grow("A", 1300).interrupt(t, dir)
	must(0, errors.Join(os.Remove(filepath.Join(dir, unfinishedFile)), os.Remove(filepath.Join(dir, "tile/0/002"))))
	flip(dir, "tile/entries/002", 10)
	before := everything(dir)
	l.lost = lose(512, 544)
	l.holdsAllBut(t, dir, l.lost, "after the loss")
	l.wantNothingGone(t, before, dir)
}

func TestAnExportThatWasInterruptedInVoidEntriesGoesOn(t *testing.T) {
	for _, size := range []uint64{1000, 1300} {
		l, dir := found().grow("A", 300), t.TempDir()
		l.export(t, dir)
		l.grow("VOID", 1300).interrupt(t, dir)
		found().grow("A", 300).grow("B", size).holdsAllBut(t, dir, nil, "on the history that stands")
	}
}
