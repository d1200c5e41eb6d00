package recovery_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// The packs of a cut history end within the request that has these positions.
const requestFirst, requestEnd = 61, 66

func newCutHistory(t *testing.T) *history {
	h := newHistory(t, lastPacked-1, cargo)
	var writes []entry.Write
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		writes = append(writes, trade.AppendRecord(key, key, nil, false))
	}
	q := h.Request("bank1", h.time.Add(time.Minute), writes...)
	header := q.Header(h.time, nil)
	var entries [][]byte
	for _, body := range q.Bodies {
		entries, header.Sealed = append(entries, append(header.Append(nil), body...)), false
	}
	if h.append(entries...); h.ledger.Size() != requestEnd {
		t.Fatalf("the request ends at %d", h.ledger.Size())
	}
	for range 7 {
		h.certificates = append(h.certificates, h.seal())
	}
	return h
}

// receiptAt returns the file of the receipt of a write of that request.
func (h *history) receiptAt(position uint64) string {
	c, path := h.certificates[lastPacked-1], filepath.Join(h.t.TempDir(), "receipt.json")
	r := &receipt.Receipt{Position: position, Entry: must(h.ledger.Entry(position)), Certificate: c, Lineage: h.founding().Lineage()}
	r.Path = must(merkle.ProveInclusion(h.ledger, position, c.Size))
	check(h.t, os.WriteFile(path, r.Marshal(), 0o600), "")
	return path
}

// addSequel gives a folder of packs the entries from their end on, and any certificate.
func (h *history) addSequel(packs string, end uint64, certificates ...*entry.Certificate) (path string, data []byte) {
	s := must(h.ledger.Read(packsEnd, end, math.MaxInt))
	data = (&ledger.Stretch{First: packsEnd, Edge: must(merkle.EdgeAt(h.ledger, packsEnd)).Hashes(), Entries: s, Waypoints: certificates}).Append([]byte{1})
	path = filepath.Join(packs, "sequels", fmt.Sprintf("%015d-%x", packsEnd, sha256.Sum256(data)))
	check(h.t, os.MkdirAll(filepath.Dir(path), 0o700), "")
	check(h.t, os.WriteFile(path, data, 0o600), "")
	return path, data
}

// mustKeepRequest checks that a base of some size installs, and that every receipt of the request stands under its order.
func (h *history) mustKeepRequest(size uint64, paths ...string) *recovery.Plan {
	h.t.Helper()
	plan, base, err := h.planFrom(h.t, paths...)
	if check(h.t, err, ""); plan.Base.Size != size {
		h.t.Fatalf("the base has %d entries: %v", plan.Base.Size, plan.Objections())
	}
	h.checkInstalls(h.t, plan, base)
	must(h.review(h.signer(), plan, base))
	for position := uint64(requestFirst); position < requestEnd; position++ {
		_, err := h.installation(plan, owners).Trust.Verify(must(receipt.Parse(must(os.ReadFile(h.receiptAt(position))))))
		check(h.t, err, "")
	}
	return plan
}

func TestASequelCompletesThePacksLastRequest(t *testing.T) {
	h := newCutHistory(t)
	packs, c := h.packs(), h.certificates[lastPacked-1]
	path, data := h.addSequel(packs, c.Size, c)
	if plan := h.mustKeepRequest(c.Size, packs); len(plan.Objections()) > 0 || plan.Base.Certified() != c.Size {
		t.Errorf("%d entries are certified: %v", plan.Base.Certified(), plan.Objections())
	}

	check(t, os.WriteFile(path, flipBit(data, len(data)/2), 0o600), "")
	if plan, _, err := h.planFrom(t, packs); err != nil || plan.Base.Size != requestFirst || len(plan.Sources[0].Troubles) != 1 || len(plan.Losses) != 1 {
		t.Errorf("a damaged sequel is taken, or nobody is told (%v)", err)
	}

	h.addSequel(packs, requestEnd)
	if plan := h.mustKeepRequest(requestEnd, packs); !callsUnproved(plan) || len(plan.Losses) > 0 {
		t.Errorf("with no certificate, the plan objects: %v", plan.Objections())
	}
}

// Its name has the hash of the altered bytes, as from a faulty writer. It is pooled first.
func TestAnAlteredSequelYieldsToASoundOne(t *testing.T) {
	h := newCutHistory(t)
	c := h.certificates[lastPacked-1]
	for end, certificates := range map[uint64][]*entry.Certificate{c.Size: {c}, requestEnd: nil} {
		altered, sound := h.packs(), h.packs()
		_, data := h.addSequel(sound, end, certificates...)
		path, _ := h.addSequel(altered, end, certificates...)
		for at := len(data) - 1; at > 0; at -= 19 {
			check(t, os.Remove(path), "")
			wrong := flipBit(slices.Clone(data), at)
			path = filepath.Join(filepath.Dir(path), fmt.Sprintf("%015d-%x", packsEnd, sha256.Sum256(wrong)))
			check(t, os.WriteFile(path, wrong, 0o600), "")
			plan, _, err := h.planFrom(t, altered, sound)
			if err != nil {
				t.Errorf("with byte %d of %d wrong: %v", at, len(data), err)
			} else if plan.Base.Size != end || certificates != nil && plan.Base.Certified() != end {
				t.Errorf("with byte %d of %d wrong, the base has %d of %d entries, and %d are certified", at, len(data), plan.Base.Size, end, plan.Base.Certified())
			}
		}
	}
}

func TestReceiptsCompleteThePacksLastRequest(t *testing.T) {
	h := newCutHistory(t)
	if plan := h.mustKeepRequest(requestEnd, h.receiptAt(packsEnd+1), h.packs(), h.receiptAt(packsEnd)); callsUnproved(plan) {
		t.Error(plan.Objections())
	}
}

// A first recovery had only the packs and receipts, so the certificate in the sequel is void.
func TestAVoidSequelIsPassedOver(t *testing.T) {
	h := newCutHistory(t)
	packs, c := h.packs(), h.certificates[lastPacked+1]
	plan, base, err := h.planFrom(t, packs, h.receiptAt(packsEnd), h.receiptAt(packsEnd+1))
	check(t, err, "")
	in, n := h.installation(plan, owners), h.newVoter("n5")
	in.Nodes, in.Base, in.Scratch = []string{n.Dir}, h.fileOf(base), t.TempDir()
	must(in.Run(t.Context()))
	h.addSequel(packs, c.Size, c)
	d := h.inputs(otherVoters)
	d.Trust = in.Trust
	if again, _ := h.planWith(d, packs, n.DataDir); again.Base.Size != requestEnd+1 || len(again.Losses) > 0 || doubts(again, packs) {
		t.Errorf("the base has %d entries, with the objections %v", again.Base.Size, again.Objections())
	}
}

// The request's signature covers a write that no source has.
func TestARequestThatNoSourceHasWholeIsNamed(t *testing.T) {
	h := newCutHistory(t)
	packs := h.packs()
	for lacks, paths := range map[uint64][]string{packsEnd: {packs, h.receiptAt(packsEnd - 1)}, packsEnd + 1: {packs, h.receiptAt(packsEnd)}} {
		plan, base, err := h.planFrom(t, paths...)
		check(t, err, "")
		h.checkInstalls(t, plan, base)
		want := recovery.Objection{Risk: recovery.RiskLoss, Reason: fmt.Sprintf("%s ends within a request of bank1, whose writes at positions 61 to 65 become void. "+
			"Its signature covers them all, and the pool lacks position %d. The receipts of the rest, or any later copy, would keep them", packs, lacks)}
		if objections := must(h.review(h.signer(), plan, base)); plan.Base.Size != requestFirst || !slices.Contains(objections, want) {
			t.Errorf("the base has %d entries, and a signer is told %v", plan.Base.Size, objections)
		}
		known.Bug(t, "request-in-no-whole-copy", func() error {
			return known.Excess("the number of packed entries that the base lacks", packsEnd-plan.Base.Size, 0, packsEnd-requestFirst)
		})
	}
}
