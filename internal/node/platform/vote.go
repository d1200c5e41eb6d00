package platform

// A node may have to vote before it can stamp its disk. The counter then still trusts the disk that the node last
// stamped, which knows nothing of that vote and may be put back. So the counter itself remembers the vote.

// vote is the last one since the counter advanced.
type vote struct {
	Term uint64
	Last Stamp // the last advance, which the record hides meanwhile
}

// NoteVote durably keeps the term of a vote that no stamp covers. Call it after Begin, and before the vote leaves.
func (c *Counter) NoteVote(term uint64) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.vote = vote{Term: max(term, c.vote.Term), Last: c.last}
	if err := c.save(); err != nil {
		return err
	}
	return c.hideReleased()
}

// VotedIn returns the term of that vote until the counter advances, and otherwise 0. Whatever its disk says,
// the node must take no part in an earlier term, and must not vote in that one.
func (c *Counter) VotedIn() uint64 { return c.vote.Term }

// recorded returns the last advance as the record gives it. While there is a vote that is past every stamp, so that
// a release which cannot read the note trusts no disk. If it has never advanced, hiding the counter of 0.1.0 does that.
func (c *Counter) recorded() Stamp {
	if c.vote.Term > 0 && c.last.Sync > 0 {
		return Stamp{Start: c.start, Sync: 1}
	}
	return c.last
}
