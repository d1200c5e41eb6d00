package recovery_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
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

	known.Bug(t, "plan-takes-no-export-of-replaced-order", func() error {
		d := h.inputs(otherVoters)
		d.Earlier = []*recovery.Plan{first}
		err := d.OpenPool(t.Context(), export)
		if errors.Is(err, receipt.ErrNeedsOrder) {
			return known.Symptom("%v", err)
		} else if err == nil {
			d.Pool.Close()
		}
		return err
	})
}

func TestAPlanFromTheBaseOfAnEarlierOne(t *testing.T) {
	h := newHistory(t, 30, cargo)
	_, base := h.mustKeep(20, h.export(newPath(t), 20))
	path := filepath.Join(t.TempDir(), recovery.BaseFile)
	check(t, os.WriteFile(path, base, 0o600), "")
	known.Bug(t, "mend6-plan-cannot-pool-earlier-base", func() error {
		_, _, err := h.planFrom(t, h.export(newPath(t), 5), path)
		if err != nil && strings.Contains(err.Error(), "no sound receipt or anchor") {
			return known.Symptom("%v", err)
		}
		return err
	})
}
