package audit

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/effort"
)

func flip(dir, name string, offset int) {
	content := must(os.ReadFile(filepath.Join(dir, name)))
	content[offset%len(content)] ^= 1
	must(0, os.WriteFile(filepath.Join(dir, name), content, 0o644))
}

// holdsAllBut wants an export that proves every entry outside its gaps, and passes an audit.
func (l *ledger) holdsAllBut(t *testing.T, dir string, gaps []governance.Span, how string) {
	t.Helper()
	export, _, err := Update(t.Context(), dir, l.id(), l, quietly)
	if err != nil {
		t.Fatalf("%s: %v", how, err)
	}
	if !slices.Equal(export.Gaps(), gaps) {
		t.Fatalf("%s: the export lacks %v, not %v", how, export.Gaps(), gaps)
	}
	if _, err := l.audit(t, dir, l.anchor()); err != nil {
		t.Fatalf("%s: %v", how, err)
	}
}

// The export is made when 320 to 351 are lost, and then becomes the only copy of the entries on both sides.
func onlyCopy(t *testing.T) (*ledger, string) {
	l, dir := found().grow("A", 1100), t.TempDir()
	l.lost = lose(320, 352)
	l.export(t, dir)
	l.lost = lose(0, 32, 200, 800)
	return l, dir
}

func TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy(t *testing.T) {
	effort.Medium(t)
	l, dir := onlyCopy(t)
	sound, random := contents(dir), rand.New(rand.NewPCG(3, 4))
	l.holdsAllBut(t, dir, lose(320, 352), "with no damage")
	if _, _, err := Extend(t.Context(), dir, l.id(), l, quietly); err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(sound)) {
		if strings.HasPrefix(name, "tile/entries/") {
			continue
		}
		for how, harm := range map[string]func(){
			"removed": func() { must(0, os.Remove(filepath.Join(dir, name))) },
			"flipped": func() { flip(dir, name, random.IntN(1<<20)) },
		} {
			harm()
			l.holdsAllBut(t, dir, lose(320, 352), name+" "+how)
			if !maps.Equal(sound, contents(dir)) {
				t.Fatalf("with %s %s, the folder is not as it was", name, how)
			}
		}
	}
}

func TestTheTilesHaveTheHashesOfEveryGap(t *testing.T) {
	l := found().grow("A", 2100)
	for _, gap := range [][]governance.Span{lose(320, 352), lose(301, 302), lose(512, 1024), lose(3, 1800)} {
		dir := t.TempDir()
		l.lost = gap
		l.export(t, dir)
		must(0, os.Remove(filepath.Join(dir, gapsFile)))
		l.lost = lose(0, 2048)
		l.holdsAllBut(t, dir, gap, "without the file of gaps")
	}
}

// Up to release 0.4.0, a tile had only zeros for a gap.
func TestAnExportWithZerosForAGapOpensAndGainsItsHashes(t *testing.T) {
	l, dir := found().grow("A", 200), t.TempDir()
	l.lost = lose(32, 64)
	l.export(t, dir)
	sound, name := contents(dir), lastTile(0, 200).path()
	old := []byte(sound[name])
	clear(old[32*hashSize : 64*hashSize])
	must(0, os.WriteFile(filepath.Join(dir, name), old, 0o644))
	must(l.audit(t, dir, l.anchor()))
	if _, _, err := Extend(t.Context(), dir, l.id(), l, quietly); err != nil {
		t.Fatal(err)
	}
	if l.checkGaps(t, dir); !maps.Equal(sound, contents(dir)) {
		t.Error("the folder differs from a new export")
	}
}

func TestAnExportGivesUpOnlyTheLostEntryThatIsDamaged(t *testing.T) {
	effort.Medium(t)
	for _, position := range []uint64{0, 200, 319, 353, 512, 799} {
		l, dir := onlyCopy(t)
		name := tileAt(bundleLevel, position/tileWidth, l.size()).path()
		sound := contents(dir)[name]
		flip(dir, name, bytes.Index([]byte(sound), l.entries[position])+len(l.entries[position])-1)
		damaged, want := contents(dir)[name], copies.Union(lose(320, 352), lose(position, position+1))
		for range 2 {
			l.holdsAllBut(t, dir, want, fmt.Sprint("with damage at ", position))
		}
		if !slices.Contains(slices.Collect(maps.Values(contents(dir))), damaged) {
			t.Errorf("the bytes of the damaged bundle at %d are gone", position)
		}
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(sound), 0o644))
		l.holdsAllBut(t, dir, lose(320, 352), "with the bundle back from a backup")
	}
}

func TestAnExportThatIsKilledAsItPublishesIsStillValid(t *testing.T) {
	l, dir := found().grow("A", 100), t.TempDir()
	l.export(t, dir)
	before := contents(dir)
	opened := must(Open(dir, l.id()))
	l.replace("n4").export(t, dir)
	if _, err := opened.Audit(t.Context(), l.Genesis, Options{Scratch: t.TempDir(), Progress: quietly, Lost: opened.Gaps()}); err != nil {
		t.Errorf("an audit that began before the export: %v", err)
	}
	put := func(name, content string) { must(0, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644)) }
	for _, name := range []string{checkpointFile, verifiersFile} {
		put(name, before[name])
		if _, err := l.audit(t, dir, nil); err != nil {
			t.Errorf("with the earlier %s: %v", name, err)
		}
	}

	other := t.TempDir()
	found().grow("B", 100).export(t, other)
	for _, forged := range []string{contents(other)[checkpointFile], before[checkpointFile] + "more\n", strings.Replace(before[checkpointFile], "n2 ", "n3 ", 1)} {
		put(checkpointFile, forged)
		if _, err := l.audit(t, dir, nil); err == nil {
			t.Errorf("the audit passes with the checkpoint %q", forged)
		}
	}

	must(0, errors.Join(os.Remove(filepath.Join(dir, checkpointFile)), os.Remove(filepath.Join(dir, verifiersFile))))
	if _, err := l.audit(t, dir, nil); err == nil {
		t.Error("a finished export passes without its checkpoint")
	}
	put(unfinishedFile, "{}")
	if _, err := l.audit(t, dir, nil); err != nil {
		t.Errorf("after a first export was killed: %v", err)
	}
}

func TestAnExportProvesAShorterFork(t *testing.T) {
	dir := t.TempDir()
	found().grow("A", 50).grow("A", 300).export(t, dir)
	shorter := found().grow("A", 50).grow("B", 100)
	_, _, err := Update(t.Context(), dir, shorter.id(), shorter, quietly)
	if fork, ok := errors.AsType[*Fork](err); !ok || !errors.As(Extends(shorter.id(), fork.First, fork.Receipt), &fork) {
		t.Errorf("got %v", err)
	}
}

func TestAStaleNodeInsideALossDoesNotStopTheMonitor(t *testing.T) {
	m, ahead := newMonitor(), found().grow("A", 64).grow("A", 200)
	ahead.lost = lose(32, 96)
	sightings, err := m.Round(t.Context(), map[string]Node{"n1": found().grow("A", 64), "n2": ahead})
	if err != nil || m.Head.Certificate.Size != 200 || sightings[0].Trouble == "" || sightings[1].Trouble != "" {
		t.Errorf("%+v, %v", sightings, err)
	}
}

func TestAMonitorWhoseAnchorIsLostStillSeesAFork(t *testing.T) {
	m, ledger, rival := newMonitor(), found().grow("A", 64).grow("A", 200), found().grow("A", 64).grow("B", 300)
	m.Head, ledger.lost, rival.lost = found().grow("A", 64).anchor(), lose(32, 96), lose(32, 96)
	sightings, err := m.Round(t.Context(), map[string]Node{"n1": ledger})
	if err != nil || m.Head.Certificate.Size != 64 || !strings.Contains(sightings[0].Trouble, "new folder") {
		t.Errorf("%+v, %v", sightings, err)
	}
	if _, err := m.Round(t.Context(), map[string]Node{"n1": rival}); !errors.As(err, new(*Fork)) {
		t.Errorf("the next round gave %v", err)
	}
}

func TestAnExportTakesLostEntriesFromABundleOfAnotherSize(t *testing.T) {
	for _, grown := range []uint64{200, 600} {
		l, dir := found().grow("A", 100), t.TempDir()
		l.export(t, dir)
		name := lastTile(bundleLevel, l.size()).path()
		backup := contents(dir)[name]
		l.grow("A", grown).export(t, dir)
		must(0, os.RemoveAll(filepath.Join(dir, "tile/entries")))
		l.lost = lose(32, 96)
		l.holdsAllBut(t, dir, l.lost, "with no bundle")

		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(backup), 0o644))
		l.grow("A", 700)
		if _, _, err := Extend(t.Context(), dir, l.id(), l, quietly); err != nil || contents(dir)[name] != backup {
			t.Fatalf("a run with no check has not kept the bundle: %v", err)
		}
		l.holdsAllBut(t, dir, nil, "with the bundle back from a backup")
	}
}

func TestAnExportBeginsOnANewVolumeOrAfterAKill(t *testing.T) {
	dir := t.TempDir()
	must(0, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	must(0, os.WriteFile(filepath.Join(dir, ".new-123"), nil, 0o600))
	found().grow("A", 10).export(t, dir)
}

func TestOnlyANodeThatAnExportCanUseNarrowsALoss(t *testing.T) {
	directory := &governance.Directory{Nodes: []governance.Peer{{Name: "retired", Role: governance.Retired}, {Name: "stale"}, {Name: "voter"}}}
	node := func(name string, commit uint64, holes ...uint64) (n client.NodeStatus) {
		n.Name, n.Confirmed, n.Commit, n.Holes = name, true, commit, lose(holes...)
		return n
	}
	nodes := []client.NodeStatus{node("retired", 500), node("stale", 61), node("voter", 500, 0, 128)}
	if got := stillLost(lose(0, 160), nodes, directory); !slices.Equal(got, lose(0, 128)) {
		t.Errorf("got %v", got)
	}
}
