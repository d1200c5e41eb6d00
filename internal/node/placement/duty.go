package placement

import (
	"cmp"
	"slices"
)

// These rules follow from what operators and members have decided.

func stopping(f *Facts, _ *Memory) Decision {
	if !f.Stopping || f.Passing == ToStop {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToStop, Why: "it is stopping", suits: anyone})
}

// leaving is for a leader outside the new set. While nobody could take over, both sets go on committing under it.
func leaving(f *Facts, _ *Memory) Decision {
	// Writes that have waited for this leader's election go first, or they would sit out two. Those on a busy key need several round trips.
	const settlingTrips = 8
	if !f.Leaving || !f.hasHeir(anyone) || f.Passing.Terms().Failing != LeadOn || f.since(f.BeganAt) < settlingTrips*f.Reach {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToLeave, Why: "it is not in the new node set", suits: anyone})
}

func awaitsElection(f *Facts, m *Memory) Decision {
	if !f.AwaitsElection || !f.mayPass(m, ToProve) || !f.hasHeir(anyone) {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToProve, Why: "the members have voted for proved elections, which protect the ledger from the next one on", suits: anyone})
}

// asked passes the lead to the next voter that is as near to a majority or, if that cannot take it, to the nearest that can.
// A voter that has itself been asked comes last, but will do, since the latest request counts most.
func asked(f *Facts, m *Memory) Decision {
	if !f.Asked || !f.Record.Retreats(f.Now) || !f.mayPass(m, ToGiveWay) || !f.CanGiveWay() {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToGiveWay, Why: "its operator asks for that", suits: couldRelieve, first: f.nextInTurn(f.heirs(willing, anyone), 0)})
}

// Asked returns the memory after the operator has asked the leader to give way. The attempt then begins at once.
func (m Memory) Asked() Memory {
	m.restUntil[ToGiveWay] = 0
	return m
}

// CanGiveWay tells whether any voter could take the lead, if the operator asks for that.
func (f *Facts) CanGiveWay() bool { return f.hasHeir(couldRelieve) }

// couldRelieve tells whether a voter is willing to lead, or names no fault of its own that speaks against it.
func couldRelieve(_ *Facts, v *Voter) bool {
	return !v.Reluctant || v.Reach > 0 && v.Whole && !v.SlowDisk && !v.Failed && !v.Narrow
}

// tenureOver keeps any one member from leading for ever. Among voters that are about equally near a majority, elections go by name.
func tenureOver(f *Facts, m *Memory) Decision {
	if f.since(f.BeganAt) < f.Tenure || f.InTransition || f.crowded() || m.nearest != "" {
		return Decision{}
	}
	next := f.nextInTurn(f.betterHeirs(m), m.turnsOffered)
	if next == "" {
		return Decision{}
	}
	m.turnsOffered++
	return f.pass(Pass{Cause: ToImprove, Why: "it is the turn of " + next, suits: only(next)})
}

// nextInTurn returns the heir that follows the leader by name, among those that are as near to a majority, after
// skipping some. It returns "" if there is none.
func (f *Facts) nextInTurn(heirs []*Voter, skipped int) string {
	equals := those(heirs, f.asNear)
	if len(equals) == 0 {
		return ""
	}
	slices.SortFunc(equals, func(a, b *Voter) int { return cmp.Compare(a.Name, b.Name) })
	after := max(0, slices.IndexFunc(equals, func(v *Voter) bool { return v.Name > f.Name }))
	return equals[(after+skipped)%len(equals)].Name
}
