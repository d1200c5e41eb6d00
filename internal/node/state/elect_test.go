package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/merkle"
)

func (c *chain) leaves() (leaves leafNodes) {
	for _, e := range c.entries {
		leaves = append(leaves, merkle.LeafHash(e))
	}
	return leaves
}

// certify commits nothing. It returns a certificate of the tip by the named nodes.
func (c *chain) certify(nodes ...string) *entry.Certificate {
	roster := c.Roster()
	return c.people.Certify(entry.Checkpoint{Size: c.Size(), Root: c.tree.Root(), Set: roster.Current.Number, Joint: roster.Next != nil}, nodes...)
}

// elect returns n1's election in the next term by all voters, whose marks are the whole log.
func (c *chain) elect(certificate *entry.Certificate) *entry.Election {
	campaign := entry.Campaign{Term: c.Term() + 1, Candidate: "n1", Size: c.Size(), Root: c.tree.Root()}
	mark := entry.Mark{Term: c.Term(), Size: c.Size(), Root: c.tree.Root()}
	var votes []entry.Vote
	for _, node := range c.people.Nodes {
		votes = append(votes, entry.Vote{Node: node.Name, Mark: mark, Signature: node.Key.Sign(campaign.Message(c.id, mark))})
	}
	return must(election.Build(campaign, election.Log{Term: c.Term(), Size: c.Size(), Certificate: certificate, Nodes: c.leaves()}, c.Roster(), votes))
}

func (c *chain) electedUnit(e *entry.Election) [][]byte {
	return c.people.SignRoot(c.Size(), [][]byte{e.Entry()}, must(c.NextElectedRoot(e, c.now, c.tree)))
}

func TestAnElectionEntryMustBeForItsLogAndItsRootEntry(t *testing.T) {
	c := newChain(t, nil)
	c.root(false)
	certificate, early := c.certify("n1", "n2", "n3"), c.elect(nil)
	c.root(false)
	c.reject("not for the log before it", c.electedUnit(early)...)
	c.reject("too few signers", c.electedUnit(c.elect(c.certify("n1", "n2")))...)
	c.reject("not shown to hold", c.electedUnit(c.elect(c.people.Certify(entry.Checkpoint{Size: certificate.Size}, "n1", "n2", "n3")))...)

	e := c.elect(certificate)
	root := must(c.NextElectedRoot(e, c.now, c.tree))
	root.Leader = "n2"
	c.reject("it elects n1", c.people.SignRoot(c.Size(), [][]byte{e.Entry()}, root)...)
	c.reject("not a root entry", e.Entry(), e.Entry())
	c.reject("only 1 follow", e.Entry())
	root.Leader, root.Tree = "n1", c.tree.Root()
	c.reject("Merkle root", c.people.SignRoot(c.Size(), [][]byte{e.Entry()}, root)...)

	check(t, c.follow(c.electedUnit(e)...))
	again := c.elect(nil)
	again.Term--
	c.reject("cannot follow term 2", c.electedUnit(again)...)
}

func TestAnElectionMayRestOnACertificateOfAnEarlierSet(t *testing.T) {
	c := newChain(t, nil)
	c.people.NewNode("n5", "bank5")
	c.pass(c.people.ChangeNodes([]string{"n5"}, []string{"n4"}))
	c.root(false)
	before, link := c.certify("n2", "n3", "n4"), entry.Link{Position: c.Size(), Set: *c.Roster().Target}
	check(t, c.follow(entry.Transition(link.Set)))
	c.root(false)
	link.Certificate, link.Path = c.certify("n1", "n2", "n3"), must(merkle.ProveInclusion(c.leaves(), link.Position, c.Size()))
	check(t, c.follow(c.electedUnit(c.elect(link.Certificate))...))
	check(t, c.follow(entry.Handover(link)))
	for _, certificate := range []*entry.Certificate{before, link.Certificate} {
		check(t, c.follow(c.electedUnit(c.elect(certificate))...))
	}
	check(t, c.follow(c.electedUnit(c.elect(c.certify("n2", "n3", "n5")))...))

	for _, checkpoint := range []entry.Checkpoint{
		{Size: c.Size(), Root: c.tree.Root()}, // by the retired set
		{Size: before.Size, Root: before.Root, Set: 1},
		{Size: c.Size(), Root: c.tree.Root(), Set: 1, Joint: true},
	} {
		c.reject("not in force", c.electedUnit(c.elect(c.people.Certify(checkpoint, "n1", "n2", "n3")))...)
	}
}

func TestProtectionBeginsAtTheFirstElectionWhoseCertificateCoversTheVote(t *testing.T) {
	files := vfs.NewMem()
	c := newChainOf(t, files, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 3 }))
	c.root(false)
	before := c.certify("n1", "n2", "n3")
	c.reject("needs version 4", c.electedUnit(c.elect(before))...)
	if c.AwaitsElection() {
		t.Fatal("it awaits an election before the vote")
	}
	c.pass(governancetest.RaiseVersion)
	check(t, c.follow(c.electedUnit(c.elect(before))...))
	c.settle(false)
	check(t, c.Close())
	c = c.resume(must(Open(configOn(files, c.people))))
	defer c.Close()

	size, unit := c.Size(), c.electedUnit(c.elect(c.certify("n1", "n2", "n3")))
	if !c.AwaitsElection() {
		t.Fatal("an election on a certificate from before the vote has ended the wait")
	}
	if check(t, c.follow(unit...)); c.AwaitsElection() {
		t.Fatal("it still awaits an election")
	}
	view := c.View()
	defer view.Release()
	if c.Rollback(size); view.Weakness() == "" || !c.AwaitsElection() {
		t.Fatal("an uncommitted election has ended the wait for good")
	}
}
