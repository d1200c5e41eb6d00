package recovery_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPlanPassesOverNoPackOfAnOrderThatItDrops(t *testing.T) {
	h := newHistory(t, 60, cargo)
	_, in, _ := h.recoverAt(5)
	disk := h.disk(newPath(t), 59, 59)
	h.remove(disk, "ledger", "*.log")
	h.remove(disk, "ledger", "*.base")
	h.remove(disk, "state")
	d := h.inputs(otherVoters)
	d.Trust = in.Trust
	check(t, d.OpenPool(t.Context(), h.export(newPath(t), 5), disk), "")
	defer d.Pool.Close()
	_, err := d.Save(t.Context(), newPath(t))
	check(t, err, "--replaces")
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
