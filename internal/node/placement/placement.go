// Package placement decides who should lead. Decide is the one place where a leader resolves to give up its role, and Judge
// the one where a follower resolves to oust a leader that it still hears. Both are pure functions of the facts that
// consensus gathers, and no safety rule depends on them. docs/protocol.md gives the rules in words.
package placement

import "time"

// Decision is what a leader should do. At most one field is set, and none if it should lead on.
type Decision struct {
	Resign *Resignation
	Pass   *Pass // it replaces any attempt that is under way
	Trial  *TrialRequest
}

func (d Decision) made() bool { return d != Decision{} }

// Memory is what a leader carries from one call of Decide to the next. Each term begins with the zero value.
type Memory struct {
	restUntil    [causes]time.Duration // after an attempt to pass the lead has failed
	nearest      string                // the voter that has been clearly nearer to a majority since nearestSince
	nearestSince time.Duration
	turnsOffered int // since the leader's tenure ended
	held         held
	lateness     lateness
}

// Failed returns the memory after an attempt to pass the lead that no heir has taken up.
func (m Memory) Failed(cause Cause, now time.Duration, timing Timing) Memory {
	m.nearest, m.restUntil[cause] = "", now+time.Duration(cause.Terms().Rest)*timing.ElectionTimeout
	return m
}

// rules are the grounds for a decision, the most urgent first.
var rules = [...]func(*Facts, *Memory) Decision{
	// The leader cannot commit, and no heir could get its whole log.
	noQuorum, refused, entriesStuck,
	// It has to go.
	stopping, leaving,
	// It commits too slowly, and another node would do better.
	narrowLine, failedStorage, hungArchive, stuckOnSlowDisks, stuckOnHole,
	// Nothing is wrong with the writes.
	awaitsElection, asked, lacksHistory, fartherThanAnother, tenureOver,
}

// Decide judges a leader. It is due at each heartbeat, and may be called in between. It changes neither argument.
func Decide(facts *Facts, memory Memory) (Decision, Memory) {
	memory.held.note(facts)
	for _, rule := range rules {
		if decision := rule(facts, &memory); decision.made() {
			return decision, memory
		}
	}
	return Decision{}, memory
}
