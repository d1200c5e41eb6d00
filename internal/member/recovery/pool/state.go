package pool

import (
	"cmp"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// State is a disk's rows at a root entry. Nothing about it is checked.
type State struct {
	Name  string
	Start *ledger.Stretch // it ends with that root entry
	Rows  *state.Snapshot

	ledger *ledger.Ledger
}

// Earlier yields the disk's newest history before the start, in stretches of about maxBytes. Each comes with a proof that the
// tree at its end is consistent with the state's. They cover what the disk has of the segment that it was packing, of the one
// before that, and of its log: a bucket may have none of those, and a log's entries are in no pack at all.
func (s *State) Earlier(maxBytes int) iter.Seq2[*ledger.Stretch, []merkle.Hash] {
	return func(yield func(*ledger.Stretch, []merkle.Hash) bool) {
		l, end := s.ledger, s.Start.First
		packing := min(l.Archived(), end) / l.SegmentEntries()
		for first := (max(packing, 1) - 1) * l.SegmentEntries(); first < end; {
			var proof []merkle.Hash
			stretch, err := l.Extract(ledger.Span{First: first, End: end}, maxBytes)
			if err == nil {
				proof, err = merkle.ProveConsistency(l, stretch.End(), s.Start.End())
			}
			if err != nil { // The disk lacks this bundle.
				first += l.BundleEntries()
			} else if first = stretch.End(); !yield(stretch, proof) {
				return
			}
		}
	}
}

// States yields the state of each disk that has one, the longest log's first. Each serves until the loop goes on.
func (p *Pool) States() iter.Seq[*State] {
	return func(yield func(*State) bool) {
		for _, log := range slices.SortedStableFunc(slices.Values(p.Logs), LongestFirst) {
			if d, isDisk := log.reader.(*disk); isDisk && log.stateDir != "" && !p.yieldState(log, d.ledger, yield) {
				return
			}
		}
	}
}

func (p *Pool) yieldState(log *Log, l *ledger.Ledger, yield func(*State) bool) (more bool) {
	stored, err := state.OpenSalvage(state.Config{Dir: log.stateDir, Genesis: p.genesis}, l, 0)
	if err != nil {
		return true
	}
	defer stored.Close()
	rows, err := stored.OpenSnapshot(stored.Size())
	if err != nil {
		return true
	}
	defer rows.Close()
	start, err := l.Base(stored.Size())
	return err != nil || len(start.Entries) == 0 || yield(&State{log.Name, start, rows, l})
}

// LongestFirst orders logs by what they claim to have committed.
func LongestFirst(a, b *Log) int { return cmp.Compare(b.Committed, a.Committed) }
