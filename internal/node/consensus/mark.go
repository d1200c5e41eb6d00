package consensus

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// A voter's mark is the last checkpoint that it may have signed. Here that is simply its log's last root entry. A log
// gives up a root entry in three ways only, and each shows that the entry can never be certified: in a swap (aside.go), for a
// certified snapshot, or once enough voters have disowned it (disown.go). So the mark holds every certified checkpoint
// that the node has signed. The platform counter keeps a copy, for when the log is lost.

// Extent is how far a node has got: its term, the end of its log, and its mark, whose term is LastTerm.
type Extent struct {
	Term           uint64
	LastTerm, Size uint64
	MarkSize       uint64
	MarkRoot       merkle.Hash
	Switched       bool // it has committed the vote for proved elections
}

func (r Extent) mark() entry.Mark {
	return entry.Mark{Term: r.LastTerm, Size: r.MarkSize, Root: r.MarkRoot}
}

func (c *Core) ownExtent() Extent {
	size := c.sealedSize()
	root, _ := c.treeAt(size) // the tree always has the end of its last root entry
	return Extent{c.term, c.log.Term(), c.log.Size(), size, root, c.committedRoster.ProvesElections()}
}

// mark returns the mark that this node votes by.
func (c *Core) mark() entry.Mark {
	if lost := c.config.Lost; !c.standing.confirmed && lost.MarkSize > 0 {
		return lost.mark()
	}
	return c.ownExtent().mark()
}

// entryAt returns the root entry with which a mark ends, or nil if that is not at hand.
func (c *Core) entryAt(mark entry.Mark) *entry.Root {
	if !c.Holds(mark.Size, mark.Root) {
		return nil
	}
	if entries, ok := c.log.Recent(mark.Size-1, mark.Size, entry.MaxSize); ok && len(entries) == 1 {
		if root, err := entry.ParseRoot(entries[0]); err == nil {
			return root
		}
	}
	return nil
}

// regained tells whether a log that has been lost covers the counter's mark again. A later term proves nothing
// in a log that has left the history before the vote for proved elections, so that vote must have committed again too.
func (c *Core) regained() bool {
	lost := c.config.Lost
	return (c.commit >= lost.MarkSize || c.covers(lost.mark())) && (!lost.Switched || c.committedRoster.ProvesElections())
}

// provableLog is the log as an election entry can show it. A certificate from before a snapshot is of no use.
func (c *Core) provableLog() election.Log {
	log := election.Log{Term: c.log.Term(), Size: c.log.Size(), Nodes: c.log, Certificate: c.election.borrowed}
	if c.certificate != nil && c.certificate.Size == c.commit {
		log.Certificate = c.certificate
	}
	return log
}

// borrowCertificate takes a voter's, for a candidate that has had none since its snapshot. That could not otherwise cover an old mark.
func (c *Core) borrowCertificate(offered *entry.Certificate) {
	own := c.provableLog().Certificate
	if offered == nil || offered.Size > c.log.Size() || own != nil && (own == c.certificate || own.Size >= offered.Size) {
		return
	}
	if c.onCertificate(&Message{Certificate: offered}); offered.Size > c.commit {
		return
	}
	tree, err := c.treeAt(offered.Size)
	if err == nil && tree == offered.Root {
		_, err = merkle.ProveConsistency(c.log, offered.Size, c.log.Size())
		if err == nil && receipt.CheckSignaturesWith(sig.VerifyAll, c.config.Ledger, offered, setsOf(c.committedRoster)...) == nil {
			c.election.borrowed = offered
		}
	}
}

func (c *Core) covers(mark entry.Mark) bool { return c.provableLog().Covers(mark) }

// voteFor signs a vote with this node's mark.
func (c *Core) voteFor(bid entry.Campaign) entry.Vote {
	mark := c.mark()
	return entry.Vote{Node: c.name, Mark: mark, Signature: c.standing.key.Sign(bid.Message(c.config.Ledger, mark))}
}
