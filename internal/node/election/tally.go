package election

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// tally counts an election in each set in force, separately.
type tally []setTally

type setTally struct {
	set     entry.NodeSet
	counted []string
}

func newTally(roster *governance.Roster) tally {
	t := tally{{set: roster.Current}}
	if roster.Next != nil {
		t = append(t, setTally{set: *roster.Next})
	}
	return t
}

// add counts a node's vote, and tells whether some set still needed it.
func (t tally) add(node string) (needed bool) {
	for i := range t {
		if s := &t[i]; len(s.counted) < s.set.Majority() && s.set.Has(node) && !slices.Contains(s.counted, node) {
			s.counted, needed = append(s.counted, node), true
		}
	}
	return needed
}

func (t tally) check() error {
	for _, s := range t {
		if len(s.counted) < s.set.Majority() {
			return fmt.Errorf("%w: %d of the %d voters of set %d, where %d are needed", ErrNoQuorum, len(s.counted), len(s.set.Voters), s.set.Number, s.set.Majority())
		}
	}
	return nil
}
