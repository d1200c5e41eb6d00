package governance_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

var thorough = flag.Bool("thorough", false, "explore more proposals at once, which takes minutes")

// A moment is one state of a small consortium, and how it came about.
type moment struct {
	rows   governancetest.Rows
	roster *governance.Roster
	now    entry.Time
	made   [10]merkle.Hash // the proposal of each action, which is made at most once
	stale  [10]bool        // the rules, the members or a governance key have changed since
	trace  string

	proposals [10]*governance.Proposal // decoded from rows, once each
}

func (m *moment) proposal(i int) *governance.Proposal {
	if m.made[i] == (merkle.Hash{}) {
		return &governance.Proposal{}
	}
	if m.proposals[i] == nil {
		m.proposals[i], _ = governance.DecodeProposal(m.rows.Get(governance.ProposalKey(governance.ProposalID(m.made[i]))))
	}
	return m.proposals[i].At(m.roster, m.now)
}

// key leaves out positions, times, the order of votes, and how a proposal ended.
func (m *moment) key() string {
	r := *m.roster
	r.Epoch, r.DecidedAt, r.ChangedAt = 0, 0, 0
	key := r.Encode()
	for i := range m.made {
		p, votes := m.proposal(i), []string{}
		for _, b := range p.Votes {
			votes = append(votes, fmt.Sprint(b.Member, b.Yes))
		}
		if slices.Sort(votes); p.State == governance.Open {
			key = fmt.Append(key, i, votes, m.stale[i])
		} else if p.State != "" {
			key = fmt.Append(key, i, "ended", p.State == governance.Passed && p.Reason != "")
		}
	}
	return string(key)
}

// explorer tries every order of some actions, with two open at a time, and prints the shortest trace to
// each kind of violation.
type explorer struct {
	t       *testing.T
	ledger  entry.ID
	actions []governance.Action
	singly  bool // each member votes either way at any time; otherwise all vote yes at once
	queue   []*moment
	seen    map[string]bool
	found   map[string]bool
	passed  map[int]bool
}

func explore(t *testing.T, c *governancetest.Consortium, singly bool, actions ...governance.Action) {
	t.Parallel()
	e := &explorer{t: t, ledger: c.Genesis.ID(), actions: actions, singly: singly, seen: map[string]bool{}, found: map[string]bool{}, passed: map[int]bool{}}
	first := &moment{rows: governancetest.Rows{}, now: 1}
	first.roster = governance.Found(first.rows, c.Genesis)
	for _, action := range actions {
		for _, card := range action.Cards() { // before version 3 a card needs no proof, and gets none
			first = cmp.Or(e.write(first, c.Members[0].Name, governance.ProveCard("proof", card)), first)
		}
	}
	judged := map[string]bool{}
	for e.visit(first, ""); len(e.queue) > 0; e.queue = e.queue[1:] {
		m := e.queue[0]
		if row := string(m.roster.Encode()); !judged[row] {
			judged[row] = true
			e.judgeRoster(m)
		}
		e.proposeAndVote(m)
		e.changeNodes(m)
	}
	if t.Logf("%d states, in which %d of %d actions pass", len(e.seen), len(e.passed), len(actions)); 2*len(e.passed) <= len(actions) {
		t.Error("so few actions pass that little was explored")
	}
}

func (e *explorer) visit(next *moment, line string) {
	if next == nil {
		return
	}
	if key := next.key(); !e.seen[key] {
		next.trace += line
		e.seen[key], e.queue = true, append(e.queue, next)
	}
}

// change returns nil if the rules refuse.
func (m *moment) change(apply func(rules.Txn) (*governance.Roster, error)) *moment {
	next := *m
	next.rows = maps.Clone(m.rows)
	var err error
	if next.roster, err = apply(next.rows); err != nil {
		return nil
	}
	for i, hash := range m.made {
		if key := governance.ProposalKey(governance.ProposalID(hash)); !slices.Equal(m.rows.Get(key), next.rows.Get(key)) {
			next.proposals[i] = nil
		}
	}
	return &next
}

func (e *explorer) write(m *moment, who string, w entry.Write) *moment {
	return m.change(func(tx rules.Txn) (*governance.Roster, error) {
		return governance.Apply(tx, rules.Context{Ledger: e.ledger, Position: 100, Time: m.now, Member: who}, m.roster, w)
	})
}

// vote returns m itself if the vote is refused, or if the leader declines it.
func (e *explorer) vote(m *moment, i int, who string, yes bool) *moment {
	next := e.write(m, who, governance.Vote(m.made[i], yes))
	if next == nil || m.roster.ApplyVersion < 3 && next.roster != m.roster && m.roster.CheckDecided(next.rows, governance.ProposalID(m.made[i])) != nil {
		return m
	}
	next.trace += fmt.Sprintf("\n%s votes %v on %d", who, map[bool]string{true: "yes", false: "no"}[yes], i)
	e.judgeVote(m, next, i)
	return next
}

func (e *explorer) proposeAndVote(m *moment) {
	var open []int
	for i := range e.actions {
		if m.proposal(i).State == governance.Open {
			open = append(open, i)
		}
	}
	first := m.roster.Electorate()[0].Name
	for i, a := range e.actions {
		if len(open) < 2 && m.made[i] == (merkle.Hash{}) {
			a.Nodes.Unprotected = m.roster.ProvesElections() && !a.Nodes.IsZero()
			w, hash := governance.Propose(e.ledger, first, "ref", governance.Motion{Action: a})
			if next := e.write(m, first, w); next != nil {
				next.made[i] = hash
				e.visit(next, fmt.Sprintf("\nproposal %d: %.150s", i, strings.Join(a.Describe(), "; ")))
			}
		}
	}
	for _, i := range open {
		carried := m
		for _, v := range m.roster.Members {
			if !e.singly {
				carried = e.vote(carried, i, v.Name, true)
				continue
			}
			for _, yes := range []bool{true, false} {
				if next := e.vote(m, i, v.Name, yes); next != m {
					e.visit(next, "")
				}
			}
			e.visit(e.write(m, v.Name, governance.Withdraw(m.made[i])), fmt.Sprint("\n", v.Name, " withdraws ", i))
		}
		if late := *m; e.singly {
			late.now = m.proposal(i).Deadline + 1
			e.vote(&late, i, first, true)
		} else {
			e.visit(carried, "")
		}
	}
}

// changeNodes takes each step that a leader could, whichever one of the joiners is stuck.
func (e *explorer) changeNodes(m *moment) {
	r := m.roster
	var sets []entry.NodeSet
	for _, stuck := range r.Intended().Voters {
		for _, set := range r.NextSets(func(name string) bool { return name != stuck.Name }) {
			if !slices.ContainsFunc(sets, set.Equal) {
				sets = append(sets, set)
			}
		}
	}
	for _, set := range sets {
		next := m.change(func(tx rules.Txn) (*governance.Roster, error) { return governance.Transition(tx, r, 1, set) })
		e.must(m, next != nil && slices.Equal(next.roster.Intended().Voters, r.Intended().Voters), "a transition is refused, or changes what the members voted for")
		e.visit(next, fmt.Sprint("\ntransition to ", governance.Names(set)))
	}
	if r.Next != nil {
		link := entry.Link{Position: r.ChangedAt, Set: *r.Next, Certificate: &entry.Certificate{}}
		next := m.change(func(tx rules.Txn) (*governance.Roster, error) { return governance.Handover(tx, r, 1, link) })
		e.judgeHandover(m, next)
		e.visit(next, "\nhandover")
	}
}

func TestEveryOrderOfProposals(t *testing.T) {
	effort.Long(t)
	c := governancetest.New(1, 4, 4) // bank1, bank2, shipper1 and insurer1 own n1 to n4
	admit := governance.Action{Members: governance.MemberChange{Admit: []governance.Card{c.NewMember("bank3", governance.Bank).Card}}}
	n5, n6, n7 := c.NewNode("n5", "bank1").Admission, c.NewNode("n6", "shipper1").Admission, c.NewNode("n7", "bank3").Admission
	banks := func(least int) map[governance.Class]int { return map[governance.Class]int{governance.Bank: least} }
	t.Run("votes", func(t *testing.T) {
		actions := []governance.Action{expel("insurer1", "n4"), setRule(governance.KindMember, governance.Rule{Count: 2, Minimums: banks(1)})}
		if *thorough {
			actions = append(actions, rekey(c, "bank1"))
		}
		explore(t, c, true, actions...)
	})
	t.Run("votes on a successor", func(t *testing.T) {
		explore(t, c, true, succeed(expel("bank1", "n1"), "bank1", "bank2"), rekey(c, "bank2"))
	})
	t.Run("members and rules", func(t *testing.T) {
		explore(t, c, false, admit, expel("insurer1", "n4"), expel("bank2", "n2", n7), setRule(governance.KindMember, governance.Rule{Count: 2}),
			setRule(governance.KindRules, governance.Rule{Count: 4}), setRule(governance.KindCode, governance.Rule{MoreThan: governance.Fraction{Numerator: 1, Denominator: 4}}),
			setRule(governance.KindNodes, governance.Rule{Count: 3, Minimums: banks(2)}))
	})
	t.Run("nodes", func(t *testing.T) {
		explore(t, c, false, replace("n1", n5), promote("n1"), retire("n5"), retire("n5", "n6"), expel("shipper1", "n3"), add(n6), expel("insurer1", "n4", n5, n6))
	})
	t.Run("successors", func(t *testing.T) {
		c := governancetest.New(1, 12, 3) // bank3, bank4 and bank5 own no node
		var none governance.Action
		explore(t, c, false, remove("bank5"), succeed(none, "bank5", "bank4"), succeed(remove("bank4"), "bank4", "bank1"),
			succeed(none, "bank5", "bank1"), succeed(none, "bank5", "shipper1"), rekey(c, "bank5"))
	})
}

func TestEveryOrderOfProposalsAcrossARiseOfVersion(t *testing.T) {
	effort.Medium(t)
	c := governancetest.NewWith(1, 4, 4, released)
	old, next := []string{governancetest.Code}, []governance.Code{{Version: "new", Apply: governance.MaxApplyVersion}}
	t.Run("releases", func(t *testing.T) {
		again, other := []governance.Code{{Version: governancetest.Code, Apply: governance.MaxApplyVersion}}, []sig.PublicKey{c.NewKey("other platform").Public()}
		platforms := func(change governance.PlatformChange) governance.Action { return governance.Action{Platforms: change} }
		explore(t, c, false, changeCode(governance.CodeChange{Accept: next}), changeCode(governance.CodeChange{Drop: old}),
			changeCode(governance.CodeChange{Drop: []string{"new"}}), governancetest.RaiseVersion, changeCode(governance.CodeChange{Drop: old, Accept: again, ApplyVersion: 2}),
			platforms(governance.PlatformChange{Accept: other}), platforms(governance.PlatformChange{Drop: other}),
			platforms(governance.PlatformChange{Drop: []sig.PublicKey{c.Platform.Public()}}))
	})
	t.Run("nodes", func(t *testing.T) {
		c := governancetest.NewWith(1, 4, 4, func(charter *governance.Charter) {
			governancetest.AtVersion1(charter)
			charter.Codes = append(charter.Codes, next...)
		})
		explore(t, c, false, governancetest.RaiseVersion, changeCode(governance.CodeChange{Drop: []string{"new"}}),
			replace("n1", c.NewNode("n5", "bank1").Admission), promote("n1"), succeed(expel("bank2", "n2"), "bank2", "bank1"), expel("insurer1", "n4"))
	})
}

// Each member votes by itself, so every set of members gets its chance at each way round a stricter rule.
func TestEveryOrderOfProposalsUnderUnequalRules(t *testing.T) {
	effort.Medium(t)
	two := governance.Rule{Count: 2, LapseSeconds: 3600}
	for name, strict := range map[string]governance.Rule{
		"count": {Count: 3}, "share": {MoreThan: governance.Fraction{Numerator: 1, Denominator: 2}},
		"class": {Count: 2, Minimums: map[governance.Class]int{governance.Bank: 1}},
	} {
		for _, version := range []int{2, 3} {
			c := governancetest.NewWith(1, 4, 3, func(charter *governance.Charter) { // insurer1 owns no node
				for _, kind := range governance.Kinds {
					charter.Rules[kind] = two
				}
				charter.Rules[governance.KindNodes] = setRule(governance.KindNodes, strict).Rules[governance.KindNodes]
				charter.ApplyVersion = version
			})
			admit := governance.Action{Members: governance.MemberChange{Admit: []governance.Card{c.NewMember("bank3", governance.Bank).Card}}}
			for way, action := range map[string]governance.Action{"keys": rekey(c, "bank1"), "admission": admit, "removal": remove("insurer1"), "rule": setRule(governance.KindNodes, two)} {
				leavesTooFew, slow := name == "count" && way == "removal", version < 3 && (name != "class" || way != "keys")
				if leavesTooFew || slow && !*thorough {
					continue
				}
				actions := []governance.Action{action}
				if version < 3 {
					actions = append(actions, changeCode(governance.CodeChange{ApplyVersion: 3}))
				} else if *thorough {
					actions = append(actions, setRule(governance.KindMember, governance.Rule{Count: 3}))
				}
				t.Run(fmt.Sprint(name, " ", way, " ", version), func(t *testing.T) { explore(t, c, true, actions...) })
			}
		}
	}
}
