package audit

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// contents returns every file under dir by its path.
func contents(dir string) map[string]string {
	all := map[string]string{}
	must(0, fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			all[path] = string(must(os.ReadFile(filepath.Join(dir, path))))
		}
		return err
	}))
	return all
}

// The ledger is large enough for tiles of three levels. An export checks no rules, so any entries do.
func TestOtherPeoplesCodeAcceptsTheExport(t *testing.T) {
	l, dir := found().grow("A", 300).replace("n4"), t.TempDir()
	for i := l.size(); i < 66_000; i++ {
		l.record([]byte{byte(i), byte(i >> 8), byte(i >> 16)})
	}
	l.record(bytes.Repeat([]byte{1}, 65535))
	l.certify()
	export := l.export(t, dir)

	var verifiers []note.Verifier
	for key := range strings.FieldsSeq(string(must(os.ReadFile(filepath.Join(dir, "verifiers"))))) {
		verifiers = append(verifiers, must(note.NewVerifier(key)))
	}
	opened := must(note.Open(must(os.ReadFile(filepath.Join(dir, "checkpoint"))), note.VerifierList(verifiers...)))
	checkpoint := must(torchwood.ParseCheckpoint(opened.Text))
	if len(opened.Sigs) != 2 || checkpoint.N != int64(l.size()) || checkpoint.Hash != l.tree.Root() {
		t.Fatalf("%d signatures on %+v", len(opened.Sigs), checkpoint)
	}

	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer server.Close()
	fetcher := must(torchwood.NewTileFetcher(server.URL + "/"))
	client, next := must(torchwood.NewClient(fetcher)), int64(0)
	for range 2 { // it leaves the partial bundle to a second call
		for position, e := range client.Entries(t.Context(), checkpoint.Tree, next) {
			if position != next || !bytes.Equal(e, l.entries[position]) {
				t.Fatalf("position %d differs", next)
			}
			next++
		}
	}
	if client.Err() != nil || next != checkpoint.N {
		t.Fatalf("it read %d entries: %v", next, client.Err())
	}
	theirs := torchwood.TileHashReaderWithContext(t.Context(), checkpoint.Tree, fetcher)
	for _, position := range []uint64{1, 255, 256, 4097, 65535, 65536, 65999} {
		if !slices.Equal(must(export.Consistency(position, l.size())).Path, must(tlog.ProveTree(checkpoint.N, int64(position), theirs))) ||
			!slices.Equal(must(merkle.ProveInclusion(export.tiles, position, l.size())), must(tlog.ProveRecord(checkpoint.N, int64(position), theirs))) {
			t.Errorf("the proofs for %d differ", position)
		}
	}
}

func TestTilePaths(t *testing.T) {
	for _, index := range []uint64{0, 999, 1000, 1234067, 1 << 40} {
		for _, name := range []tile{{bundleLevel, index, 256}, {0, index, 1}, {3, index, 255}} {
			if want := torchwood.TilePath(tlog.Tile{H: tileHeight, L: name.level, N: int64(index), W: name.width}); name.path() != want {
				t.Errorf("got %s, want %s", name.path(), want)
			}
		}
	}
}

func TestUpdatesFetchOnlyWhatIsNew(t *testing.T) {
	l, dir := found(), t.TempDir()
	var first *Export
	for _, size := range []uint64{100, 255, 256, 257, 257, 700, 1024} {
		if export := l.grow("A", size).export(t, dir); first == nil {
			first = export
		}
		if served := l.served.Load(); served != int64(size) {
			t.Fatalf("an export of %d entries took %d", size, served)
		}
	}
	fresh := t.TempDir()
	l.export(t, fresh)
	stepwise := contents(dir)
	maps.DeleteFunc(stepwise, func(path, _ string) bool { return path == "tile/1/000.p/1" || path == "tile/1/000.p/2" })
	if !maps.Equal(stepwise, contents(fresh)) {
		t.Errorf("it differs from a fresh export: %v", slices.Sorted(maps.Keys(stepwise)))
	}
	// A reader that began before the updates finds its partial tiles replaced.
	if r, err := first.Receipt(99); err != nil || r.Certificate.Size != 100 {
		t.Errorf("reading at the first size: %v", err)
	}
	if _, fetched, err := Update(t.Context(), dir, l.id(), found().grow("A", 100), quietly); err != nil || fetched != 0 || must(Open(dir, l.id())).tiles.size != 1024 {
		t.Errorf("from a node that is behind: %d entries, %v", fetched, err)
	}
}

func TestAnInterruptedUpdateKeepsTheExportAndResumes(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	l.grow("A", 2000).failAt = 1000
	if _, _, err := Update(t.Context(), dir, l.id(), l, quietly); !errors.Is(err, errDown) {
		t.Fatal(err)
	}
	if report, err := l.audit(t, dir, nil); err != nil || report.Size != 300 {
		t.Fatalf("after the failure: %+v, %v", report, err)
	}
	l.failAt = 0
	if _, fetched, err := Update(t.Context(), dir, l.id(), l, quietly); err != nil || fetched != 1000 {
		t.Fatalf("resuming fetched %d: %v", fetched, err)
	}
	if report, err := l.audit(t, dir, nil); err != nil || report.Size != 2000 {
		t.Fatalf("after resuming: %+v, %v", report, err)
	}
}

// Two runs of a scheduled job may overlap. The slower would publish its older checkpoint last.
func TestOneUpdateAtATime(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	var overlapping error
	if _, _, err := Update(t.Context(), dir, l.id(), l, func(uint64, uint64) {
		_, _, overlapping = Update(t.Context(), dir, l.id(), found().grow("A", 600), quietly)
	}); err != nil {
		t.Fatal(err)
	}
	if size := must(Open(dir, l.id())).tiles.size; overlapping == nil && size < 600 {
		t.Fatalf("the export went back from 600 entries to %d", size)
	}
	l.grow("A", 600).export(t, dir)
}

// A web server may be sending a tile, which its clients cache for ever, while a later run writes it again.
func TestATileNeverChangesUnderItsReader(t *testing.T) {
	l, dir := found().grow("A", 2000), t.TempDir()
	l.failAt = 1000
	if _, _, err := Update(t.Context(), dir, l.id(), l, quietly); !errors.Is(err, errDown) {
		t.Fatal(err)
	}
	must(0, files.WriteJSON(filepath.Join(dir, unfinishedFile), unfinished{})) // as after a crash before the save
	path := filepath.Join(dir, "tile/entries/000")
	reader := must(os.Open(path))
	defer reader.Close()
	l.failAt = 0
	l.export(t, dir)
	if os.SameFile(must(reader.Stat()), must(os.Stat(path))) {
		t.Error("the tile was emptied and written again in place")
	}
}

func TestUpdateRefusesAnotherHistory(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	before := contents(dir)
	for _, size := range []uint64{200, 300, 600} {
		if _, _, err := Update(t.Context(), dir, l.id(), found().grow("B", size), quietly); !errors.Is(err, receipt.ErrFork) {
			t.Errorf("a fork of size %d: %v", size, err)
		}
	}
	if !maps.Equal(before, contents(dir)) {
		t.Error("the export changed")
	}
	genuine := l.grow("A", 600).entries[400]
	l.entries[400] = []byte("not what is certified")
	if _, _, err := Update(t.Context(), dir, l.id(), l, quietly); err == nil || must(Open(dir, l.id())).tiles.size != 300 {
		t.Errorf("from a node that lies about an entry: %v", err)
	}
	l.entries[400] = genuine
	l.export(t, dir)
	if _, err := l.audit(t, dir, nil); err != nil {
		t.Errorf("the lie outlasted an honest update: %v", err)
	}
	if _, _, err := Update(t.Context(), filepath.Join(dir, "tile"), l.id(), l, quietly); err == nil {
		t.Error("it exported into a folder that holds something else")
	}
}

func TestAnExportReissuesReceipts(t *testing.T) {
	l := found().grow("A", 300)
	early := l.newest.Checkpoint
	export := l.replace("n4").grow("A", 600).export(t, t.TempDir())
	for _, position := range []uint64{0, 299, 511, 599} {
		if _, err := receipt.VerifyAnchored(must(export.Receipt(position)), l.id(), l.anchor(), nil); err != nil {
			t.Error(err)
		}
	}
	if _, err := export.Receipt(600); err == nil || export.Holds(early) != nil || !errors.Is(export.Holds(found().grow("B", 300).newest.Checkpoint), receipt.ErrFork) {
		t.Error("the export is wrong about what it holds")
	}
}

func FuzzBundle(f *testing.F) {
	f.Add([]byte{0, 1, 7, 0, 0, 0, 2, 8})
	f.Fuzz(func(t *testing.T, bundle []byte) {
		entries, err := splitBundle(bundle, tileWidth)
		var again []byte
		for _, e := range entries {
			again = appendToBundle(again, e)
		}
		if !bytes.HasPrefix(bundle, again) || len(entries) < tileWidth && (err == nil) != (len(again) == len(bundle)) {
			t.Fatalf("%d entries, %v", len(entries), err)
		}
	})
}
