package governance_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
)

func admitting(card governance.Card) governance.Action {
	return governance.Action{Members: governance.MemberChange{Admit: []governance.Card{card}}}
}

func TestEveryKeyThatIsGrantedIsShown(t *testing.T) {
	w := newWorld(t, 12, 3)
	member, voter, observer := w.NewMember("bank6", governance.Bank), w.NewNode("n4", "bank4"), w.NewNode("n5", "bank5")
	action := admitting(member.Card)
	action.Nodes = governance.NodeChange{Add: []governance.Admission{voter.Admission}, Observe: []governance.Admission{observer.Admission}}
	want := func(lines []string, keys ...*sig.PrivateKey) {
		t.Helper()
		for i, key := range keys {
			if !strings.Contains(strings.Join(lines, "\n"), governance.KeyText(key.Public())) {
				t.Errorf("key %d is not in %q", i, lines)
			}
		}
	}
	want(action.Describe(), member.Governance, member.Writer, voter.Key, voter.TLSKey, observer.Key, observer.TLSKey, w.Platform)
	want(w.Genesis.Charter.Describe(), w.Members[0].Governance, w.Members[0].Writer, w.Nodes[0].Key, w.Nodes[0].TLSKey, w.Auditor, w.Platform)
}

func TestAProposerCannotPutItsOwnKeyOnACard(t *testing.T) {
	w := newWorld(t, 12, 3)
	newcomer, own := w.NewMember("bank6", governance.Bank), w.NewKey("the proposer's")
	w.must(w.write("bank1", governance.ProveCard("true", newcomer.Card)))
	altered := governancetest.NewCard("bank6", governance.Bank, newcomer.Governance, own)
	altered.Proof.Governance = newcomer.Proof.Governance
	unheld := governancetest.NewCard("bank6", governance.Bank, newcomer.Governance, own)
	unheld.Proof.Writer = newcomer.Proof.Writer

	for _, card := range []governance.Card{altered, unheld, altered.WithoutProof()} {
		w.wantDenied(w.write("bank1", governance.ProveCard("false", card)), "bad-key", "bank6")
		w.wantRefused(admitting(card), "unproved-keys", "bank6")
		_, err := w.roster.PreviewProposal(admitting(card), w.position)
		w.wantDenied(err, "bad-key", "bank6")
	}
	w.wantState(w.pass(admitting(newcomer.WithoutProof())), "applied")

	rekeying := rekey(w.Consortium, "bank2")
	rekeying.Members.Rekey[0].WriterKey = own.Public()
	w.wantRefused(rekeying, "unproved-keys", "bank2")
}

// Nodes of 0.2.0 know no proof, so none may reach their ledgers, nor be refused there for good.
func TestProofsStayOutOfWhatEarlierVersionsSave(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 3, governancetest.AtVersion2))
	card := w.NewMember("bank6", governance.Bank).Card
	w.wantDenied(w.write("bank1", governance.ProveCard("early", card)), "apply-version", "needs version 3")
	motion := governance.Motion{Action: admitting(card)}
	write, hash := governance.Propose(w.Genesis.ID(), "bank1", "ref", motion)
	withProof := write
	withProof.Payload = entry.MarshalCanonical(motion)
	w.wantDenied(w.write("bank1", withProof), "malformed", "without their proofs")
	w.must(w.write("bank1", write))

	w.pass(governancetest.RaiseVersion)
	w.wantState(w.carry(hash), "applied")
	charter := w.Genesis.Charter
	if charter.Members = append([]governance.Card{w.Members[0].Card}, charter.Members[1:]...); charter.Check() == nil {
		t.Fatal("a charter may hold a proof")
	}
}

func TestThePreviewOfALossKnowsTheLedgersSize(t *testing.T) {
	w, loss := newWorld(t, 12, 3), governance.Action{Lost: []governance.Span{{First: 1, End: 10}}}
	_, err := w.roster.PreviewProposal(loss, 9)
	w.wantDenied(err, "not-history", "only 9 entries")
	_, err = w.roster.PreviewProposal(loss, 10)
	w.must(err)
}
