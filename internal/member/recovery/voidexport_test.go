package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/member/recovery"
)

func TestAnExportPastAnEarlierBaseGivesItsKeptEntries(t *testing.T) {
	h := newHistory(t, 60, cargo)
	survivor := h.disk(newPath(t), 50, 50)
	h.damageBundle(filepath.Join(survivor, "ledger", "archive"), 1)
	first, base := h.mustKeep(50, survivor)
	in, n := h.installation(first, owners), h.newVoter("n5")
	in.Base, in.Nodes = newPath(t), []string{n.Dir}
	check(t, os.WriteFile(in.Base, base, 0o600), "")
	must(in.Run(t.Context()))

	planFrom := func(paths ...string) (*recovery.Plan, error) {
		d := h.inputs(otherVoters)
		d.Trust = in.Trust
		check(t, d.OpenPool(t.Context(), paths...), "")
		defer d.Pool.Close()
		return d.Save(t.Context(), newPath(t))
	}
	if alone, err := planFrom(n.Dir); err == nil && alone.From == 0 {
		t.Fatal("the disk lacks nothing")
	}
	export := h.export(newPath(t), 51)
	second, err := planFrom(n.Dir, export)
	if check(t, err, ""); second.From != 0 || second.Base.Size != first.Base.Size+1 || len(second.Losses) > 0 {
		t.Errorf("the base goes from %d to %d, with the objections %v", second.From, second.Base.Size, second.Objections())
	}
	_, err = planFrom(export)
	check(t, err, "--replaces")
}
