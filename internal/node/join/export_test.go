package join

import (
	"math"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

func TestAnExportPastTheBaseFillsTheKeptHistory(t *testing.T) {
	for _, sharesTail := range []bool{true, false} {
		old, _ := newSource(t, 1)
		h, _ := newSource(t, 1)
		certified := merkle.Prefix{Size: h.Ledger.Size(), Root: h.Ledger.Root()}
		if h.commit(20, 10, false); sharesTail {
			old.commit(20, 10, false)
		}
		tail := merkle.Prefix{Size: h.Ledger.Size(), Root: h.Ledger.Root()}
		edge, err := merkle.EdgeAt(h.Ledger, tail.Size)
		must(t, err)
		old.commit(20, 11, false)
		h.commit(30, 12, false)
		h.loseEntries(128, 256)
		h.Installed = trustByOrder(t, h.people, entry.Base{Size: tail.Size, Edge: edge.Hashes(), Checkpoints: []merkle.Prefix{certified, tail}})

		foreign, _ := newSource(t, 2)
		if filled, err := h.FillFrom(t.Context(), forged{Ledger: foreign.Ledger}); filled != 0 || err == nil {
			t.Fatalf("another history gave %d entries (%v)", filled, err)
		}
		_, err = h.FillFrom(t.Context(), forged{Ledger: old.Ledger, position: math.MaxUint64})
		if err != nil || len(h.Ledger.Missing()) > 0 {
			t.Errorf("the export has the base's tail: %t; the node lacks %v (%v)", sharesTail, h.Ledger.Missing(), err)
		}
	}
}
