package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// These are saved writes of which the pool holds every byte.

// receiptOf returns the file of a write's receipt.
func (h *history) receiptOf(write int) string {
	position, path := h.sizeAfter(write)-2, filepath.Join(h.t.TempDir(), "receipt.json")
	r := &receipt.Receipt{Position: position, Entry: must(h.ledger.Entry(position)), Certificate: h.certificates[write], Lineage: h.founding().Lineage()}
	r.Path = must(merkle.ProveInclusion(h.ledger, position, h.sizeAfter(write)))
	check(h.t, os.WriteFile(path, r.Marshal(), 0o600), "")
	return path
}

func TestAWriteThatOnlyItsReceiptHolds(t *testing.T) {
	h := newHistory(t, 40, cargo)
	export := h.export(newPath(t), 39)
	h.damage(export, 30, flipBit)
	if plan, _ := h.mustKeep(39, export, h.receiptOf(30)); len(plan.Objections()) > 0 {
		t.Error(plan.Objections())
	}

	h.damage(export, 31, flipBit)
	h.damage(export, 39, flipBit)
	plan, _ := h.mustKeep(38, h.receiptOf(31), export, h.receiptOf(30))
	check(t, recovery.CheckGivenUp(plan.Objections(), nil), "--give-up")
	h.mustKeep(39, h.receiptOf(39), h.receiptOf(31), export, h.receiptOf(30))
}

func TestAReceiptFromAForkFillsNoHole(t *testing.T) {
	h := newHistory(t, 40, cargo)
	fork := newHistory(t, 31, func(write int) string { return map[bool]string{true: "cargo", false: "other"}[write < 30] })
	export := h.export(newPath(t), 39)
	h.damage(export, 30, flipBit)
	plan, _ := h.mustKeep(29, export, fork.receiptOf(30))
	check(t, recovery.CheckGivenUp(plan.Objections(), nil), "--give-up")
}

func TestAPackThatEndsWithAWrite(t *testing.T) {
	const last, end = 30, 64
	h := newHistory(t, 40, cargo)
	packs := filepath.Join(t.TempDir(), "packs")
	check(t, os.CopyFS(packs, os.DirFS(filepath.Join(h.disk(newPath(t), 35, 35), "ledger", "archive"))), "")
	plan, _, err := h.planFrom(t, packs, h.receiptOf(last))
	if check(t, err, ""); h.sizeAfter(last) != end+1 || plan.Sources[0].Size != end {
		t.Fatalf("the packs do not end with that write: %v", plan.Sources)
	}
	known.Bug(t, "plan-drops-writes-past-last-root", func() error {
		if plan.Base.Size >= end {
			return nil
		} else if len(plan.Losses) == 0 {
			t.Error("the plan drops the write, and does not say so")
		}
		return known.Excess("the number of entries that the base lacks", end-plan.Base.Size, 0, 1)
	})
}
