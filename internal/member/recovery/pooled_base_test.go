package recovery_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/member/recovery"
)

func (h *history) fileOf(base []byte) string {
	path := newPath(h.t)
	check(h.t, os.WriteFile(path, base, 0o600), "")
	return path
}

func TestAPlanFromTheBaseOfAnEarlierOne(t *testing.T) {
	h := newHistory(t, 30, cargo)
	_, dir := h.planWith(h.inputs(newVoters), h.disk(newPath(t), 10, 20)) // Its last write has no certificate.
	path, old := filepath.Join(dir, recovery.BaseFile), h.export(newPath(t), 5)
	for _, paths := range [][]string{{path}, {old, path}} {
		if plan, _ := h.mustKeep(20, paths...); len(plan.Objections()) > 0 {
			t.Errorf("a plan from %v objects: %v", paths, plan.Objections())
		}
	}
	_, _, err := h.planFrom(t, dir)
	check(t, err, "would be missed")

	h.damage(dir, 3, flipBit)
	h.mustKeep(20, path, old)
	if plan, _ := h.mustKeep(2, path); !doubts(plan, path) {
		t.Error("the plan drops the entries after a damaged one, and does not say so")
	}
}

func TestNoDamageToAnEarlierBaseCostsWritesInSilence(t *testing.T) {
	h := newHistory(t, 4, cargo)
	_, base := h.mustKeep(3, h.export(newPath(t), 3))
	for at := len(base) - 1; at > len(h.Genesis.Entry()); at -= 53 {
		for _, damaged := range [][]byte{base[:at], flipBit(bytes.Clone(base), at)} {
			if plan, _, err := h.planFrom(t, h.fileOf(damaged)); err == nil && plan.Base.Size < h.sizeAfter(3) && len(plan.Objections()) == 0 {
				t.Errorf("with %d of %d bytes and damage at %d, the base has %d entries, and nobody is told", len(damaged), len(base), at, plan.Base.Size)
			}
		}
	}
}

func TestAnEarlierBaseGivesItsStateAndTheHistoryThatItCarries(t *testing.T) {
	h := newHistory(t, 100, cargo)
	for _, last := range []int{90, 99} {
		disk := h.disk(newPath(t), 90, last)
		h.damageBundle(filepath.Join(disk, "ledger", "archive"), 1)
		first, base := h.mustKeep(last, disk)
		d := h.inputs(otherVoters)
		d.Earlier = []*recovery.Plan{first}
		second, dir := h.planWith(d, h.fileOf(base))
		if first.From == 0 || !bytes.Equal(base, must(os.ReadFile(filepath.Join(dir, recovery.BaseFile)))) {
			t.Errorf("a base from %d to %d gives another, from %d to %d", first.From, first.Base.Size, second.From, second.Base.Size)
		}
	}
}
