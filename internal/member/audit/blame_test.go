package audit

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/receipt"
)

func (l *ledger) mark() entry.Mark {
	return entry.Mark{Term: l.machine.Term(), Size: l.size(), Root: l.tree.Root()}
}

// elect begins a term by the votes of the leader and of n2, which claims a mark. The two then certify it.
func (l *ledger) elect(term uint64, leader string, claimed entry.Mark) *ledger {
	campaign := entry.Campaign{Term: term, Candidate: leader, Size: l.size(), Root: l.tree.Root()}
	var votes []entry.Vote
	for node, mark := range map[string]entry.Mark{leader: l.mark(), "n2": claimed} {
		votes = append(votes, entry.Vote{Node: node, Mark: mark, Signature: l.NodeKey(node).Sign(campaign.Message(l.id(), mark))})
	}
	e := must(election.Build(campaign, election.Log{Term: l.machine.Term(), Size: l.size(), Certificate: l.newest, Nodes: &l.tree}, l.machine.Roster(), votes))
	l.apply(l.SignRoot(l.size(), [][]byte{e.Entry()}, must(l.machine.NextElectedRoot(e, now, &l.tree)))...)
	l.term, l.leader, l.signers = term, leader, []string{leader, "n2"}
	l.commit()
	return l
}

func (l *ledger) honestlyElect(term uint64, leader string) *ledger {
	return l.elect(term, leader, l.mark())
}

// charged returns the charges as "NODE: DEED", and checks that each follows from its own proof alone.
func charged(t *testing.T, id entry.ID, receipts []*receipt.Receipt, exports ...*Export) string {
	var all []string
	for _, charge := range must(Blame(id, must(GatherEvidence(receipts, exports)))) {
		if again := must(Blame(id, charge.Proof)); len(again) == 0 || again[0].Deed != charge.Deed {
			t.Errorf("the proof of %q gives %v", charge.Deed, again)
		}
		all = append(all, fmt.Sprintf("%s: %s; unless %.9s", charge.Node, charge.Deed, charge.Unless))
	}
	return strings.Join(all, "\n")
}

func TestBlameNamesOnlyTheNodeThatCausedAFork(t *testing.T) {
	shared := func() *ledger { return found().grow("S", 300).honestlyElect(2, "n1").grow("T", 400) }
	const forgot = "n2: it signed the checkpoint of size 500 in term 2, and then voted in term 4 as if its last had been of size "
	for want, rivals := range map[string][2]*ledger{
		"": {shared().grow("A", 500), shared().grow("A", 500).honestlyElect(3, "n3").grow("A", 900)},
		forgot + "400 in term 2; unless ": {
			shared().grow("A", 500), shared().honestlyElect(4, "n3").grow("B", 450).honestlyElect(5, "n1").grow("B", 900),
		},
		forgot + "9999 in term 1; unless its owner":          {shared().grow("A", 500), shared().elect(4, "n3", entry.Mark{Term: 1, Size: 9999})},
		forgot + "1 in term 3; unless its owner":             {shared().grow("A", 500), shared().elect(4, "n3", entry.Mark{Term: 3, Size: 1})},
		"n2: in term 3 it voted for both n1 and n3; unless ": {shared().honestlyElect(3, "n1"), shared().honestlyElect(3, "n3").grow("B", 500)},
		"n1: as the leader of term 2 it signed root entries of two histories, at positions 499 and 899; unless ": {
			shared().grow("A", 500), shared().grow("B", 900),
		},
	} {
		a, b := rivals[0], rivals[1]
		if got := charged(t, a.id(), nil, a.export(t, t.TempDir()), b.export(t, t.TempDir())); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestBlameNeedsTheLastRootEntryOfAHistoryThatHasNoExport(t *testing.T) {
	lost, kept := found().grow("S", 100).grow("A", 200), found().grow("S", 100).honestlyElect(2, "n3").export(t, t.TempDir())
	receipts := []*receipt.Receipt{must(lost.Receipt(t.Context(), 150))}
	if got := charged(t, lost.id(), receipts, kept); got != "" {
		t.Errorf("without the term of the certificate: %s", got)
	}
	if got := charged(t, lost.id(), append(receipts, must(lost.Receipt(t.Context(), 199))), kept); !strings.HasPrefix(got, "n2: it signed the checkpoint of size 200") {
		t.Errorf("with it: %q", got)
	}
}

func TestAMajorityCannotFrameAnHonestNode(t *testing.T) {
	honest, forged := found().grow("A", 100).grow("A", 200), found()
	for forged.size() < 199 {
		forged.record([]byte("anything"))
	}
	forged.record(honest.entries[199]) // n1's own entry, after a history that n1 never signed
	unsigned := entry.Election{Campaign: entry.Campaign{Term: 9, Candidate: "n3"}, Votes: []entry.Vote{{Node: "n1"}}}
	forged.record(unsigned.Entry())
	forged.signers = []string{"n2", "n3"}
	forged.certify()
	var receipts []*receipt.Receipt
	for _, position := range []uint64{99, 199} {
		receipts = append(receipts, must(honest.Receipt(t.Context(), position)), must(forged.Receipt(t.Context(), position)))
	}
	if got := charged(t, honest.id(), append(receipts, must(forged.Receipt(t.Context(), 200)))); got != "" {
		t.Error(got)
	}
}

func TestBlameSearchesPastAnOldLoss(t *testing.T) {
	for _, lost := range [][]uint64{{32, 64}, {448, 480}, {512, 544}, {640, 800}} {
		shared := func() *ledger { return found().grow("S", 900).honestlyElect(2, "n1").grow("T", 1000) }
		a, b := shared().grow("A", 1100), shared().honestlyElect(4, "n3").grow("B", 1100)
		a.lost, b.lost = lose(lost...), lose(lost...)
		if got := charged(t, a.id(), nil, a.export(t, t.TempDir()), b.export(t, t.TempDir())); !strings.HasPrefix(got, "n2: it signed the checkpoint of size 1100") {
			t.Errorf("without %v: %q", lost, got)
		}
	}
}
