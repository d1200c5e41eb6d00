package recovery_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/receipt"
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

func TestAnExportThatWentOnUnderAReplacedOrder(t *testing.T) {
	h := newHistory(t, 30, cargo)
	first, in, _ := h.recoverAt(20)
	export := h.export(newPath(t), 20)
	anchor := receipt.Anchor{Certificate: new(*h.certificates[20]), Lineage: in.Trust.Lineage()}
	anchor.Certificate.Set = first.Set.Number
	check(t, os.WriteFile(filepath.Join(export, audit.AnchorFile), anchor.Marshal(), 0o600), "")
	if _, err := audit.OpenUnder(export, h.founding()); !errors.Is(err, receipt.ErrNeedsOrder) {
		t.Fatalf("the export needs no order: %v", err)
	}
	must(must(audit.OpenForEntries(export, h.founding())).Entries(0, h.sizeAfter(20)))

	d := h.inputs(otherVoters)
	check(t, d.OpenPool(t.Context(), export), "--replaces")
	d.Earlier = []*recovery.Plan{first}
	second, _ := h.planWith(d, export, filepath.Join(export, audit.AnchorFile))
	if second.Base.Size != first.Base.Size {
		t.Errorf("the base has %d of %d entries", second.Base.Size, first.Base.Size)
	}

	// The second order shows that the first is no later one.
	d = h.inputs(newVoters)
	d.Trust = h.installation(second, owners).Trust
	check(t, d.OpenPool(t.Context(), export, filepath.Join(export, audit.AnchorFile)), "")
	defer d.Pool.Close()
	if run := d.Pool.Stitch(d.Pool.Logs[0], 0, first.Base.Size); run.End() != first.Base.Size || len(d.Pool.VoidBy) == 0 {
		t.Errorf("the export gives %d of %d entries, and is void by %v", run.End(), first.Base.Size, d.Pool.VoidBy)
	}
}

func TestADiskThatWentOnUnderAReplacedOrder(t *testing.T) {
	h := newHistory(t, 30, cargo)
	first, _, n := h.recoverAt(20)
	longer := h.export(newPath(t), 29)
	h.damage(longer, 3, flipBit)
	d := h.inputs(otherVoters)
	d.Earlier = []*recovery.Plan{first}
	second, _ := h.planWith(d, n.DataDir, longer)
	if second.Base.Size != h.sizeAfter(29) || len(second.Losses) != 1 || second.Losses[0].Source != n.DataDir {
		t.Errorf("the base has %d of %d entries, with the objections %v", second.Base.Size, h.sizeAfter(29), second.Objections())
	}
}

func (h *history) planWith(d *recovery.Inputs, paths ...string) (plan *recovery.Plan, dir string) {
	check(h.t, d.OpenPool(h.t.Context(), paths...), "")
	defer d.Pool.Close()
	dir = newPath(h.t)
	return must(d.Save(h.t.Context(), dir)), dir
}
