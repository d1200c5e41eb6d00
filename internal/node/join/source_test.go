package join

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack/packtest"
)

// ofLength returns a node after some commits. A shorter one is a prefix of a longer.
func ofLength(t *testing.T, name string, commits int) *host {
	h := newHost(t, vfs.NewMem(), governancetest.New(1, 12, 4), roll{&network{}})
	for range commits {
		h.commit(23, 10, false)
	}
	h.Name = name
	return h
}

// loseEntries zeroes the records of the segments that begin at some positions, and leaves their index.
func (h *host) loseEntries(firsts ...uint64) {
	name := h.Name
	must(h.t, h.data.Close())
	for _, first := range firsts {
		for _, path := range h.packsOf(first) {
			data, err := disk.ReadFile(h.folder.FS, path)
			clear(data[:packtest.IndexOffset(data)])
			must(h.t, errors.Join(err, disk.ReplaceFile(h.folder.FS, path, data)))
		}
	}
	h.open(h.Peers)
	h.Survey(h.t.Context(), 0)
	h.Name = name
}

func (h *host) fillOnceFrom(retiree *host) {
	h.Peers = roll{newNetwork(h.t, retiree, map[string]quirks{"old": {}})}
	_ = h.fillPass(h.t.Context(), 0) // What it has brought is checked.
}

func TestARetireeWhoseLedgerEndsInsideAHoleGivesItsWholeBundles(t *testing.T) {
	old, voter := ofLength(t, "old", 9), ofLength(t, "a", 20)
	voter.loseEntries(0, 128)
	voter.fillOnceFrom(old)
	if missing := voter.Ledger.Missing(); !slices.Equal(missing, []ledger.Span{{First: 224, End: 256}}) || voter.Checkable()["old"] != 224 {
		t.Fatalf("beside a retiree of %d entries the holes are %v, and it can check %v", old.Ledger.Size(), missing, voter.Checkable())
	}
}

func TestARetireeWithTooManyHolesToListGivesWhatLiesBetweenTheLast(t *testing.T) {
	old, voter := ofLength(t, "old", 120), ofLength(t, "a", 120)
	old.loseEntries(2688)
	var scattered []copies.Span
	for i := range uint64(copies.MaxHoles + 10) {
		scattered = append(scattered, copies.Span{First: 2 * i, End: 2*i + 1})
	}
	old.lacking.Store(&scattered)
	voter.loseEntries(2432)
	voter.takeStock()
	if old.hear(map[string]*host{"a": voter, "b": voter, "c": voter}); old.StillNeeded() == "" {
		t.Error("it is safe to switch off, with the only copy")
	}
	if voter.fillOnceFrom(old); len(voter.Ledger.Missing()) > 0 {
		t.Errorf("the voter still lacks %v", voter.Ledger.Missing())
	}
}
