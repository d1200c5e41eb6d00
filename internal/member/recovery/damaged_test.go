package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/receipt"
)

func TestAPlanReadsPacksWhoseIndexIsDamaged(t *testing.T) {
	h := newHistory(t, 60, cargo)
	disk := h.disk(newPath(t), 20, 59)
	h.restart(disk) // for a second pack
	packs := must(filepath.Glob(filepath.Join(disk, "ledger", "archive", "*.pack")))
	backup := func(harm func(file []byte) []byte) string {
		dir := t.TempDir()
		for _, path := range packs {
			check(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), harm(must(os.ReadFile(path))), 0o600), "")
		}
		return dir
	}
	sound, _, err := h.planFrom(t, backup(slices.Clone))
	if check(t, err, ""); len(packs) < 2 {
		t.Fatalf("the packs are %v", packs)
	}
	for name, harm := range map[string]func([]byte) []byte{
		"a wrong bit": func(file []byte) []byte { return flipBit(file, len(file)-1) },
		"a cut":       func(file []byte) []byte { return file[:len(file)-1] },
	} {
		plan, base, err := h.planFrom(t, backup(harm))
		if check(t, err, ""); plan.Fingerprint() != sound.Fingerprint() || !slices.Equal(risksOf(plan), risksOf(sound)) {
			t.Errorf("after %s the base has %d entries, and not %d: %v", name, plan.Base.Size, sound.Base.Size, plan.Objections())
		}
		h.checkInstalls(t, plan, base)
	}
}

func risksOf(plan *recovery.Plan) (risks []recovery.Risk) {
	for _, o := range plan.Objections() {
		risks = append(risks, o.Risk)
	}
	return risks
}

func TestAPlanReadsAnExportWhoseAnchorIsDamaged(t *testing.T) {
	h := newHistory(t, 140, cargo) // more than one tile
	for name, harm := range map[string]func(path string) error{
		"gone": os.Remove,
		"cut":  func(path string) error { return os.Truncate(path, 100) },
		"with another root": func(path string) error {
			a := must(audit.ReadFile(path, receipt.ParseAnchor))
			a.Certificate.Root[0]++
			return os.WriteFile(path, a.Marshal(), 0o600)
		},
	} {
		export := h.export(newPath(t), 139)
		check(t, harm(filepath.Join(export, audit.AnchorFile)), "")
		if plan, _ := h.mustKeep(139, export); !doubts(plan, export) {
			t.Errorf("the anchor is %s, and the plan is sure where the export ended", name)
		}
	}
	other := newHistory(t, 10, func(int) string { return "other" })
	forked := other.export(newPath(t), 9)
	h.remove(forked, audit.AnchorFile)
	_, _, err := h.planFrom(t, h.export(newPath(t), 139), forked)
	check(t, err, "the history has forked")
}

// flipByte is for a state's table, in which one wrong bit would be mended.
func flipByte(file []byte, at int) []byte {
	file[at] ^= 0xff
	return file
}

// damagedPastALoss makes a disk that lacks an early bundle, and whose state has a wrong byte in one page.
func (h *history) damagedPastALoss(stopped, last, page int) string {
	disk := h.disk(newPath(h.t), stopped, last)
	h.damageBundle(filepath.Join(disk, "ledger", "archive"), 1)
	table := must(filepath.Glob(filepath.Join(disk, "state", "store", "*.table")))[0]
	h.mustKeep(last, disk)
	check(h.t, os.WriteFile(table, flipByte(must(os.ReadFile(table)), page*4096+100), 0o600), "")
	if plan, _, err := h.planFrom(h.t, disk); err != nil || !doubts(plan, disk) {
		h.t.Fatalf("by itself the damaged state raises no doubt (%v)", err)
	}
	return disk
}

func TestStatesThatAreDamagedInDifferentRowsPastALoss(t *testing.T) {
	h := newHistory(t, 140, cargo)
	h.mustKeep(139, h.damagedPastALoss(139, 139, 0), h.damagedPastALoss(139, 139, 1))

	one, same := h.damagedPastALoss(139, 139, 1), h.damagedPastALoss(139, 139, 1)
	if plan, _ := h.mustKeep(13, one, same); !doubts(plan, one) || !doubts(plan, same) {
		t.Error("the plan drops writes, and does not say so:", plan.Sources)
	}
}

func TestDamagedStatesOfDifferentSizesAreJoined(t *testing.T) {
	h := newHistory(t, 400, cargo)
	plan, _ := h.mustKeep(399, h.damagedPastALoss(330, 399, 1), h.damagedPastALoss(390, 395, 2))
	check(t, recovery.CheckGivenUp(plan.Objections(), nil), "")
}
