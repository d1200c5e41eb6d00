package placement

import "time"

// Resignation ends a leadership at once, with no heir.
type Resignation struct {
	Why     string
	Abstain time.Duration // for how long the node stays out of the next election
	Site    []string      // the voters that should stay out too
	Blame   Blame
}

func (v *Voter) counts() bool { return v.Answers || v.Elector }

// noQuorum ends a leadership that cannot commit, so that clients and followers look elsewhere.
func noQuorum(f *Facts, _ *Memory) Decision {
	if f.quorum(withLeader, (*Voter).counts) {
		return Decision{}
	}
	return Decision{Resign: &Resignation{Why: "no majority answers"}}
}

// refused has the leader abstain too, since the voters would only elect it again.
func refused(f *Facts, _ *Memory) Decision {
	if f.quorum(withLeader, func(v *Voter) bool { return v.counts() && !v.Disputes }) {
		return Decision{}
	}
	return Decision{Resign: &Resignation{Why: "too many voters refuse its entries; their logs say why", Abstain: 4 * f.ElectionTimeout}}
}

// entriesStuck is for a commit that has long waited for voters that answer but take nothing, while the others could
// commit without this node. Heartbeats pass queued entries, so they can get through a link that loses most of the rest.
// On a link that is only slow or narrow, entries do arrive.
func entriesStuck(f *Facts, _ *Memory) Decision {
	fed := func(v *Voter) bool {
		sound := v.unhindered() && !v.Refuses && v.LongerBack < f.SuddenDelay()/2
		return !sound || v.Receiving || v.Match >= f.Awaited || f.since(v.MatchedAt) <= Patience(f.FailAfter(), v.Crowded)
	}
	if f.CommitWait < f.FailAfter()+f.Reach || f.quorum(withLeader, fed) || !f.quorum(withoutLeader, (*Voter).connected) {
		return Decision{}
	}
	return Decision{Resign: &Resignation{
		Why: "its heartbeats reach the other voters, but its entries do not", Abstain: f.ElectionTimeout, Site: f.site(), Blame: ItsLinks,
	}}
}

// connected tells whether a voter answers the leader, and a majority answers it.
func (v *Voter) connected() bool { return v.Answers && v.Reach > 0 }

// site returns the voters that have had this leader's entries, if the others are a quorum. They hold the longest
// logs, and would win and lead behind the same line.
func (f *Facts) site() []string {
	beyond := func(v *Voter) bool { return v.connected() && v.Match <= f.Commit }
	if !f.quorum(withoutLeader, beyond) {
		return nil
	}
	return names(those(f.Voters, func(v *Voter) bool { return !beyond(v) }))
}

func names(voters []*Voter) (names []string) {
	for _, v := range voters {
		names = append(names, v.Name)
	}
	return names
}
