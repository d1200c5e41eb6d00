package governance_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
)

func TestActionsThatCannotBeProposed(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.pass(retire("n7"))
	w.must(w.transition())
	w.must(w.handover())
	owner, stranger, retired := w.Member("bank1").Governance, w.NewKey("stranger"), w.Node("n7")
	good := w.NewNode("n8", "bank1").Admission
	// altered changes a report after its platform signed it, and attested before. The owner signs last.
	altered := func(edit func(*governance.Report)) governance.Action {
		a := good
		edit(&a.Report)
		return add(must(a.Sign(w.Genesis.ID(), owner)))
	}
	attested := func(edit func(*governance.Report)) governance.Action {
		return altered(func(r *governance.Report) { edit(r); *r = r.Sign(w.Platform) })
	}
	moved := good
	moved.Address = "elsewhere.invalid:1"
	card := w.NewMember("bank6", governance.Bank).Card
	admit := func(edit func(*governance.Card)) governance.Action {
		c := card
		edit(&c)
		return governance.Action{Members: governance.MemberChange{Admit: []governance.Card{c}}}
	}
	type minimums = map[governance.Class]int
	nodesRule := func(rule governance.Rule) governance.Action { return setRule(governance.KindNodes, rule) }
	code := func(change governance.CodeChange) governance.Action { return governance.Action{Code: change} }

	for _, c := range []struct {
		name        string
		action      governance.Action
		rule, words string
	}{
		{"nothing", governance.Action{}, "malformed", "does nothing"},

		{"no report", altered(func(r *governance.Report) { r.Signature = sig.Signature{} }), "no-report", "has no report"},
		{"forged report", altered(func(r *governance.Report) { *r = r.Sign(stranger); r.Platform = w.Platform.Public() }), "bad-report", "forged"},
		{"report with another key", altered(func(r *governance.Report) { r.Key = stranger.Public() }), "bad-report", "forged"},
		{"report with another owner", altered(func(r *governance.Report) { r.Owner = "bank2" }), "bad-report", "forged"},
		{"unaccepted platform", altered(func(r *governance.Report) { *r = r.Sign(stranger) }), "platform-not-accepted", "have not accepted"},
		{"unaccepted code", attested(func(r *governance.Report) { r.Code = "9.9" }), "code-not-accepted", `"9.9"`},
		{"not signed by the owner", add(must(good.Sign(w.Genesis.ID(), w.Member("bank2").Governance))), "owner-signature", "owner, bank1"},
		{"signed with a writer key", add(must(good.Sign(w.Genesis.ID(), w.Member("bank1").Writer))), "owner-signature", "governance key"},
		{"signed for another ledger", add(must(good.Sign(governancetest.New(2, 3, 3).Genesis.ID(), owner))), "owner-signature", "this ledger"},
		{"address changed after signing", add(moved), "owner-signature", "not signed"},
		{"owner is no member", attested(func(r *governance.Report) { r.Owner = "bank6" }), "unknown-member", "not a member"},
		{"one key for both uses", attested(func(r *governance.Report) { r.TLSKey = r.Key }), "bad-key", "signing key for TLS"},
		{"small-order key", attested(func(r *governance.Report) { r.Key = sig.PublicKey{1} }), "bad-key", "unusable"},
		{"retired name", attested(func(r *governance.Report) { r.Node = "n7" }), "name-taken", "n7 (retired)"},
		{"retired signing key", attested(func(r *governance.Report) { r.Key = retired.Key.Public() }), "key-taken", "n7 (retired)"},
		{"retired TLS key", attested(func(r *governance.Report) { r.Key = retired.TLSKey.Public() }), "key-taken", "n7 (retired)"},
		{"retired node promoted", governance.Action{Nodes: governance.NodeChange{Promote: []string{"n7"}}}, "node-retired", "for good"},
		{"same node twice", add(good, good), "name-taken", "n8"},
		{"added and retired", governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{good}, Retire: []string{"n8"}}}, "malformed", "both"},
		{"unknown node", retire("n99"), "unknown-node", "n99"},

		{"two voters", retire("n1", "n2", "n3", "n4"), "set-size", "2 voters"},
		{"one member breaks a quorum", w.ChangeNodes([]string{"n8"}, []string{"n4", "n5", "n6"}), "one-member-controls", "bank1 would own 2 of 4"},
		{"one member makes a quorum", w.ChangeNodes([]string{"n8"}, []string{"n3", "n4", "n5", "n6"}), "one-member-controls", "bank1 would own 2 of 3"},
		{"one vote passes", nodesRule(governance.Rule{Count: 1}), "one-member-controls", "one member alone could pass"},
		{"one vote passes, by fraction", nodesRule(governance.Rule{MoreThan: governance.Fraction{Numerator: 1, Denominator: 13}}), "one-member-controls", "alone"},
		{"unanimity", nodesRule(governance.Rule{Count: 12}), "one-member-controls", "could block"},
		{"unanimity, by fraction", nodesRule(governance.Rule{MoreThan: governance.Fraction{Numerator: 11, Denominator: 12}}), "one-member-controls", "could block"},
		{"a whole class", nodesRule(governance.Rule{Count: 7, Minimums: minimums{governance.Insurer: 3}}), "one-member-controls", "3 of 3 insurers"},
		{"two members left", remove("bank1", "bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2", "shipper3", "shipper4", "insurer1"), "one-member-controls", "2 members"},
		{"a leaver keeps a voter", remove("bank2"), "member-owns-nodes", "n2"},

		{"no threshold", nodesRule(governance.Rule{}), "malformed", "either a count"},
		{"unknown kind", setRule("tariffs", governance.Rule{Count: 7}), "malformed", "unknown kind"},
		{"unknown class in a rule", nodesRule(governance.Rule{Count: 7, Minimums: minimums{"broker": 1}}), "malformed", "minimums"},
		{"no time to vote", nodesRule(governance.Rule{Count: 7, LapseSeconds: 1}), "malformed", "time to lapse"},
		{"an auditor's name", admit(func(c *governance.Card) { c.Name = "auditor1" }), "name-taken", "never used again"},
		{"a bad name", admit(func(c *governance.Card) { c.Name = "Bank 6" }), "malformed", "not a name"},
		{"unknown class", admit(func(c *governance.Card) { c.Class = "broker" }), "malformed", "not a class"},
		{"another member's key", admit(func(c *governance.Card) { c.GovernanceKey = owner.Public() }), "key-taken", "bank1"},
		{"no platform", governance.Action{Platforms: governance.PlatformChange{Drop: []sig.PublicKey{w.Platform.Public()}}}, "nothing-accepted", "no node could start"},
		{"no code", code(governance.CodeChange{Drop: []string{"test"}}), "nothing-accepted", "no node could start"},
		{"all code swapped at once", code(governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}, Drop: []string{"test"}}), "nothing-accepted", "accept the new one first"},
		{"apply ahead of the code", code(governance.CodeChange{ApplyVersion: governance.MaxApplyVersion + 1}), "apply-version", fmt.Sprint("only up to version ", governance.MaxApplyVersion)},
		{"apply not raised", code(governance.CodeChange{ApplyVersion: governance.MaxApplyVersion}), "apply-version", "only raise"},
	} {
		t.Run(c.name, func(t *testing.T) {
			here := *w
			here.t = t
			_, err := here.tryPropose(c.action)
			here.wantDenied(err, c.rule, c.words)
		})
	}
	w.propose(unprotected(add(good))) // so each case above failed for its own fault alone
}

func TestLeavingCannotMakeACountUnanimous(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.pass(setRule(governance.KindCode, governance.Rule{Count: 11}))
	_, err := w.tryPropose(remove("insurer3"))
	w.wantDenied(err, "one-member-controls", "11 votes of 11")
	together := setRule(governance.KindCode, governance.Rule{Count: 10})
	together.Members.Remove = []string{"insurer3"}
	w.wantState(w.pass(together), "applied")
}

func TestRolesFollowAChangeOfNodes(t *testing.T) {
	w := newWorld(t, 12, 3)
	w.NewNode("n4", "bank4")
	hash := w.pass(w.ChangeNodes([]string{"n4"}, []string{"n1"}))
	w.wantRoles("n1:voter n4:joiner")
	wrong := w.roster.Intended()
	wrong.Voters = w.roster.Current.Voters
	if _, err := governance.Transition(w.rows, w.roster, w.position, wrong); err == nil || w.handover() == nil {
		t.Fatal("a transition to another set, or a handover before the transition, was applied")
	}
	w.must(w.transition())
	w.wantRoles("n1:voter n4:voter")
	w.wantState(hash, "passed")

	// A later vote builds on the next set, and cannot keep the node that is leaving.
	_, err := w.tryPropose(governance.Action{Nodes: governance.NodeChange{Promote: []string{"n1"}}})
	w.wantDenied(err, "node-retired", "is leaving")
	later := w.pass(add(w.NewNode("n5", "bank5").Admission))
	if w.transition() == nil {
		t.Fatal("a second transition began inside the first")
	}
	w.must(w.handover())
	w.wantRoles("n1:retired n4:voter n5:joiner")
	w.wantState(hash, "applied")
	w.wantState(later, "passed")
	if link, err := governance.DecodeLink(w.rows.Get(governance.LinkKey(1))); err != nil || !link.Set.Equal(w.roster.Current) || w.roster.Target.Number != 2 {
		t.Fatalf("the link is %v (%v), and the target %v", link, err, w.roster.Target)
	}
}

func TestALaterVoteCancelsATargetThatHasNotBegun(t *testing.T) {
	w := newWorld(t, 12, 3)
	w.NewNode("n4", "bank4")
	stuck := w.pass(w.ChangeNodes([]string{"n4"}, []string{"n1"}))
	w.wantState(w.pass(governance.Action{Nodes: governance.NodeChange{Promote: []string{"n1"}, Retire: []string{"n4"}}}), "applied")
	w.wantState(stuck, "lapsed (proposal ")
	if w.wantRoles("n1:voter n4:retired"); w.roster.Target != nil {
		t.Fatalf("the target is still %v", w.roster.Target)
	}
}

func TestReportsAtEachStart(t *testing.T) {
	w := newWorld(t, 12, 7)
	report := w.Node("n1").Admission.Report
	report.Start, report.Code = 9, "next"
	check := func() error { return w.roster.Directory().CheckReport(report.Sign(w.Platform)) }
	w.wantDenied(check(), "code-not-accepted", "next")
	w.pass(governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion + 1}}}})
	w.must(check())
	if w.pass(governance.Action{Code: governance.CodeChange{Drop: []string{"test"}, ApplyVersion: governance.MaxApplyVersion + 1}}); w.roster.ApplyVersion != governance.MaxApplyVersion+1 {
		t.Fatal("the version of apply was not raised")
	}
	w.now = w.now.Add(100 * 365 * 24 * time.Hour)
	w.must(check())
	report.TLSKey = w.NewKey("other").Public()
	w.wantDenied(check(), "bad-report", "other keys")
	report = w.NewNode("n8", "bank1").Admission.Report
	w.wantDenied(check(), "unknown-node", "not been admitted")
}

func (w *world) wantReader(key *sig.PrivateKey, want string) {
	w.t.Helper()
	if got, _ := w.roster.Reader(key.Public()); got != want {
		w.t.Fatalf("the key reads as %q, not %q", got, want)
	}
}

func TestAMemberChangesItsOwnKeysAndAddresses(t *testing.T) {
	w := newWorld(t, 12, 7)
	change := func(add *sig.PrivateKey, provedFor string, revoke ...uint32) error {
		c := governance.KeyChange{Revoke: revoke}
		if add != nil {
			c.Add = append(c.Add, governancetest.ProveKey(w.Genesis.ID(), provedFor, add))
		}
		return w.write("bank1", governance.ChangeKeys("ref", c))
	}
	w.wantDenied(change(nil, "", 1), "key-count", "0 writer keys")
	w.wantDenied(change(nil, "", 0), "needs-vote", "only a vote")
	w.wantDenied(change(nil, "", 2), "unknown-key", "no key 2")
	w.wantDenied(change(w.NewKey("theirs"), "bank2"), "bad-key", "nothing proves")
	w.wantDenied(change(w.Member("bank2").Writer, "bank1"), "key-taken", "bank2")
	for i := range uint32(100) {
		w.must(change(w.NewKey(fmt.Sprint(i)), "bank1", i+1))
	}
	w.wantReader(w.NewKey("99"), "bank1")
	w.wantReader(w.NewKey("98"), "")
	w.wantDenied(change(nil, "", 1), "key-revoked", "already revoked")
	m, _ := w.roster.Member("bank1")
	if key, ok := w.roster.Key("bank1", 100); !ok || !key.Revoked || len(m.Keys) > 50 || m.GovernanceKey().Public != w.Member("bank1").GovernanceKey {
		t.Fatalf("after 100 rotations the keys are %v", m.Keys)
	}

	w.wantDenied(w.write("bank2", governance.SetAddress("ref", "n1", "a.example:1")), "not-owner", "belongs to bank1")
	for _, bad := range []string{"", "host", "host:0", "host:65536", "ho st:1", "::1:80", "host:1\n"} {
		w.wantDenied(w.write("bank1", governance.SetAddress("ref", "n1", bad)), "malformed", "not an address")
	}
	w.must(w.write("bank1", governance.SetAddress("ref", "n1", "[::1]:65535")))
	if n, _ := w.roster.Directory().Node("n1"); n.Address != "[::1]:65535" || w.roster.Directory().Hash() == w.Genesis.Roster().Directory().Hash() {
		t.Fatalf("the directory has %v", n)
	}
}

func TestAVoteTakesBackStolenKeysAndEndsAnAudit(t *testing.T) {
	w := newWorld(t, 12, 7)
	thiefs, governor, writer := w.NewKey("thief"), w.NewKey("new governance"), w.NewKey("new writer")
	w.must(w.write("bank1", governance.ChangeKeys("ref", governance.KeyChange{Add: []governance.NewKey{governancetest.ProveKey(w.Genesis.ID(), "bank1", thiefs)}})))
	stolen := w.propose(retire("n7"))
	w.vote(stolen, true, "bank1")
	w.wantReader(w.Auditor, "auditor1")
	w.pass(governance.Action{
		Members:  governance.MemberChange{Rekey: []governance.Card{governancetest.NewCard("bank1", governance.Bank, governor, writer)}},
		Auditors: governance.AuditorChange{Remove: []string{"auditor1"}},
	})
	w.wantState(stolen, "lapsed")
	for _, key := range []*sig.PrivateKey{thiefs, w.Member("bank1").Governance, w.Member("bank1").Writer, w.Auditor} {
		w.wantReader(key, "")
	}
	w.wantReader(governor, "bank1")
	w.wantReader(writer, "bank1")
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
