package receipt_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func fingerprintOf(o *receipt.Order) string {
	return hex.EncodeToString(o.Lineage.Links[len(o.Lineage.Links)-1].Fingerprint[:])
}

func verifyUnder(o *receipt.Order, fingerprint string, id entry.ID, r *receipt.Receipt, anchor *receipt.Anchor, proof *receipt.Consistency) (*receipt.Proved, error) {
	trust, err := o.Verify(id, fingerprint)
	if err != nil {
		return nil, err
	} else if anchor == nil {
		return trust.Verify(r)
	}
	if trust, err = trust.WithAnchor(anchor); err != nil {
		return nil, err
	}
	return trust.VerifyAnchored(r, anchor, proof)
}

// recover appends an order that takes the whole history as its base. The members at those indexes sign.
func (h *history) recover(set entry.NodeSet, signers []int, checkpoints ...*entry.Certificate) *receipt.Order {
	return h.recoverWith(nil, set, signers, checkpoints...)
}

// replace is recover for an order that ends the nodes of an earlier one.
func (h *history) replace(earlier *receipt.Order, set entry.NodeSet, last *entry.Certificate) *receipt.Order {
	details := governance.Recovery{Ended: []entry.NodeSet{earlier.Lineage.Links[len(earlier.Lineage.Links)-1].Set}}
	return h.recoverWith(details.Encode(), set, owners, last)
}

func (h *history) recoverWith(details []byte, set entry.NodeSet, signers []int, checkpoints ...*entry.Certificate) *receipt.Order {
	base := entry.Base{Size: h.tree.Size(), Edge: must(merkle.EdgeAt(&h.tree, h.tree.Size())).Hashes()}
	for _, c := range checkpoints {
		base.Checkpoints = append(base.Checkpoints, merkle.Prefix{Size: c.Size, Root: c.Root})
	}
	o := &entry.Order{Plan: entry.Plan{Base: base, Lineage: entry.HashLinks(h.links), Time: h.now(), Set: set, Needs: 4, Details: details}}
	for _, m := range h.Members {
		o.Electors = append(o.Electors, entry.Elector{Name: m.Name, Key: m.GovernanceKey})
	}
	for _, i := range signers {
		o.Consents = append(o.Consents, entry.Consent{Member: h.Members[i].Name, Signature: h.Members[i].Governance.Sign(o.Message(h.Genesis.ID()))})
	}
	slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
	h.add(o.Entry())
	h.links = append(h.links, o.Link(h.Genesis.ID()))
	return &receipt.Order{
		Entries: slices.DeleteFunc(slices.Clone(h.entries), func(e []byte) bool { return entry.KindOf(e) != entry.KindOrder }),
		Lineage: receipt.Lineage{Genesis: h.Genesis.Hash(), First: h.Genesis.FirstSet(), Links: slices.Clone(h.links)},
	}
}

func (h *history) note(text string) uint64 {
	return h.write("bank1", 0, trade.AppendRecord("note", text, nil, false))
}

// owners are the members that own the first voters.
var owners = []int{0, 1, 2, 3}

func (s *story) recoveryScenarios() []scenario {
	old := s.fork(s.early.Size)
	kept := old.note("kept")
	tail := old.commit(0, false, "n1", "n2", "n3")
	lost := old.note("lost")
	past := old.commit(0, false, "n1", "n2", "n3")
	joint := old.change(old.nextSet("n1", "n2", "n5"), "n1", "n2", "n3")
	deposed := s.fork(s.early.Size)
	rival := deposed.commit(0, false, "n2", "n3", "n4")

	recovered := func(signers []int, nodes ...string) (*history, *receipt.Order) {
		h := old.fork(tail.Size)
		return h, h.recover(h.nextSet(nodes...), signers, s.early, tail)
	}
	h, order := recovered(owners, "n6", "n7", "n8")
	later := h.note("later")
	after := h.commit(1, false, "n6", "n7")
	first := h.receipt(later, after)
	second := h.recover(h.nextSet("n5", "n9"), owners, after)
	again := h.commit(2, false, "n5", "n9")

	other, otherOrder := recovered(owners, "n5", "n9")
	_, tooFew := recovered(owners[:3], "n6", "n7", "n8")
	_, minority := recovered([]int{2, 3, 4, 5}, "n6", "n7", "n8")
	_, forged := recovered(owners, "n6", "n7", "n8")
	forged.Entries[0][len(forged.Entries[0])-40] ^= 1
	slipped := must(receipt.ParseOrder(second.Marshal()))
	slipped.Entries[0], slipped.Lineage.Links[0] = otherOrder.Entries[0], otherOrder.Lineage.Links[0]

	// The old nodes go on from a backup, and stay below the size that the base has certified.
	busy := s.fork(s.early.Size)
	for busy.tree.Size() < 27 {
		busy.note(fmt.Sprint("true", busy.tree.Size()))
	}
	busyOrder := busy.recover(busy.nextSet("n6", "n7", "n8"), owners, busy.commit(0, false, "n1", "n2", "n3"))
	fromBackup := func(of *history, size uint64, wait entry.Time, notes int) []byte {
		backup, last := of.fork(size), uint64(0)
		backup.waited = wait
		for i := range notes {
			last = backup.note(fmt.Sprint("false", i))
		}
		return backup.receipt(last, backup.commit(0, false, "n1", "n2", "n3")).Marshal()
	}
	changed := s.fork(s.middle.Size)
	changedOrder := changed.recover(changed.nextSet("n6", "n7", "n8"), owners, s.middle)

	long := s.fork(s.early.Size)
	var certificates []*entry.Certificate
	for long.tree.Size() < 32 {
		long.note(fmt.Sprint("long", long.tree.Size()))
		certificates = append(certificates, long.commit(0, false, "n1", "n2", "n3"))
	}
	unlisted, marked := certificates[0], certificates[1]
	mark := &entry.Certificate{Checkpoint: entry.Checkpoint{Size: marked.Size}}
	longOrder := long.fork(long.tree.Size()).recover(long.nextSet("n6", "n7", "n8"), owners, append([]*entry.Certificate{s.early, mark}, certificates[2:]...)...)
	cutOrder := long.fork(long.tree.Size()).recover(long.nextSet("n6", "n7", "n8"), owners, s.early, unlisted)

	// One order of each pair follows a change of nodes, and the other does not.
	dropping := s.fork(s.early.Size)
	droppingOrder := dropping.replace(changedOrder, dropping.nextSet("n5", "n9"), s.early)
	regaining := s.fork(s.middle.Size)
	regainingOrder := regaining.replace(order, regaining.nextSet("n5", "n9"), s.middle)
	retry := s.fork(s.early.Size)
	retryOrder := retry.replace(order, retry.nextSet("n5", "n9"), s.early)
	savedIn := func(of *history, signers ...string) []byte {
		next := of.fork(of.tree.Size())
		position := next.note("saved")
		return next.receipt(position, next.commit(uint64(len(next.links)), false, signers...)).Marshal()
	}
	return []scenario{
		{name: "before-mark-of-order", order: longOrder, receipt: long.receipt(unlisted.Size-2, unlisted).Marshal()},
		{name: "at-mark-of-order", order: longOrder, receipt: long.receipt(marked.Size-2, marked).Marshal()},
		{name: "before-mark-dated-after-order", reason: "void", order: longOrder, receipt: fromBackup(long, s.early.Size, 1000, 1)},
		{name: "beside-checkpoint-after-mark", reason: "void", order: longOrder, receipt: fromBackup(long, marked.Size, 0, 1)},
		{name: "in-unlisted-tail", reason: "needs-receipt", order: cutOrder, receipt: long.receipt(marked.Size-2, marked).Marshal()},
		{
			name: "anchor-in-unlisted-tail", reason: "needs-receipt", order: cutOrder,
			receipt: long.receipt(unlisted.Size-2, unlisted).Marshal(), anchor: long.receipt(marked.Size-2, marked).Anchor(),
		},
		{name: "beside-unlisted-tail", reason: "needs-receipt", order: cutOrder, receipt: fromBackup(long, marked.Size, 0, 1)},
		{name: "beside-unlisted-tail-dated-after-order", reason: "void", order: cutOrder, receipt: fromBackup(long, marked.Size, 1000, 1)},
		{name: "from-backup-dated-after-order", reason: "void", order: busyOrder, receipt: fromBackup(busy, 17, 1000, 1)},
		{name: "from-backup-of-earlier-set", reason: "void", order: changedOrder, receipt: fromBackup(changed, 2, 1000, 1)},
		{name: "from-backup-in-other-subtree", reason: "void", order: busyOrder, receipt: fromBackup(busy, 22, 0, 1)},
		{name: "from-backup-after-other-subtree", reason: "void", order: busyOrder, receipt: fromBackup(busy, 15, 0, 3)},
		{name: "from-backup-that-only-an-anchor-exposes", order: busyOrder, receipt: fromBackup(busy, 17, 0, 1)},
		{name: "after-recovery", order: order, receipt: first.Marshal()},
		{name: "after-recovery-without-order", reason: "needs-order", receipt: first.Marshal()},
		{name: "after-two-recoveries", order: second, receipt: h.receipt(later, again).Marshal()},
		{name: "after-a-later-recovery", reason: "needs-order", order: order, receipt: h.receipt(later, again).Marshal()},
		{name: "between-recoveries", order: second, receipt: first.Marshal()},
		{name: "recovery-order-itself", order: order, receipt: h.receipt(tail.Size, after).Marshal()},
		{name: "before-recovery", order: order, receipt: s.receipt(s.issue, s.early).Marshal()},
		{name: "in-tail-of-base", order: order, receipt: old.receipt(kept, tail).Marshal()},
		{name: "in-base-under-lost-certificate", order: order, receipt: old.receipt(kept, past).Marshal()},
		{name: "in-base-under-lost-transition", order: order, receipt: old.receipt(kept, joint).Marshal(), anchor: first.Anchor()},
		{name: "recovered-with-old-anchor", order: order, receipt: first.Marshal(), anchor: s.receipt(s.issue, s.early).Anchor()},
		{name: "recovered-with-void-anchor", reason: "void", order: order, receipt: first.Marshal(), anchor: old.receipt(kept, past).Anchor()},
		{name: "past-base", reason: "void", order: order, receipt: old.receipt(lost, past).Marshal()},
		{name: "past-base-under-lost-transition", reason: "void", order: second, receipt: old.receipt(lost, joint).Marshal()},
		{name: "beside-tail-of-base", reason: "void", order: order, receipt: deposed.receipt(rival.Size-1, rival).Marshal()},
		{name: "under-rival-order", reason: "needs-order", order: order, receipt: other.receipt(kept, other.commit(1, false, "n5", "n9")).Marshal()},
		{name: "order-with-other-fingerprint", reason: "fingerprint", order: otherOrder, fingerprint: fingerprintOf(order), receipt: first.Marshal()},
		{name: "order-signed-by-too-few", reason: "too-few-signers", order: tooFew, receipt: first.Marshal()},
		{name: "order-signed-by-too-few-owners", reason: "too-few-signers", order: minority, receipt: first.Marshal()},
		{name: "order-with-bad-signature", reason: "signature", order: forged, receipt: first.Marshal()},
		{name: "order-with-earlier-one-slipped-in", reason: "lineage", order: slipped, receipt: first.Marshal()},
		{name: "under-replaced-order-of-later-set", reason: "void", order: droppingOrder, receipt: savedIn(changed, "n6", "n7")},
		{name: "under-replaced-order-of-earlier-set", reason: "void", order: regainingOrder, receipt: first.Marshal()},
		{name: "under-replaced-order-of-same-set", reason: "void", order: retryOrder, receipt: first.Marshal()},
		{name: "under-replacing-order-of-same-set", reason: "needs-order", order: order, receipt: savedIn(retry, "n5", "n9")},
		{name: "under-replacing-order-of-earlier-set", reason: "needs-order", order: changedOrder, receipt: savedIn(dropping, "n5", "n9")},
		{name: "under-replacing-order-of-later-set", reason: "needs-order", order: order, receipt: savedIn(regaining, "n5", "n9")},
	}
}

// A survivor's log and the committed one part at a random checkpoint. A receipt is valid only if the base has its entry.
// Such a receipt is always valid, unless both logs go on past the parting.
// An offline verifier cannot know of an order that nobody has given it.
func TestAVoidReceiptWithoutTheOrder(t *testing.T) {
	committed := found(1).fork(1)
	shared := committed.commit(0, false, "n1", "n2", "n3")
	base, id := committed.fork(committed.tree.Size()), committed.Genesis.ID()
	order := base.recover(base.nextSet("n6", "n7", "n8"), owners, shared)
	committed.note("lost")
	lost := committed.receipt(shared.Size, committed.commit(0, false, "n1", "n2", "n3"))
	if _, err := must(order.Verify(id, fingerprintOf(order))).Verify(lost); !errors.Is(err, receipt.ErrVoid) {
		t.Fatalf("with the order, the verdict is %v", err)
	}
	known.Bug(t, "void-receipt-without-order", func() error {
		if _, err := receipt.Verify(lost, id); err == nil {
			return known.Symptom("a void receipt verifies from the genesis")
		}
		return nil
	})
}

func TestATrueReceiptWithOnlyTheReplacedOrder(t *testing.T) {
	first := found(1)
	last := first.commit(0, false, "n1", "n2", "n3")
	second, id := first.fork(last.Size), first.Genesis.ID()
	replaced := first.recover(first.nextSet("n6", "n7", "n8"), owners, last)
	newest := second.replace(replaced, second.nextSet("n5", "n9"), last)
	position := second.note("saved")
	saved := second.receipt(position, second.commit(1, false, "n5", "n9"))
	must(verifyUnder(newest, fingerprintOf(newest), id, saved, nil, nil))
	if _, err := verifyUnder(replaced, fingerprintOf(replaced), id, must(receipt.Parse(saved.Marshal())), nil, nil); errors.Is(err, receipt.ErrVoid) || !errors.Is(err, receipt.ErrNeedsOrder) {
		t.Fatalf("the verifier does not ask for the order: %v", err)
	}
}

func TestAReceiptIsVoidIfTheBaseLacksIt(t *testing.T) {
	genesis := found(1)
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		grow := func(h *history, label string, rounds int) (all []*entry.Certificate) {
			for range rounds {
				for range 1 + random.IntN(3) {
					h.note(fmt.Sprint(label, h.tree.Size()))
				}
				all = append(all, h.commit(0, false, "n1", "n2", "n3"))
			}
			return all
		}
		committed := genesis.fork(1)
		shared := grow(committed, "shared", 1+random.IntN(4))
		base := committed.fork(committed.tree.Size())
		deposed := grow(base, "deposed", random.IntN(3))
		checkpoints := slices.Concat(shared[random.IntN(len(shared)):], deposed)
		order := base.recover(base.nextSet("n6", "n7", "n8"), owners, checkpoints...)
		trust := must(order.Verify(genesis.Genesis.ID(), fingerprintOf(order)))
		for _, c := range slices.Concat(shared, grow(committed, "lost", random.IntN(3))) {
			for position := range c.Size {
				held := position < base.tree.Size() && bytes.Equal(base.entries[position], committed.entries[position])
				due := held && (len(deposed) == 0 || slices.Contains(shared, c))
				if _, err := trust.Verify(committed.receipt(position, c)); due && err != nil || !held && !errors.Is(err, receipt.ErrVoid) {
					t.Fatalf("seed %d, position %d under size %d: held is %v, and the verdict is %v", seed, position, c.Size, held, err)
				}
			}
		}
	}
}

func TestACertificateFromAfterTheOrderNamesItsSigners(t *testing.T) {
	old := found(1)
	last := old.commit(0, false, "n1", "n2", "n3")
	h := old.fork(last.Size)
	order := h.recover(h.nextSet("n6", "n7", "n8"), []int{1, 2, 3, 4}, last)
	old.note("meanwhile")
	late := old.note("late")
	_, err := verifyUnder(order, fingerprintOf(order), h.Genesis.ID(), old.receipt(late, old.commit(0, false, "n1", "n2", "n3")), nil, nil)
	if void, ok := errors.AsType[*receipt.Void](err); !ok || !slices.Equal(void.Perjured(), h.Genesis.FirstSet().Voters[1:3]) {
		t.Fatal(err)
	}
}

func FuzzOrder(f *testing.F) {
	h := found(1)
	order := h.recover(h.nextSet("n6", "n7", "n8"), owners, h.commit(0, false, "n1", "n2", "n3"))
	f.Add(order.Entries[0])
	f.Fuzz(func(t *testing.T, e []byte) {
		if o, err := entry.ParseOrder(e); err == nil && !bytes.Equal(o.Entry(), e) {
			t.Fatal("an order has two encodings")
		}
		changed := &receipt.Order{Entries: [][]byte{e}, Lineage: order.Lineage}
		if _, err := changed.Verify(h.Genesis.ID(), fingerprintOf(order)); (err == nil) != bytes.Equal(e, order.Entries[0]) {
			t.Fatal(err)
		}
	})
}
