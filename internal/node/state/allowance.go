package state

import (
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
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

// allowances goes by the leader's monotonic clock, since ledger time can stand still while writes commit.
type allowances struct {
	second  time.Duration
	spent   map[memberKey]int // on each key's denied writes in that second
	changes map[string]pace   // by member
}

// pace counts a member's saved changes in the minute that began with the first of them.
type pace struct {
	until time.Duration
	made  int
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

// check returns a denial if the key that signed may make no more costly writes in this second, or if the
// write is paced and its member may make no more changes in this minute.
func (a *allowances) check(s *signed, paced bool, now time.Duration) *rules.Denial {
	if second := now.Truncate(time.Second); second != a.second || a.spent == nil {
		a.second, a.spent = second, map[memberKey]int{}
	}
	if a.spent[memberKey{s.member, s.key}] >= deniedCostPerSecond {
		return rules.NotNow("busy", "too many costly writes under key %d of %s have been denied in this second", s.key, s.member)
	}
	if p := a.changes[s.member]; paced && now < p.until && p.made >= governance.MaxChangesPerMinute {
		return governance.TooManyChanges(s.member)
	}
	return nil
}

// count notes a paced write that has been saved.
func (a *allowances) count(s *signed, now time.Duration) {
	if a.changes == nil {
		a.changes = map[string]pace{}
	}
	p := a.changes[s.member]
	if now >= p.until {
		p = pace{until: now + time.Minute}
	}
	p.made++
	a.changes[strings.Clone(s.member)] = p
}

func (a *allowances) charge(s *signed, cost int) {
	a.spent[memberKey{strings.Clone(s.member), s.key}] += cost
}
