package recovery_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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

// The packs of this history end with a write, which no root entry follows.
const lastPacked, packsEnd = 30, 64

func (h *history) packs() string {
	packs := filepath.Join(h.t.TempDir(), "packs")
	check(h.t, os.CopyFS(packs, os.DirFS(filepath.Join(h.disk(newPath(h.t), 35, 35), "ledger", "archive"))), "")
	return packs
}

func callsUnproved(plan *recovery.Plan) bool {
	return slices.ContainsFunc(plan.Objections(), func(o recovery.Objection) bool { return strings.Contains(o.Reason, "no root entry follows") })
}

func TestAPackThatEndsWithAWrite(t *testing.T) {
	h := newHistory(t, 40, cargo)
	packs, proof := h.packs(), h.receiptOf(lastPacked)
	for _, paths := range [][]string{{packs, proof}, {packs}, {h.export(newPath(t), 29), packs}} {
		plan, base, err := h.planFrom(t, paths...)
		if check(t, err, ""); h.sizeAfter(lastPacked) != packsEnd+1 || plan.Base.Size != packsEnd {
			t.Fatalf("the base has %d entries, and its sources are %v", plan.Base.Size, plan.Sources)
		}
		if callsUnproved(plan) == slices.Contains(paths, proof) || slices.ContainsFunc(plan.Losses, func(l recovery.Loss) bool { return l.Member != "" || l.Source == packs }) {
			t.Errorf("the plan from %v objects: %v", paths, plan.Objections())
		}
		h.checkInstalls(t, plan, base)
		must(h.review(h.signer(), plan, base))
		if _, err := h.installation(plan, owners).Trust.Verify(must(receipt.Parse(must(os.ReadFile(proof))))); err != nil {
			t.Error("the kept write's receipt:", err)
		}
	}
}

func TestThePacksLastWriteIsNotTakenAgainstAReceipt(t *testing.T) {
	h := newHistory(t, 40, cargo)
	other := newHistory(t, 31, func(write int) string { return map[bool]string{true: "cargo", false: "other"}[write < lastPacked] })
	plan, _, err := h.planFrom(t, h.packs(), other.receiptOf(lastPacked))
	if check(t, err, ""); plan.Base.Size != packsEnd-1 || len(plan.Losses) != 2 {
		t.Errorf("the base has %d entries, and the losses are %v", plan.Base.Size, plan.Losses)
	}
}

func TestAPlanFromABaseThatEndsWithAWrite(t *testing.T) {
	h := newHistory(t, 40, cargo)
	_, base, err := h.planFrom(t, h.packs())
	check(t, err, "")
	file := h.fileOf(base)
	again, same, err := h.planFrom(t, file)
	if check(t, err, ""); !bytes.Equal(base, same) || doubts(again, file) {
		t.Errorf("a plan from that base has %d entries: %v", again.Base.Size, again.Objections())
	}
	for at := len(base) - 1; at > len(base)-100; at -= 7 {
		for _, damaged := range [][]byte{base[:at], flipBit(bytes.Clone(base), at)} {
			file := h.fileOf(damaged)
			if plan, _, err := h.planFrom(t, file); err != nil || plan.Base.Size != packsEnd-1 || !doubts(plan, file) {
				t.Fatalf("with %d of %d bytes and damage at %d, the end is taken, or nobody is told (%v)", len(damaged), len(base), at, err)
			}
		}
	}
}
