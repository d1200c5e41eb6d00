package audit

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// liar gives false proofs, and mute gives nothing.
type (
	liar struct{ *ledger }
	mute struct{ *ledger }
)

func (liar) Consistency(context.Context, uint64, uint64) ([]merkle.Hash, error) {
	return make([]merkle.Hash, 3), nil
}

func (mute) Newest(ctx context.Context) (*receipt.Anchor, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func newMonitor() *Monitor { return &Monitor{ID: found().id(), Timeout: 50 * time.Millisecond} }

func TestLagLiesAndSilenceAreNoFork(t *testing.T) {
	m, ahead := newMonitor(), func() *ledger { return found().grow("A", 64).replace("n4") }
	nodes := map[string]Node{"n1": found().grow("A", 64), "n2": ahead(), "n3": liar{ahead().grow("A", 200)}, "n4": mute{}}
	sightings, err := m.Round(t.Context(), nodes)
	if err != nil || m.Head.Certificate.Size != ahead().size() {
		t.Fatalf("%+v, %v", sightings, err)
	}
	for _, s := range sightings {
		if troubled := s.Node == "n3" || s.Node == "n4"; troubled != (s.Trouble != "") {
			t.Errorf("%+v", s)
		}
	}
	head := m.Head
	if sightings, err = m.Round(t.Context(), map[string]Node{"n1": nodes["n1"]}); err != nil || sightings[0].Trouble == "" || m.Head != head {
		t.Errorf("when all nodes are behind what was seen: %+v, %v", sightings, err)
	}
}

func TestForksLeaveProofThatAnyoneCanCheck(t *testing.T) {
	shared := func() *ledger { return found().grow("A", 50) }
	for name, pair := range map[string][2]*ledger{
		"same size":          {shared().grow("A", 100), shared().grow("B", 100)},
		"different sizes":    {shared().grow("A", 100), shared().grow("B", 300)},
		"a power of two":     {shared().grow("A", 128), shared().grow("B", 300)},
		"rival successors":   {shared().replace("n4"), shared().replace("n5").grow("A", 100)},
		"beyond a set's end": {shared().replace("n4"), shared().grow("A", 100)},
	} {
		for when, rounds := range map[string][]map[string]Node{
			"at once": {{"n1": pair[0], "n2": pair[1], "n3": shared()}},
			"in turn": {{"n1": pair[0]}, {"n1": pair[1]}},
		} {
			m := newMonitor()
			var err error
			for _, nodes := range rounds {
				_, err = m.Round(t.Context(), nodes)
			}
			fork, ok := errors.AsType[*Fork](err)
			if !ok {
				t.Fatalf("%s, %s: %v", name, when, err)
			}
			first, second, err := fork.Save(t.TempDir())
			anchor := must(ReadFile(first, receipt.ParseAnchor))
			verdict := Compatible(m.ID, anchor, must(ReadFile(second, receipt.ParseAnchor)))
			if verdict == nil {
				verdict = Extends(m.ID, anchor, must(ReadFile(second, receipt.Parse)))
			}
			if err != nil || !errors.Is(verdict, receipt.ErrFork) {
				t.Errorf("%s, %s: saving: %v; checking: %v", name, when, err, verdict)
			}
		}
	}
}
