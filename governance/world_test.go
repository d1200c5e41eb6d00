package governance_test

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// world applies governance writes to rows in memory, as the state machine would.
type world struct {
	*governancetest.Consortium
	t        testing.TB
	rows     governancetest.Rows
	roster   *governance.Roster
	position uint64
	now      entry.Time
}

func newWorld(t testing.TB, members, nodes int) *world {
	return worldOf(t, governancetest.New(1, members, nodes))
}

func worldOf(t testing.TB, c *governancetest.Consortium) *world {
	w := &world{Consortium: c, t: t, rows: governancetest.Rows{}, position: 1, now: 1_800_000_000_000}
	w.roster = governance.Found(w.rows, w.Genesis)
	return w
}

// change runs one entry. It checks that the roster before it stays as it was, and that the one after
// it is the one stored.
func (w *world) change(apply func(tx rules.Txn) (*governance.Roster, error)) error {
	w.t.Helper()
	before, tx := string(w.roster.Encode()), maps.Clone(w.rows)
	after, err := apply(tx)
	if string(w.roster.Encode()) != before {
		w.t.Fatal("a roster was changed in place")
	}
	if err != nil {
		return err
	}
	stored, err := governance.DecodeRoster(tx.Get(governance.RosterKey))
	if err != nil || string(stored.Encode()) != string(after.Encode()) || stored.Directory().Hash() != after.Directory().Hash() {
		w.t.Fatalf("the roster returned is not the one stored: %v", err)
	}
	w.rows, w.roster, w.position = tx, after, w.position+1
	return nil
}

func (w *world) write(member string, write entry.Write) error {
	w.t.Helper()
	return w.change(func(tx rules.Txn) (*governance.Roster, error) {
		return governance.Apply(tx, rules.Context{Ledger: w.Genesis.ID(), Position: w.position, Time: w.now, Member: member}, w.roster, write)
	})
}

func (w *world) transition() error {
	return w.change(func(tx rules.Txn) (*governance.Roster, error) {
		return governance.Transition(tx, w.roster, w.position, w.roster.Intended())
	})
}

func (w *world) handover() error {
	return w.change(func(tx rules.Txn) (*governance.Roster, error) {
		link := entry.Link{Position: w.roster.ChangedAt, Certificate: &entry.Certificate{}}
		if w.roster.Next != nil {
			link.Set = *w.roster.Next
		}
		return governance.Handover(tx, w.roster, w.position, link)
	})
}

func (w *world) tryPropose(action governance.Action) (merkle.Hash, error) {
	w.t.Helper()
	for _, step := range w.Prove(w.roster, action) {
		_ = w.write(step.Member, step.Write) // the proposal of an altered card is denied too
	}
	step, hash := w.Propose(w.roster.Electorate()[0].Name, action)
	return hash, w.write(step.Member, step.Write)
}

func (w *world) propose(action governance.Action) merkle.Hash {
	w.t.Helper()
	hash, err := w.tryPropose(action)
	w.must(err)
	return hash
}

func (w *world) vote(hash merkle.Hash, yes bool, members string) {
	w.t.Helper()
	for member := range strings.FieldsSeq(members) {
		w.must(w.write(member, governance.Vote(hash, yes)))
	}
}

// carry votes yes until a proposal is no longer open.
func (w *world) carry(hash merkle.Hash) merkle.Hash {
	w.t.Helper()
	for _, m := range w.roster.Electorate() {
		p := w.proposal(hash)
		if _, voted := p.Ballot(m.Name); p.State == governance.Open && !voted {
			w.vote(hash, true, m.Name)
		}
	}
	return hash
}

func (w *world) pass(action governance.Action) merkle.Hash {
	w.t.Helper()
	return w.carry(w.propose(action))
}

func (w *world) proposal(hash merkle.Hash) *governance.Proposal {
	w.t.Helper()
	p, err := governance.DecodeProposal(w.rows.Get(governance.ProposalKey(governance.ProposalID(hash))))
	w.must(err)
	return p.At(w.roster, w.now)
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) wantState(hash merkle.Hash, outcome string) {
	w.t.Helper()
	if got := w.proposal(hash).Outcome(); !strings.HasPrefix(got, outcome) {
		w.t.Fatalf("the proposal is %q, not %q", got, outcome)
	}
}

func (w *world) wantDenied(err error, rule, words string) {
	w.t.Helper()
	if denial, ok := errors.AsType[*rules.Denial](err); !ok || denial.Rule != rule || !strings.Contains(denial.Reason, words) {
		w.t.Fatalf("got %#v; want rule %q and the words %q", err, rule, words)
	}
}

// wantRoles takes pairs such as "n1:voter".
func (w *world) wantRoles(pairs string) {
	w.t.Helper()
	for pair := range strings.FieldsSeq(pairs) {
		name, role, _ := strings.Cut(pair, ":")
		if n, _ := w.roster.Directory().Node(name); string(n.Role) != role {
			w.t.Fatalf("%s is %q, not %s", name, n.Role, role)
		}
	}
}

func retire(names ...string) governance.Action {
	return governance.Action{Nodes: governance.NodeChange{Retire: names}}
}

func remove(names ...string) governance.Action {
	return governance.Action{Members: governance.MemberChange{Remove: names}}
}

func add(admissions ...governance.Admission) governance.Action {
	return governance.Action{Nodes: governance.NodeChange{Add: admissions}}
}

func setRule(kind governance.Kind, rule governance.Rule) governance.Action {
	if rule.LapseSeconds == 0 {
		rule.LapseSeconds = 3600
	}
	return governance.Action{Rules: governance.Rules{kind: rule}}
}

func promote(names ...string) governance.Action {
	return governance.Action{Nodes: governance.NodeChange{Promote: names}}
}

func replace(node string, by ...governance.Admission) governance.Action {
	return governance.Action{Nodes: governance.NodeChange{Retire: []string{node}, Add: by}}
}

func expel(member, node string, instead ...governance.Admission) governance.Action {
	return governance.Action{Members: remove(member).Members, Nodes: replace(node, instead...).Nodes}
}

// succeed adds a succession to an action.
func succeed(a governance.Action, leaver, successor string) governance.Action {
	a.Members.Succeed = append(a.Members.Succeed, governance.Succession{Leaver: leaver, Successor: successor})
	return a
}

func rekey(c *governancetest.Consortium, member string) governance.Action {
	card := governancetest.NewCard(member, c.Member(member).Class, c.NewKey("new governance "+member), c.NewKey("new writer "+member))
	return governance.Action{Members: governance.MemberChange{Rekey: []governance.Card{card}}}
}

func changeCode(change governance.CodeChange) governance.Action {
	return governance.Action{Code: change}
}

func unprotected(action governance.Action) governance.Action {
	action.Nodes.Unprotected = true
	return action
}
