package consensus

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/election"
)

// ballots is the votes for one campaign of this node. Its log stays as it is for as long as they count.
type ballots struct {
	ledger   entry.ID
	campaign entry.Campaign
	roster   *governance.Roster // at the end of that log
	votes    []entry.Vote
}

func newBallots(ledger entry.ID, campaign entry.Campaign, roster *governance.Roster) *ballots {
	return &ballots{ledger: ledger, campaign: campaign, roster: roster}
}

func (b *ballots) has(name string) bool {
	return slices.ContainsFunc(b.votes, func(v entry.Vote) bool { return v.Node == name })
}

func (b *ballots) add(vote entry.Vote) { b.votes = append(b.votes, vote) }

// check adds another node's vote, unless the log needs an election entry and the vote is not fit for one.
func (b *ballots) check(vote entry.Vote) error {
	if b.has(vote.Node) {
		return nil
	}
	if b.roster.ProvesElections() {
		if err := election.CheckVote(b.ledger, b.campaign, vote, b.roster); err != nil {
			return err
		}
	}
	b.add(vote)
	return nil
}

func (b *ballots) won() bool { return quorum(b.roster, b.has) }

// prove returns the election entry, or nil if the log needs none.
func (b *ballots) prove(log election.Log) (proof *entry.Election, err error) {
	if b.roster.ProvesElections() {
		// The highest marks go first, since a log that has come from a snapshot may lack the hashes for old ones.
		slices.SortStableFunc(b.votes, func(v, w entry.Vote) int { return cmp.Compare(w.Mark.Size, v.Mark.Size) })
		proof, err = election.Build(b.campaign, log, b.roster, b.votes)
	}
	return proof, err
}
