package receipt_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func TestTheStandingOfACheckpoint(t *testing.T) {
	h := found(1)
	commit := func(h *history, note string) *entry.Certificate {
		h.note(note)
		return h.commit(0, false, "n1", "n2", "n3")
	}
	early := commit(h, "early")
	fromBackup := commit(h.fork(early.Size), "from a backup")
	commit(h, "more")
	certified := commit(h, "certified")
	besideTail := commit(h.fork(certified.Size), "beside the tail")
	tail := commit(h, "tail")
	past := commit(h.fork(tail.Size), "past the base")
	h.recover(h.nextSet("n6", "n7", "n8"), owners, certified, tail)
	between := h.commit(1, false, "n6", "n7")
	pastSecond := h.fork(between.Size).commit(1, false, "n6", "n7")
	order := h.recover(h.nextSet("n5", "n9"), owners, between)
	newest := h.commit(2, false, "n5", "n9")
	trust := must(order.Verify(h.Genesis.ID(), fingerprintOf(order)))

	present := func(size uint64) (merkle.Hash, error) { return merkle.Root(&h.tree, size) }
	unread := func(uint64) (merkle.Hash, error) { return merkle.Hash{}, errors.New("unreadable") }
	for name, c := range map[string]struct {
		*entry.Certificate
		dated              entry.Time
		byOrder, byHistory receipt.Standing
	}{
		"early":                      {early, start, receipt.CannotTell, receipt.Stands},
		"from a backup":              {fromBackup, 0, receipt.CannotTell, receipt.IsVoid},
		"from a backup, dated later": {fromBackup, trust.Orders()[0].Time + 1, receipt.IsVoid, receipt.IsVoid},
		"certified":                  {certified, 0, receipt.Stands, receipt.Stands},
		"in the tail":                {tail, 0, receipt.Stands, receipt.Stands},
		"beside the tail":            {besideTail, 0, receipt.IsVoid, receipt.IsVoid},
		"past the base":              {past, 0, receipt.IsVoid, receipt.IsVoid},
		"between the orders":         {between, 0, receipt.Stands, receipt.Stands},
		"past the second base":       {pastSecond, 0, receipt.IsVoid, receipt.IsVoid},
		"of the present set":         {newest, 0, receipt.Stands, receipt.Stands},
	} {
		ask := func(h receipt.History) receipt.Standing { return trust.Standing(c.Checkpoint, c.dated, h) }
		if ask(nil) != c.byOrder || ask(unread) != c.byOrder || ask(present) != c.byHistory {
			t.Errorf("%s: %v by the order, %v with an unreadable history, and %v with the history", name, ask(nil), ask(unread), ask(present))
		}
	}
}
