package audit

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func TestUpdateMendsEveryKindOfTile(t *testing.T) {
	l, dir := found().grow("A", 700), t.TempDir()
	l.export(t, dir)
	sound := contents(dir)
	harms := map[string]func(path string, content []byte) error{
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"cut short": func(path string, content []byte) error { return os.WriteFile(path, content[:len(content)-1], 0o644) },
		"changed": func(path string, content []byte) error {
			content[len(content)-1] ^= 1
			return os.WriteFile(path, content, 0o644)
		},
	}
	for name, content := range sound {
		for how, harm := range harms {
			if !strings.HasPrefix(name, "tile/") {
				continue
			}
			must(0, harm(filepath.Join(dir, name), []byte(content)))
			_, fetched, err := Update(t.Context(), dir, l.id(), l, quietly)
			if err != nil || fetched > tileWidth || !maps.Equal(sound, contents(dir)) {
				t.Fatalf("with %s %s, it fetched %d entries, and the folder is not as it was: %v", name, how, fetched, err)
			}
		}
	}
}

func TestUpdateMendsAFullTileOfHashesOfHashes(t *testing.T) {
	l, dir := found(), t.TempDir()
	for i := l.size(); i < 66_000; i++ {
		l.record([]byte{byte(i), byte(i >> 8), byte(i >> 16)})
	}
	l.certify()
	l.export(t, dir)
	sound := contents(dir)
	must(0, errors.Join(os.RemoveAll(filepath.Join(dir, "tile/1")), os.RemoveAll(filepath.Join(dir, "tile/2"))))
	if _, fetched, err := Update(t.Context(), dir, l.id(), l, quietly); err != nil || fetched != 0 || !maps.Equal(sound, contents(dir)) {
		t.Fatalf("it fetched %d entries, and the folder is not as it was: %v", fetched, err)
	}
}

func TestUpdateMendsABundleChangedWithItsHashes(t *testing.T) {
	l, dir := found().grow("A", 700), t.TempDir()
	l.export(t, dir)
	sound := contents(dir)
	genuine := l.entries[255]
	forged := append(bytes.Clone(genuine[:len(genuine)-1]), ^genuine[len(genuine)-1])
	for name, end := range map[string][]byte{"tile/entries/000": forged, "tile/0/000": new(merkle.LeafHash(forged))[:]} {
		content := sound[name]
		must(0, os.WriteFile(filepath.Join(dir, name), append([]byte(content[:len(content)-len(end)]), end...), 0o644))
	}
	if l.export(t, dir); !maps.Equal(sound, contents(dir)) {
		t.Error("the folder is not as it was")
	}
}

func TestMendingKeepsWhatALyingNodeWouldReplace(t *testing.T) {
	l, dir := found().grow("A", 700), t.TempDir()
	l.export(t, dir)
	must(0, os.Remove(filepath.Join(dir, "tile/0/001")))
	before := contents(dir)
	l.entries[400] = []byte("not what is certified")
	if _, _, err := Update(t.Context(), dir, l.id(), l, quietly); !errors.Is(err, errOtherRoot) || !maps.Equal(before, contents(dir)) {
		t.Errorf("the folder changed, or the error is %v", err)
	}
}
