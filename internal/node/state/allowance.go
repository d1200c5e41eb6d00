package state

import (
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// A denied write leaves no trace, so no rule can count it. Yet a governance write has signatures and keys
// to check, and a presentation many bills to read, so a request of a megabyte could hold the ordered
// goroutine for a quarter of a second. The leader therefore bounds such work for each key. Followers
// see no denied writes, so none of this is part of apply.
const (
	// deniedCostPerSecond is about 30 ms of work.
	deniedCostPerSecond = 128 << 10
	// Costs are in bytes of a governance payload.
	governanceWriteCost = 128
	rowCost             = 4
	// A write that reads at most this many rows costs no more than others when it is denied.
	fewRows = 8
)

type memberKey struct {
	member string
	number uint32
}

// allowances holds what each key's denied writes have cost in one second of ledger time.
type allowances struct {
	second entry.Time
	spent  map[memberKey]int
}

// deniedCost is 0 for all but the costly writes.
func (w *write) deniedCost() int {
	switch {
	case w.Op >= entry.FirstGovernanceOp:
		return governanceWriteCost + len(w.Payload)
	case w.rows > fewRows:
		return rowCost * w.rows
	}
	return 0
}

// check returns a denial if the key that signed may make no more costly writes in this second.
func (a *allowances) check(s *signed, now entry.Time) *rules.Denial {
	if second := now / 1000; second != a.second || a.spent == nil {
		a.second, a.spent = second, map[memberKey]int{}
	}
	if a.spent[memberKey{s.member, s.key}] < deniedCostPerSecond {
		return nil
	}
	return rules.NotNow("busy", "too many costly writes under key %d of %s have been denied in this second", s.key, s.member)
}

func (a *allowances) charge(s *signed, cost int) {
	a.spent[memberKey{strings.Clone(s.member), s.key}] += cost
}
