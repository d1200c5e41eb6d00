package governance_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

const six = "bank1 bank2 bank3 bank4 bank5 shipper1"

func TestSixVotesChangeNothingAndTheSeventhDecides(t *testing.T) {
	w := newWorld(t, 12, 7)
	hash := w.propose(retire("n5", "n6", "n7"))
	w.vote(hash, true, six)
	w.vote(hash, false, "insurer1")
	if w.wantState(hash, "open"); w.roster != w.Genesis.Roster() || w.proposal(hash).Needs.String() != "7 yes votes" {
		t.Fatalf("six votes changed the roster, or the proposal needs %v", w.proposal(hash).Needs)
	}
	if w.transition() == nil {
		t.Fatal("a transition began without a deciding vote")
	}
	w.vote(hash, true, "shipper2")
	if w.wantState(hash, "passed"); len(w.roster.Target.Voters) != 4 || w.roster.DecidedAt != w.position-1 {
		t.Fatalf("the target is %v, decided at %d", w.roster.Target, w.roster.DecidedAt)
	}
	w.wantDenied(w.write("shipper3", governance.Vote(hash, true)), "proposal-closed", "passed")
}

func TestVotesThatDoNotCount(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.pass(remove("insurer3"))
	hash, other := w.propose(retire("n7")), w.propose(retire("n6"))
	w.vote(hash, true, "bank1")

	repeated := governance.Vote(hash, true)
	repeated.Ref = "another reference"
	w.wantDenied(w.write("bank1", repeated), "already-voted", "bank1 has already voted yes")
	w.wantDenied(w.write("bank1", governance.Vote(hash, false)), "already-voted", "bank1 has already voted yes")
	w.wantDenied(w.write("insurer3", governance.Vote(hash, true)), "member-left", "insurer3 has left")
	w.wantDenied(w.write("auditor1", governance.Vote(hash, true)), "unknown-member", "not a member")

	misdirected := governance.Vote(other, true)
	misdirected.Document = governance.ProposalID(hash)
	w.wantDenied(w.write("bank2", misdirected), "other-proposal", "not that of proposal")
	sameID := hash
	sameID[31] ^= 1
	w.wantDenied(w.write("bank2", governance.Vote(sameID, true)), "other-proposal", "not that of proposal")

	// The same words, proposer and reference on another ledger make another proposal.
	p := w.proposal(hash)
	foreign, foreignHash := governance.Propose(governancetest.New(2, 12, 7).Genesis.ID(), p.Proposer, p.Ref, p.Motion)
	w.wantDenied(w.write("bank2", governance.Vote(foreignHash, true)), "unknown-proposal", "this ledger has no proposal")
	w.wantDenied(w.write(p.Proposer, foreign), "other-proposal", "another ledger")

	if votes := len(w.proposal(hash).Votes) + len(w.proposal(other).Votes); votes != 1 {
		t.Fatalf("%d votes were recorded", votes)
	}
}

func TestAProposalIsRejectedOnceItCannotPass(t *testing.T) {
	w := newWorld(t, 12, 7)
	hash := w.propose(retire("n7"))
	w.vote(hash, false, "bank1 bank2 bank3 bank4 bank5")
	w.wantState(hash, "open")
	w.vote(hash, false, "shipper1")
	w.wantState(hash, "rejected (voted down)")
}

func TestClassMinimumsAndEveryKindsRuleMustBeMet(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.pass(setRule(governance.KindNodes, governance.Rule{Count: 3, Minimums: map[governance.Class]int{governance.Insurer: 2}}))
	hash := w.propose(retire("n7"))
	w.vote(hash, true, six+" shipper2 insurer1")
	w.wantState(hash, "open")
	w.vote(hash, true, "insurer2")
	w.wantState(hash, "passed")

	hash = w.propose(retire("n6"))
	w.vote(hash, false, "insurer1 insurer2")
	w.wantState(hash, "rejected")

	// Removing a member cannot ride on the easier rule for nodes.
	both := remove("shipper1")
	both.Nodes.Retire = []string{"n6"}
	hash = w.propose(both)
	w.vote(hash, true, "insurer1 insurer2 bank1 bank2 bank3 bank4")
	w.wantState(hash, "open")
	w.vote(hash, true, "bank5")
	w.wantState(hash, "passed")
}

func TestOpenProposalsLapse(t *testing.T) {
	for reason, end := range map[string]func(w *world){
		"its time ran out":                    func(w *world) { w.now = w.now.Add(14*24*time.Hour + time.Millisecond) },
		"the rules or the membership changed": func(w *world) { w.pass(remove("insurer3")) },
		"the rules or":                        func(w *world) { w.pass(setRule(governance.KindCode, governance.Rule{Count: 8})) },
	} {
		w := newWorld(t, 12, 7)
		hash := w.propose(retire("n7"))
		w.vote(hash, true, six)
		end(w)
		w.wantState(hash, "lapsed ("+reason)
		w.wantDenied(w.write("shipper2", governance.Vote(hash, true)), "proposal-closed", reason)
	}
}

func TestOnlyTheProposerWithdraws(t *testing.T) {
	w := newWorld(t, 12, 7)
	hash := w.propose(retire("n7"))
	w.wantDenied(w.write("bank2", governance.Withdraw(hash)), "not-proposer", "only bank1")
	w.must(w.write("bank1", governance.Withdraw(hash)))
	w.wantDenied(w.write("bank2", governance.Vote(hash, true)), "proposal-closed", "withdrawn by bank1")
}

func TestAnActionIsCheckedAgainWhenItPasses(t *testing.T) {
	w := newWorld(t, 12, 7)
	first, second := w.propose(retire("n1", "n2", "n3")), w.propose(retire("n4", "n5"))
	w.wantState(w.carry(first), "passed")
	w.wantState(w.carry(second), "rejected (no longer valid when it had the votes: set-size)")
	if len(w.roster.Target.Voters) != 4 {
		t.Fatalf("the target is %v", w.roster.Target)
	}
}

func TestNotesAreBoundedAndPlain(t *testing.T) {
	w := newWorld(t, 12, 7)
	for note, valid := range map[string]bool{"<b>naïve</b> & \u2028": true, "\x1b[2J": false, "two\nlines": false, strings.Repeat("x", governance.MaxNoteLength+1): false} {
		write, hash := governance.Propose(w.Genesis.ID(), "bank1", "ref", governance.Motion{Action: retire("n7"), Note: note})
		if err := w.write("bank1", write); !valid {
			w.wantDenied(err, "malformed", "a note is one line")
		} else if w.must(err); w.proposal(hash).Note != note {
			t.Fatalf("the note became %q", w.proposal(hash).Note)
		}
	}
}

// From version 3 the leader sees to this.
func TestOneMemberCannotFloodTheRoster(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 7, governancetest.AtVersion2))
	move := governance.SetAddress("ref", "n1", "example.org:1")
	for range governance.MaxChangesPerMinute {
		w.must(w.write("bank1", move))
	}
	w.wantDenied(w.write("bank1", move), "too-many-changes", "in this minute")
	w.must(w.write("bank2", governance.SetAddress("ref", "n2", "example.org:2")))
	w.now = w.now.Add(time.Minute)
	w.must(w.write("bank1", move))
}

func TestAProposalIsToldInPlainWords(t *testing.T) {
	w := newWorld(t, 12, 7)
	action := add(w.NewNode("n8", "bank1").Admission)
	action.Nodes.Retire, action.Members.Remove = []string{"n5", "n6", "n7"}, []string{"bank5"}
	after, err := w.roster.Preview(action)
	w.must(err)
	const want = `remove member bank5
add node n8 as a voter (owner bank1, at n8.invalid:7400, code test), with signing key OqHHa1OdyjfbSFDZL30Qkl/0y34BM5spN6PlQxZK6pM= ` +
		`and TLS key VDtT0v3H42Lu4lKCNq5lUB118jDEH9vEPV9YPy6VBpw=, on platform key l2I3yUd/ZjyQqJWf3ypyB0QiM8/6PbbgQanXAn7N1Ag=
retire node n5
retire node n6
retire node n7
the voters would be n1, n2, n3, n4, n8
those 5 keep working with 2 failed nodes; the 7 before, with 3
there would be 11 members, and a change of nodes would need 6 yes votes
every other open proposal would lapse`
	if got := strings.Join(append(action.Describe(), w.roster.Consequences(after)...), "\n"); got != want {
		t.Fatalf("got:\n%s", got)
	}
}
