package recovery_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheManualsBackupRestoresTheWritesAfterALoss(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, archive := h.export(newPath(t), 55), filepath.Join(h.disk(newPath(t), 55, 55), "ledger", "archive")
	h.damage(export, 15, flipBit)
	h.damageBundle(archive, 1)
	check(t, os.CopyFS(archive, os.DirFS(h.bucket(50))), "")

	_, table, _ := strings.Cut(string(must(os.ReadFile("../../../docs/operations.md"))), "| what | back it up? |")
	table, _, _ = strings.Cut(table, "\n\n")
	backup := t.TempDir()
	for _, named := range regexp.MustCompile("`data/ledger/archive/([^`]+)`").FindAllStringSubmatch(table, -1) {
		for _, path := range must(filepath.Glob(filepath.Join(archive, named[1]))) {
			check(t, os.Rename(path, filepath.Join(backup, filepath.Base(path))), "")
		}
	}
	h.mustKeep(55, export, backup)
}
