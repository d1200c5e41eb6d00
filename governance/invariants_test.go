package governance_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
)

// What the explorer finds and excuses, in the words by which the manual explains it.
const (
	leaversCanHalt     = "Members that have left can halt the ledger until the handover"
	leaverWaits        = "A leaver's node can wait for its replacement"
	nobodyActs         = "A leaver can be left with nobody to act for it"
	version1IsAsItWas  = "Version 1 of `apply` keeps its faults"
	explainedInThePage = "../docs/governance.md"
)

var excused = []string{leaversCanHalt, leaverWaits, nobodyActs, version1IsAsItWas}

func TestTheManualExplainsAllThatIsExcused(t *testing.T) {
	page, err := os.ReadFile(explainedInThePage)
	for _, excuse := range excused {
		if !strings.Contains(string(page), excuse) {
			t.Errorf("%s does not say %q: %v", explainedInThePage, excuse, err)
		}
	}
}

func (e *explorer) must(m *moment, holds bool, violation string) {
	if holds || e.found[violation] {
		return
	}
	e.found[violation] = true
	if e.t.Log(violation, m.trace); !slices.Contains(excused, violation) {
		e.t.Fail()
	}
}

// mustFromVersion2 is for what version 1 gets wrong.
func (e *explorer) mustFromVersion2(m *moment, holds bool, violation string) {
	if m.roster.ApplyVersion < 2 {
		violation = version1IsAsItWas
	}
	e.must(m, holds, violation)
}

// enough tells, without the package's own sums, whether some members satisfy the rule of a kind.
func enough(r *governance.Roster, kind governance.Kind, votes func(governance.Member) bool) bool {
	rule, yes, all, byClass := r.Rules[kind], 0, 0, map[governance.Class]int{}
	for _, m := range r.Electorate() {
		if all++; votes(m) {
			yes, byClass[m.Class] = yes+1, byClass[m.Class]+1
		}
	}
	return yes >= rule.Count && (rule.Count > 0 || yes*rule.MoreThan.Denominator > all*rule.MoreThan.Numerator) &&
		!slices.ContainsFunc(governance.Classes, func(c governance.Class) bool { return byClass[c] < rule.Minimums[c] })
}

// judgeVote judges a saved vote on action i.
func (e *explorer) judgeVote(m, next *moment, i int) {
	p, old, action := next.proposal(i), m.roster, e.actions[i]
	passed := p.State == governance.Passed || p.State == governance.Applied
	e.must(next, passed || next.roster == old, "a proposal that has not passed changes the roster")
	e.must(next, !m.stale[i] && m.now <= p.Deadline, "a vote counts after its time, or after the rules or members have changed")
	if !passed {
		return
	}
	e.passed[i] = true
	saidYes := func(name string) bool { b, _ := p.Ballot(name); return b.Yes }
	for _, kind := range action.Kinds() {
		e.must(next, enough(old, kind, func(v governance.Member) bool { return saidYes(v.Name) }), "a proposal passes without its votes")
	}
	e.judgePower(next, old, saidYes)
	for _, member := range next.roster.Members {
		before, _ := old.Member(member.Name)
		e.must(next, member.Successor == before.Successor || saidYes(member.Successor), "a member becomes a successor without its own yes")
	}
	for _, code := range next.roster.Codes {
		e.must(next, !slices.ContainsFunc(old.Codes, func(o governance.Code) bool { return o.Version == code.Version && o.Apply < next.roster.ApplyVersion }),
			"a version of apply is put in force that the accepted release was known not to run")
	}
	drops := len(next.roster.Codes) < len(old.Codes) || len(next.roster.Platforms) < len(old.Platforms)
	e.mustFromVersion2(next, !drops || next.roster.Intended().Equal(next.roster.Current), "nodes are shut out while the voters change")
	for j, other := range e.actions {
		changed := len(action.Rules) > 0 || !action.Members.IsZero() || drops && next.roster.ApplyVersion >= 2
		next.stale[j] = m.stale[j] || m.made[j] != merkle.Hash{} && changed
		if m.proposal(j).State == governance.Passed && next.proposal(j).State == governance.Lapsed {
			set := next.roster.Intended()
			e.mustFromVersion2(next, len(other.Kinds()) == 1, "a proposal is recorded as lapsed, but its change of members or rules stands")
			e.mustFromVersion2(next, !slices.ContainsFunc(other.Nodes.Add, func(n governance.Admission) bool { return set.Has(n.Report.Node) }) &&
				!slices.ContainsFunc(other.Nodes.Retire, func(n string) bool { return old.Current.Has(n) && !set.Has(n) }),
				"a proposal is recorded as lapsed, but changes the voters")
		}
	}
}

// judgePower tries every set of members, and gives it every key that the vote has granted. If that lets it meet a rule
// that it did not meet, those who voted yes must have met that rule. So no run of votes by a set that fails a rule ends
// with its meeting it.
func (e *explorer) judgePower(next *moment, old *governance.Roster, saidYes func(string) bool) {
	members := old.Electorate()
	for _, kind := range governance.Kinds {
		if enough(old, kind, func(v governance.Member) bool { return saidYes(v.Name) }) {
			continue
		}
		for set := range 1 << len(members) {
			holds := func(v governance.Member) bool {
				i := slices.IndexFunc(members, func(m governance.Member) bool { return m.GovernanceKey() == v.GovernanceKey() })
				return i < 0 || set>>i&1 == 1
			}
			e.must(next, enough(old, kind, holds) || !enough(next.roster, kind, holds), "members that fail a rule change who can meet it")
		}
	}
}

func (e *explorer) judgeHandover(m, next *moment) {
	set := next.roster.Current
	for i, a := range e.actions {
		if p := next.proposal(i); m.proposal(i).State == governance.Passed && p.State == governance.Applied && p.Reason == "" {
			e.must(next, !slices.ContainsFunc(a.Nodes.Retire, set.Has) &&
				!slices.ContainsFunc(a.Nodes.Add, func(n governance.Admission) bool { return !set.Has(n.Report.Node) }),
				"a proposal is recorded as applied, but some of it is not")
		}
		e.must(next, next.roster.Target != nil || next.proposal(i).State != governance.Passed, "a proposal waits for a change that is over")
	}
}

// judgeRoster asks what each member could do alone, and whether the rest can do without it.
func (e *explorer) judgeRoster(at *moment) {
	r := at.roster
	sets := []entry.NodeSet{r.Current, r.Intended()}
	if r.Next != nil {
		sets = append(sets, *r.Next)
	}
	for _, m := range r.Members {
		alone := func(v governance.Member) bool { return v.Name == m.Name }
		for _, kind := range governance.Kinds {
			e.must(at, !enough(r, kind, alone), "one member can decide alone")
			e.must(at, enough(r, kind, func(v governance.Member) bool { return !alone(v) }), "one member can block the rest")
		}
		for _, set := range sets {
			e.must(at, owned(r, set, alone) <= governance.Survives(set), "one member can halt the ledger")
		}
		e.judgeKeys(at, m)
	}
	_, err := r.Preview(governance.Action{Rules: governance.DefaultRules()})
	e.must(at, err == nil, "no vote can restore the default rules")
	e.judgeLeaversNodes(at)
}

func owned(r *governance.Roster, set entry.NodeSet, by func(governance.Member) bool) int {
	return len(slices.DeleteFunc(slices.Clone(set.Voters), func(v entry.Voter) bool { m, _ := r.Member(v.Owner); return !by(m) }))
}

func (e *explorer) judgeKeys(at *moment, m governance.Member) {
	successor, succeeded := at.roster.Member(m.Successor)
	if !succeeded {
		e.must(at, m.Successor == "" && len(m.WriterKeys()) > 0 && m.GovernanceKey().Governance, "a member has no key, and no successor")
		return
	}
	e.must(at, m.Left && m.Class == successor.Class && m.Name != successor.Name, "a successor acts for a present member, or for another class")
	e.must(at, !slices.ContainsFunc(m.Keys, func(k governance.Key) bool { return !k.Revoked }), "a leaver's key works beside its successor's")
	e.must(at, len(successor.WriterKeys()) > 0, nobodyActs)
}

func (e *explorer) judgeLeaversNodes(at *moment) {
	r, left := at.roster, func(m governance.Member) bool { return m.Left }
	leaving := owned(r, r.Current, left)
	e.must(at, owned(r, r.Intended(), left) == 0, "a member that has left keeps a voter for good")
	e.must(at, leaving <= governance.Survives(r.Current), leaversCanHalt)
	if leaving == 0 || r.Next != nil {
		return
	}
	if r.Weakness(*r.Target) == "" {
		weaker := func(set entry.NodeSet) bool { return !governance.BearsDishonestMember(set) }
		e.must(at, !slices.ContainsFunc(r.NextSets(func(string) bool { return true }), weaker), "a leader may choose a set in which it can fork the ledger")
		if (len(r.Current.Voters)-leaving)%2 == 1 {
			return // the other voters alone are such a set
		}
	}
	needsNoJoiner := slices.ContainsFunc(r.NextSets(func(string) bool { return false }), func(set entry.NodeSet) bool {
		return owned(r, set, left) == 0 && !slices.ContainsFunc(set.Voters, func(v entry.Voter) bool { return !r.Current.Has(v.Name) })
	})
	rest := len(r.Current.Voters) - leaving
	restIsUnfit := rest < governance.MinVoters || slices.ContainsFunc(r.Electorate(), func(m governance.Member) bool {
		return 2*owned(r, r.Current, func(v governance.Member) bool { return v.Name == m.Name }) >= rest
	})
	if restIsUnfit {
		e.must(at, needsNoJoiner, leaverWaits)
	} else {
		e.mustFromVersion2(at, needsNoJoiner, "a leaver's node waits for a joiner that the other voters can do without")
	}
}
