package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
)

func TestAnOrderNamesTheForkThatItGivesUp(t *testing.T) {
	forkedAt := func(first int) *history {
		return newHistory(t, 60, func(write int) string { return map[bool]string{true: "cargo", false: "other"}[write < first] })
	}
	h, other, early := newHistory(t, 50, cargo), forkedAt(40), forkedAt(20)
	kept, began := h.export(newPath(t), 49), h.sizeAfter(39)
	dropping := func(paths ...string) *recovery.Inputs {
		d := h.inputs(newVoters)
		d.Dropped = must(pool.Open(t.Context(), h.Genesis, d.Trust, paths...))
		t.Cleanup(func() { _ = d.Dropped.Close() })
		return d
	}
	signs := func(dir, evidence string) error {
		signer := h.signer()
		signer.Evidence = []string{evidence}
		plan := must(recovery.ParsePlan(must(os.ReadFile(filepath.Join(dir, recovery.PlanFile)))))
		return recovery.CheckGivenUp(must(h.review(signer, plan, must(os.ReadFile(filepath.Join(dir, recovery.BaseFile))))), []string{evidence})
	}
	_, silent := h.planWith(h.inputs(newVoters), kept)
	for name, c := range map[string]struct {
		source string
		least  uint64
	}{
		"a shorter export": {other.export(newPath(t), 44), began},
		"a longer disk":    {other.disk(newPath(t), 55, 59), began - 5},
		"a receipt":        {other.receiptOf(45), 1},
	} {
		check(t, signs(silent, c.source), "--dropped")
		plan, dir := h.planWith(dropping(c.source), kept)
		check(t, signs(dir, c.source), "")
		h.checkInstalls(t, plan, must(os.ReadFile(filepath.Join(dir, recovery.BaseFile))))
		if fork := installed.EraOf(h.installation(plan, owners).Trust)[0].Fork; fork > began || fork < c.least {
			t.Errorf("%s: the fork began at %d, and the order names %d", name, began, fork)
		}
	}
	check(t, signs(silent, h.export(newPath(t), 30)), "")

	late, dir := h.planWith(dropping(other.export(newPath(t), 44)), kept)
	check(t, signs(dir, early.export(newPath(t), 44)), "--dropped")
	d := h.inputs(otherVoters)
	d.Earlier = []*recovery.Plan{late}
	if again, _ := h.planWith(d, kept); again.Fork != late.Fork {
		t.Errorf("a plan that replaces one with the fork %d has %d", late.Fork, again.Fork)
	}
	d = dropping(h.export(newPath(t), 30))
	check(t, d.OpenPool(t.Context(), kept), "")
	defer d.Pool.Close()
	_, err := d.Save(t.Context(), newPath(t))
	check(t, err, "of no dropped side")
}
