package election_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/merkle"
)

// candidate has a log that ends in term 5, with a certificate at size 10.
type candidate struct {
	*governancetest.Consortium
	roster   *governance.Roster
	tree     *merkle.Tree
	log      election.Log
	campaign entry.Campaign
}

func newCandidate(voters int, size uint64) *candidate {
	c := &candidate{Consortium: governancetest.New(1, 12, voters), tree: new(merkle.Tree)}
	for i := range size {
		c.tree.Append(merkle.LeafHash(fmt.Append(nil, i)))
	}
	c.roster = c.Genesis.Roster()
	c.log = election.Log{Term: 5, Size: size, Nodes: c.tree, Certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 10, Root: c.held(10).Root}}}
	c.campaign = entry.Campaign{Term: 6, Candidate: "n1", Size: size, Root: c.tree.Root()}
	return c
}

func (c *candidate) held(size uint64) entry.Mark {
	root, err := merkle.Root(c.tree, size)
	if err != nil {
		panic(err)
	}
	return entry.Mark{Term: 5, Size: size, Root: root}
}

func (c *candidate) vote(node string, mark entry.Mark) entry.Vote {
	return entry.Vote{Node: node, Mark: mark, Signature: c.NodeKey(node).Sign(c.campaign.Message(c.Genesis.ID(), mark))}
}

func (c *candidate) check(e *entry.Election) error {
	parsed, err := entry.ParseElection(e.Entry())
	if err != nil {
		return err
	}
	return election.Check(c.Genesis.ID(), parsed, c.log.Term, c.roster)
}

func TestTheWinnerAndItsFollowersAgreeOnWhichMarksALogCovers(t *testing.T) {
	c, other := newCandidate(4, 20), merkle.Hash{1}
	for name, test := range map[string]struct {
		mark    entry.Mark
		covered bool
	}{
		"nothing signed":                     {entry.Mark{}, true},
		"held":                               {c.held(13), true},
		"the whole log":                      {c.held(20), true},
		"longer, of an earlier term":         {entry.Mark{Term: 4, Size: 99, Root: other}, true},
		"a rival as long as the certificate": {entry.Mark{Term: 7, Size: 10, Root: other}, true},
		"a rival past the certificate":       {entry.Mark{Term: 5, Size: 11, Root: other}, false},
		"a rival of a later term":            {entry.Mark{Term: 6, Size: 11, Root: other}, false},
		"held, under a later term":           {entry.Mark{Term: 6, Size: 13, Root: c.held(13).Root}, false},
		"longer":                             {entry.Mark{Term: 5, Size: 21, Root: other}, false},
	} {
		votes := []entry.Vote{c.vote("n1", c.held(20)), c.vote("n2", test.mark), c.vote("n3", c.held(13))}
		e, err := election.Build(c.campaign, c.log, c.roster, votes)
		if c.log.Covers(test.mark) != test.covered || errors.Is(err, election.ErrNoQuorum) == test.covered {
			t.Fatalf("%s: Covers gives %t, and Build %v", name, c.log.Covers(test.mark), err)
		}
		if !test.covered { // a dishonest winner counts it all the same
			e = &entry.Election{Campaign: c.campaign, Votes: votes, Certificate: c.log.Certificate}
			e.Proof, _ = merkle.ProvePrefixes(c.tree, []merkle.Prefix{{Size: 10}, {Size: 13}, {Size: min(test.mark.Size, 20)}}, 20)
		}
		if err := c.check(e); (err == nil) != test.covered {
			t.Errorf("%s: Check gives %v", name, err)
		}
	}
}

func TestAVoteCountsOnlyForWhatItSigned(t *testing.T) {
	c := newCandidate(4, 20)
	c.NewNode("n5", "bank5")
	for name, edit := range map[string]func(*entry.Election){
		"another term":        func(e *entry.Election) { e.Term++ },
		"another candidate":   func(e *entry.Election) { e.Candidate = "n2" },
		"a shorter log":       func(e *entry.Election) { e.Size, e.Root, e.Certificate, e.Proof = 19, c.held(19).Root, nil, nil },
		"a lower mark":        func(e *entry.Election) { e.Votes[1].Mark.Term-- },
		"too few":             func(e *entry.Election) { e.Votes = e.Votes[:2] },
		"one twice":           func(e *entry.Election) { e.Votes[2] = e.Votes[1] },
		"an outsider":         func(e *entry.Election) { e.Votes[2] = c.vote("n5", entry.Mark{}) },
		"another certificate": func(e *entry.Election) { e.Certificate = &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 10}} },
	} {
		old := entry.Mark{Term: 4, Size: 3}
		e, err := election.Build(c.campaign, c.log, c.roster, []entry.Vote{c.vote("n3", old), c.vote("n3", old), c.vote("n1", old), c.vote("n2", old), c.vote("n4", old)})
		if err != nil || len(e.Votes) != 3 || c.check(e) != nil {
			t.Fatalf("the honest election: %v", err)
		}
		if edit(e); c.check(e) == nil {
			t.Errorf("an election with %s is valid", name)
		}
	}
}

func TestATransitionNeedsAMajorityOfEachSet(t *testing.T) {
	c := newCandidate(8, 20)
	joint, voters := *c.roster, c.roster.Current.Voters
	joint.Current, joint.Next = entry.NodeSet{Voters: voters[:4]}, &entry.NodeSet{Number: 1, Voters: voters[2:]}
	c.roster = &joint
	for nodes, elected := range map[string]bool{"n1 n2 n3 n4 n5": false, "n3 n4 n5 n6 n7 n8": false, "n2 n3 n4 n5 n6": true} {
		e := &entry.Election{Campaign: c.campaign}
		for node := range strings.FieldsSeq(nodes) {
			e.Votes = append(e.Votes, c.vote(node, entry.Mark{}))
		}
		if _, err := election.Build(c.campaign, c.log, c.roster, e.Votes); (err == nil) != elected || (c.check(e) == nil) != elected {
			t.Errorf("the votes of %s: Build gives %v, and Check %v", nodes, err, c.check(e))
		}
	}
}

// anyNodes stands for a tree that is too large to build.
type anyNodes struct{}

func (anyNodes) Node(int, uint64) (merkle.Hash, error) { return merkle.Hash{}, nil }

func TestTheLargestElectionFitsInAnEntry(t *testing.T) {
	const committed, tail, votes = 1<<53 - 1<<21 - 1, 1 << 20, 2 * (entry.MaxVoters/2 + 1) // a tail of 16 MiB has fewer entries
	name := func(i int) string { return fmt.Sprintf("n%031d", i) }
	e := &entry.Election{Campaign: entry.Campaign{Candidate: name(0)}, Certificate: new(entry.Certificate)}
	for i := range 2 * entry.MaxVoters {
		e.Certificate.Signers = append(e.Certificate.Signers, entry.Signer{Node: name(i)})
	}
	prefixes := []merkle.Prefix{{Size: committed}}
	for i := range votes {
		size := committed + uint64(i*tail/votes) | 1 // an odd size takes the most subtrees
		e.Votes = append(e.Votes, entry.Vote{Node: name(i), Mark: entry.Mark{Term: 1 << 53, Size: size}})
		prefixes = append(prefixes, merkle.Prefix{Size: size})
	}
	var err error
	if e.Proof, err = merkle.ProvePrefixes(anyNodes{}, prefixes, committed+tail); err != nil || len(e.Entry()) > entry.MaxSize {
		t.Fatalf("the entry has %d bytes: %v", len(e.Entry()), err)
	}
}

func TestTwoStories(t *testing.T) {
	c := newCandidate(4, 10)
	sign := func(term uint64, leader string, date entry.Time) entry.SignedRoot {
		root := &entry.Root{Term: term, Leader: leader, Time: date, Tree: c.tree.Root()}
		c.SignRoot(c.tree.Size(), nil, root)
		return entry.SignedRoot{Position: c.tree.Size(), Root: root}
	}
	kept, rival, ofAnother, ofLaterTerm := sign(5, "n1", 1), sign(5, "n1", 2), sign(5, "n2", 2), sign(6, "n1", 2)
	c.tree.Append(merkle.LeafHash(kept.Root.Entry()))
	later := sign(5, "n1", 3)
	for name, test := range map[string]struct {
		first, second entry.SignedRoot
		rivals        bool
	}{
		"at one position":       {rival, kept, true},
		"at two positions":      {rival, later, true},
		"the same entry":        {kept, kept, false},
		"one after the other":   {kept, later, false},
		"of two leaders":        {ofAnother, later, false},
		"of two terms":          {ofLaterTerm, later, false},
		"at a claimed position": {entry.SignedRoot{Position: 9, Root: kept.Root}, later, false},
	} {
		stories, err := election.ProveTwoStories(test.first, test.second, c.tree)
		if err != nil {
			t.Fatal(err)
		}
		if err := election.CheckTwoStories(c.Genesis.ID(), stories, c.roster); (err == nil) != test.rivals {
			t.Errorf("%s: %v", name, err)
		}
		if stories.Leaf[0]++; election.CheckTwoStories(c.Genesis.ID(), stories, c.roster) == nil {
			t.Errorf("%s: a false leaf proves two stories", name)
		}
	}
}
