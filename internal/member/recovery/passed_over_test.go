package recovery_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPlanPassesOverNoPackOrSnapshotOfAnOrderThatItDrops(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, later := h.export(newPath(t), 5), h.inputs(newVoters)
	later.Now++ // than the snapshot
	check(t, later.OpenPool(t.Context(), export), "")
	defer later.Pool.Close()
	first, _ := h.plan(later)
	planWith := func(more ...string) error {
		d := h.inputs(otherVoters)
		d.Trust = h.installation(first, owners).Trust
		check(t, d.OpenPool(t.Context(), append(more, export)...), "")
		defer d.Pool.Close()
		_, err := d.Save(t.Context(), newPath(t))
		return err
	}
	check(t, planWith(), "")

	disk := h.disk(newPath(t), 59, 59)
	h.remove(disk, "ledger", "*.log")
	h.remove(disk, "ledger", "*.base")
	h.remove(disk, "state")
	check(t, planWith(disk), "--replaces")

	archive := filepath.Join(disk, "ledger", "archive")
	h.remove(archive, "*.pack")
	check(t, planWith(disk), "")
	check(t, os.CopyFS(archive, os.DirFS(h.bucket(50))), "")
	check(t, planWith(disk), "--replaces")
}

func TestAPlanTakesTheBundlesThatAnExportHadYetToName(t *testing.T) {
	h := newHistory(t, 400, cargo)
	whole, bundles := h.export(newPath(t), 399), filepath.Join("tile", "entries")
	export := h.export(newPath(t), 5)
	check(t, os.CopyFS(filepath.Join(export, bundles), os.DirFS(filepath.Join(whole, bundles))), "")
	middle := filepath.Join(export, bundles, "001")
	for _, path := range append(must(filepath.Glob(filepath.Join(export, bundles, "003.p", "*"))), middle) {
		check(t, os.Rename(path, path+".new"), "")
	}
	h.mustKeep(399, export)

	check(t, os.Truncate(middle+".new", 0), "")
	if plan, _ := h.mustKeep(125, export); !doubts(plan, export) {
		t.Error("the plan drops the bundles after a gap, and does not say so")
	}
	h.mustKeep(399, export, h.export(newPath(t), 260))
}

func TestABackupThatIsAllVoidStopsNoPlan(t *testing.T) {
	h := newHistory(t, 60, cargo)
	_, in, _ := h.recoverAt(5)
	backup := t.TempDir()
	for _, path := range must(filepath.Glob(filepath.Join(h.disk(newPath(t), 59, 59), "ledger", "archive", "*.pack"))) {
		check(t, os.Rename(path, filepath.Join(backup, filepath.Base(path))), "")
	}
	for _, paths := range [][]string{{backup, h.export(newPath(t), 5)}, {backup}} {
		d := h.inputs(otherVoters)
		d.Trust = in.Trust
		check(t, d.OpenPool(t.Context(), paths...), "")
		_, err := d.Save(t.Context(), newPath(t))
		d.Pool.Close()
		check(t, err, "--replaces")
	}
}
