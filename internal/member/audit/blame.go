package audit

import (
	"bytes"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// Charge names a node that has signed two things of which an honest node signs at most one. A node whose machine was
// restored or cloned can do so without anyone meaning to. So can one that has lost its disk or counter, or taken a snapshot,
// after the ledger had forked, and has thereby been moved to the other history.
type Charge struct {
	Node  string `json:"node"`
	Owner string `json:"owner"`
	Deed  string `json:"deed"`
	// Unless is what would clear the node, if anything could. Only the node itself can have that.
	Unless string `json:"unless,omitempty"`
	// Proof is the receipts from which Blame gives this charge again.
	Proof []*receipt.Receipt `json:"-"`
}

// exhibit is a valid receipt. Whatever it holds is checked again, since a certified entry may still be forged.
type exhibit struct {
	*receipt.Receipt
	trust    *receipt.Trust
	root     *entry.Root     // if it is for a root entry
	election *entry.Election // if it is for an election entry
}

// Blame returns what some receipts prove against single nodes, with one charge for each node. GatherEvidence finds the
// receipts that it needs.
func Blame(id entry.ID, receipts []*receipt.Receipt) (charges []Charge, err error) {
	exhibits := make([]exhibit, len(receipts))
	for i, r := range receipts {
		if exhibits[i], err = examine(id, r); err != nil {
			return nil, fmt.Errorf("the receipt for position %d: %w", r.Position, err)
		}
	}
	for _, a := range exhibits {
		for _, b := range exhibits {
			for _, charge := range slices.Concat(twoStories(a, b, exhibits), doubleVotes(a, b), forgottenSignatures(a, b, exhibits)) {
				if i := slices.IndexFunc(charges, func(c Charge) bool { return c.Node == charge.Node }); i < 0 {
					charges = append(charges, charge)
				} else if charges[i].Unless != "" {
					charges[i] = charge
				}
			}
		}
	}
	return charges, nil
}

func examine(id entry.ID, r *receipt.Receipt) (exhibit, error) {
	trust, err := receipt.NewTrust(id, r.Lineage)
	if err != nil {
		return exhibit{}, err
	}
	proved, err := trust.Verify(r)
	if err != nil {
		return exhibit{}, err
	}
	x := exhibit{Receipt: r, trust: trust, root: proved.Root}
	if election, err := entry.ParseElection(r.Entry); err == nil {
		x.election = election
	}
	return x, nil
}

// signer returns the voter of that name, if it has signed the message.
func (x exhibit) signer(node string, message []byte, signature sig.Signature) (entry.Voter, bool) {
	for _, set := range x.trust.Sets() {
		if voter, found := set.Voter(node); found {
			return voter, sig.Verify(voter.Key, message, signature)
		}
	}
	return entry.Voter{}, false
}

func (x exhibit) leader() (entry.Voter, bool) {
	return x.signer(x.root.Leader, x.root.Message(x.trust.ID(), x.Position), x.root.Signature)
}

func (x exhibit) elector(vote entry.Vote) (entry.Voter, bool) {
	return x.signer(vote.Node, x.election.Message(x.trust.ID(), vote.Mark), vote.Signature)
}

// ends tells whether the exhibit is for the root entry with which a checkpoint ends.
func (x exhibit) ends(c entry.Checkpoint) bool {
	return x.root != nil && x.Position+1 == c.Size && merkle.RootThrough(merkle.LeafHash(x.Entry), x.Position, x.Certificate.Size, x.Path) == c.Root
}

func charge(voter entry.Voter, proof []exhibit, format string, args ...any) Charge {
	c := Charge{Node: voter.Name, Owner: voter.Owner, Deed: fmt.Sprintf(format, args...)}
	for _, x := range proof {
		if !slices.Contains(c.Proof, x.Receipt) {
			c.Proof = append(c.Proof, x.Receipt)
		}
	}
	return c
}

// twoStories charges a leader that has signed root entry a, and in the same term root entry b, whose history has another
// entry in a's place. A third exhibit shows that entry.
func twoStories(a, b exhibit, exhibits []exhibit) []Charge {
	if a.root == nil || b.root == nil || a.root.Term != b.root.Term || a.Position > b.Position {
		return nil
	}
	leader, signedFirst := a.leader()
	same, signedSecond := b.leader()
	other := slices.IndexFunc(exhibits, func(x exhibit) bool {
		return x.Position == a.Position && !bytes.Equal(x.Entry, a.Entry) && x.Certificate.Checkpoint == b.Certificate.Checkpoint
	})
	// Without the comparison of trees, a dishonest majority could certify an honest leader's entry after a history that it never signed.
	if !signedFirst || !signedSecond || same != leader || other < 0 || rootBefore(b.Receipt) != b.root.Tree {
		return nil
	}
	return []Charge{charge(leader, []exhibit{a, b, exhibits[other]},
		"as the leader of term %d it signed root entries of two histories, at positions %d and %d", a.root.Term, a.Position, b.Position)}
}

// rootBefore returns the Merkle root of the entries before a valid receipt's, whose subtrees are the left neighbours on its path.
func rootBefore(r *receipt.Receipt) merkle.Hash {
	var left []merkle.Hash
	for index, last, path := r.Position, r.Certificate.Size-1, r.Path; last > 0; index, last = index/2, last/2 {
		if index%2 == 1 {
			left = append(left, path[0])
		}
		if index%2 == 1 || index < last {
			path = path[1:]
		}
	}
	slices.Reverse(left)
	edge, _ := merkle.NewEdge(r.Position, left) // there is one for each bit of the position
	return edge.Root()
}

// doubleVotes charges the voters that two elections of one term have in common.
func doubleVotes(a, b exhibit) (charges []Charge) {
	if a.election == nil || b.election == nil || a.election.Term != b.election.Term || a.election.Candidate >= b.election.Candidate {
		return nil
	}
	for _, vote := range a.election.Votes {
		if voter, voted := a.elector(vote); voted && slices.ContainsFunc(b.election.Votes, func(other entry.Vote) bool {
			same, again := b.elector(other)
			return again && same == voter
		}) {
			charges = append(charges, charge(voter, []exhibit{a, b}, "in term %d it voted for both %s and %s", a.election.Term, a.election.Candidate, b.election.Candidate))
		}
	}
	return charges
}

// forgottenSignatures charges the signers of a's certificate that have voted in the later election b with a mark that
// cannot hold that checkpoint, as it is shorter or of an earlier term. A third exhibit shows the certificate's term.
//
// A mark that is both has no excuse. An honest voter gets one that is only shorter, or only earlier, by following a fork
// that someone else has caused. And in a set that bears a dishonest member, two liars can have its mark disowned.
func forgottenSignatures(a, b exhibit, exhibits []exhibit) (charges []Charge) {
	c := a.Certificate
	last := slices.IndexFunc(exhibits, func(x exhibit) bool { return x.ends(c.Checkpoint) })
	if b.election == nil || last < 0 || b.election.Term <= exhibits[last].root.Term {
		return nil
	}
	term := exhibits[last].root.Term
	for _, vote := range b.election.Votes {
		voter, voted := b.elector(vote)
		if !voted || vote.Mark.Term >= term && vote.Mark.Size >= c.Size || !a.certifiedBy(voter) {
			continue
		}
		found := charge(voter, []exhibit{a, exhibits[last], b},
			"it signed the checkpoint of size %d in term %d, and then voted in term %d as if its last had been of size %d in term %d",
			c.Size, term, b.election.Term, vote.Mark.Size, vote.Mark.Term)
		if vote.Mark.Term > term || vote.Mark.Size >= c.Size {
			found.Unless = "its owner shows the history that ends at that mark, which would lead to an earlier fork"
		} else if a.bearsDishonestMember() {
			found.Unless = "its log shows that a majority had disowned that checkpoint, which takes two dishonest members"
		}
		charges = append(charges, found)
	}
	return charges
}

func (x exhibit) certifiedBy(voter entry.Voter) bool {
	return slices.ContainsFunc(x.Certificate.Signers, func(s entry.Signer) bool {
		if s.Node != voter.Name {
			return false
		}
		signer, signed := x.signer(s.Node, x.Certificate.Text(x.trust.ID()), s.Signature)
		return signed && signer == voter
	})
}

func (x exhibit) bearsDishonestMember() bool {
	c := x.Certificate
	return slices.ContainsFunc(x.trust.Sets(), func(set entry.NodeSet) bool {
		return (set.Number == c.Set || c.Joint && set.Number == c.Set+1) && governance.BearsDishonestMember(set)
	})
}
