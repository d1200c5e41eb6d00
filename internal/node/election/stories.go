package election

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// ProveTwoStories sets two root entries against each other. second must not be at a lower position than first, and tree
// is that of a log that holds second. Only CheckTwoStories tells whether they are rivals.
func ProveTwoStories(first, second entry.SignedRoot, tree merkle.Nodes) (s entry.TwoStories, err error) {
	s = entry.TwoStories{First: first, Second: second}
	if first.Position == second.Position {
		s.Leaf = merkle.LeafHash(second.Root.Entry())
		return s, nil
	}
	if s.Path, err = merkle.ProveInclusion(tree, first.Position, second.Position); err == nil {
		s.Leaf, err = tree.Node(0, first.Position)
	}
	return s, err
}

// CheckTwoStories checks that a voter of the sets in force has signed two root entries of one term that no log can hold both of.
func CheckTwoStories(id entry.ID, s entry.TwoStories, roster *governance.Roster) error {
	first, second := s.First.Root, s.Second.Root
	leader, found := roster.Voter(first.Leader)
	if !found {
		return fmt.Errorf("%s is said to have told two stories, and is not a voter", first.Leader)
	}
	if first.Leader != second.Leader || first.Term != second.Term {
		return errors.New("the two stories are not of one leader and term")
	}
	for _, signed := range []entry.SignedRoot{s.First, s.Second} {
		if !sig.Verify(leader.Key, signed.Root.Message(id, signed.Position), signed.Root.Signature) {
			return fmt.Errorf("%s has not signed that root entry for position %d", leader.Name, signed.Position)
		}
	}
	if s.First.Position != s.Second.Position {
		if err := merkle.CheckInclusion(s.Leaf, s.First.Position, s.Second.Position, s.Path, second.Tree); err != nil {
			return fmt.Errorf("the second story's entry at position %d: %w", s.First.Position, err)
		}
	} else if len(s.Path) > 0 || s.Leaf != merkle.LeafHash(second.Entry()) {
		return errors.New("two stories at one position need the second's leaf hash, and no path")
	}
	if s.Leaf == merkle.LeafHash(first.Entry()) {
		return errors.New("the two stories agree")
	}
	return nil
}
