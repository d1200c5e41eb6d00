package pool

import (
	"cmp"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// State is a disk's rows at a root entry. Nothing about it is checked.
type State struct {
	Name  string
	Start *ledger.Stretch // it ends with that root entry
	Rows  *state.Snapshot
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
	return err != nil || len(start.Entries) == 0 || yield(&State{log.Name, start, rows})
}

// LongestFirst orders logs by what they claim to have committed.
func LongestFirst(a, b *Log) int { return cmp.Compare(b.Committed, a.Committed) }
