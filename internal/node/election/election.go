// Package election holds the rules that make an election provable. It is pure, so the winner that builds an election
// entry, the followers that apply it, and auditors all judge by the same code.
//
// A voter's mark is the last checkpoint that it may have signed, and each vote signs the voter's mark. An election entry
// shows that the log before it covers the marks of a quorum. Two majorities of an even set share two voters, so one honest
// signer of every earlier certificate is in that quorum, even if another voter lies. The elected log therefore holds
// every certified checkpoint. docs/protocol.md has the whole argument.
package election

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// ErrNoQuorum means that the votes whose marks the log covers are too few.
var ErrNoQuorum = errors.New("too few votes")

// Log is what the rules need to know of a node's own log.
type Log struct {
	Term        uint64 // of its last root entry
	Size        uint64
	Certificate *entry.Certificate // its newest, or nil
	Nodes       merkle.Nodes       // none is read below the edge of the certificate's tree
}

// Covers tells whether the log has all that a voter with this mark may have helped to commit. It does if it ends in a
// later term, has a certified checkpoint that is no shorter, or holds the marked checkpoint itself.
func (l Log) Covers(mark entry.Mark) bool {
	if outranks(l.Term, l.Certificate, mark) {
		return true
	}
	if mark.Size > l.Size || mark.Term > l.Term {
		return false
	}
	root, err := merkle.Root(l.Nodes, mark.Size)
	return err == nil && root == mark.Root
}

// outranks tells whether a log with that last term and that certificate covers a mark, whether or not it holds it.
func outranks(term uint64, certificate *entry.Certificate, mark entry.Mark) bool {
	return mark.Term < term || mark.Size == 0 || certificate != nil && mark.Size <= certificate.Size
}

// mustHold returns the checkpoints that an election's proof is about, if the log before it ends in that term.
func mustHold(e *entry.Election, term uint64) (prefixes []merkle.Prefix) {
	if c := e.Certificate; c != nil {
		prefixes = append(prefixes, merkle.Prefix{Size: c.Size, Root: c.Root})
	}
	for _, vote := range e.Votes {
		if !outranks(term, e.Certificate, vote.Mark) {
			prefixes = append(prefixes, merkle.Prefix{Size: vote.Mark.Size, Root: vote.Mark.Root})
		}
	}
	return prefixes
}

// CheckVote checks that a voter of the sets in force has signed a vote for the campaign.
func CheckVote(id entry.ID, campaign entry.Campaign, vote entry.Vote, roster *governance.Roster) error {
	voter, found := roster.Voter(vote.Node)
	if !found {
		return fmt.Errorf("%s has voted, and is not a voter", vote.Node)
	}
	if !sig.Verify(voter.Key, campaign.Message(id, vote.Mark), vote.Signature) {
		return fmt.Errorf("%s has not signed a vote for %s in term %d, on this log and with that mark", vote.Node, campaign.Candidate, campaign.Term)
	}
	return nil
}

// Build returns the election entry of a campaign on a log that has that roster at its tip. The votes must have passed
// CheckVote. It leaves out the votes whose marks the log does not cover, and all that a
// quorum does not need. If too few are left, the error wraps ErrNoQuorum.
func Build(campaign entry.Campaign, log Log, roster *governance.Roster, votes []entry.Vote) (*entry.Election, error) {
	e, count := &entry.Election{Campaign: campaign, Certificate: log.Certificate}, newTally(roster)
	for _, vote := range votes {
		if log.Covers(vote.Mark) && count.add(vote.Node) {
			e.Votes = append(e.Votes, vote)
		}
	}
	if err := count.check(); err != nil {
		return nil, err
	}
	slices.SortFunc(e.Votes, func(a, b entry.Vote) int { return strings.Compare(a.Node, b.Node) })
	var err error
	if e.Proof, err = merkle.ProvePrefixes(log.Nodes, mustHold(e, log.Term), log.Size); err != nil {
		return nil, fmt.Errorf("proving that the log holds its voters' marks: %w", err)
	}
	if size := len(e.Entry()); size > entry.MaxSize {
		return nil, fmt.Errorf("the election entry would have %d bytes; the limit is %d", size, entry.MaxSize)
	}
	return e, nil
}

// Check checks an election entry's votes and proof. The caller has found that the entry names the log before it, which
// ends in that term and has that roster, and that the signatures of its certificate hold.
func Check(id entry.ID, e *entry.Election, term uint64, roster *governance.Roster) error {
	count := newTally(roster)
	for _, vote := range e.Votes {
		if err := CheckVote(id, e.Campaign, vote, roster); err != nil {
			return err
		}
		// Such a mark is false even if its root is right, and would hide from an auditor that its voter forgot a signature.
		if vote.Mark.Term > term && !outranks(term, e.Certificate, vote.Mark) {
			return fmt.Errorf("a log that ends in term %d cannot hold the mark of %s, which is of term %d", term, vote.Node, vote.Mark.Term)
		}
		count.add(vote.Node)
	}
	if err := count.check(); err != nil {
		return err
	}
	if err := merkle.CheckPrefixes(mustHold(e, term), e.Size, e.Root, e.Proof); err != nil {
		return fmt.Errorf("the log is not shown to hold its certificate and its voters' marks: %w", err)
	}
	return nil
}
