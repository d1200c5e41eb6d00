package client

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/tidewater/governance"
)

// ProposalQuery selects a page of the proposals. A field that is zero sets no bound.
type ProposalQuery struct {
	State  governance.State
	Before uint64 // the Next of the page before
	Limit  int
	Bytes  int // of the proposals as they are stored; a page holds at least one
}

// ProposalPage is a run of proposals, the newest first.
type ProposalPage struct {
	Proposals []*Proposal `json:"proposals"`
	Next      uint64      `json:"next,omitempty"`
}

// Proposals reads every proposal, the newest first.
func (c *Client) Proposals(ctx context.Context, read Read) ([]*Proposal, error) {
	page, err := c.ProposalPage(ctx, read, ProposalQuery{})
	if err != nil {
		return nil, err
	}
	return page.Proposals, nil
}

// ProposalPage reads the newest proposals that fit a query. They are stored by id, so it goes through all
// of them, but it keeps no more than the page.
func (c *Client) ProposalPage(ctx context.Context, read Read, query ProposalQuery) (*ProposalPage, error) {
	return withLapses(ctx, c, read, func(l *lapses) (*ProposalPage, error) { return c.proposalPage(ctx, read, query, l) })
}

func (c *Client) proposalPage(ctx context.Context, read Read, query ProposalQuery, l *lapses) (*ProposalPage, error) {
	var found *newestProposals
	for epoch := uint64(0); ; {
		values, err := c.Get(ctx, read, governance.RosterKey)
		if err != nil {
			return nil, err
		}
		roster, err := governance.DecodeRoster(values.Values[0])
		if err != nil {
			return nil, err
		}
		// Beside the roster of a later epoch, a proposal that has just passed would be shown as lapsed.
		if found != nil && roster.Epoch == epoch {
			return found.page(roster), nil
		}
		epoch, l.now = roster.Epoch, values.Time
		if found, err = c.scanProposals(ctx, read, query, roster, l); err != nil {
			return nil, err
		}
	}
}

func (c *Client) scanProposals(ctx context.Context, read Read, query ProposalQuery, roster *governance.Roster, l *lapses) (*newestProposals, error) {
	found := &newestProposals{ProposalQuery: query}
	for after := []byte(nil); ; {
		rows, err := c.Scan(ctx, read, governance.ProposalPrefix, after, 0)
		if err != nil {
			return nil, err
		}
		for _, row := range rows.Rows {
			p, err := c.decodeProposal(row)
			if err != nil {
				return nil, err
			}
			found.offer(l.proposal(p, roster), len(row.Value))
			after = row.Key
		}
		if !rows.More || len(rows.Rows) == 0 {
			return found, nil
		}
	}
}

// newestProposals gathers a page from proposals that come in any order.
type newestProposals struct {
	ProposalQuery
	kept    []sizedProposal // the newest first
	size    int
	dropped uint64 // the position of the newest for which there was no room
}

type sizedProposal struct {
	*governance.Proposal
	size int
}

func (n *newestProposals) offer(p *governance.Proposal, size int) {
	// A small one that is older than one which was dropped would leave a hole in the page.
	if p.State != cmp.Or(n.State, p.State) || n.Before != 0 && p.Position >= n.Before || p.Position < n.dropped {
		return
	}
	i, _ := slices.BinarySearchFunc(n.kept, p.Position, func(k sizedProposal, position uint64) int { return cmp.Compare(position, k.Position) })
	n.kept, n.size = slices.Insert(n.kept, i, sizedProposal{p, size}), n.size+size
	for last := len(n.kept) - 1; last > 0 && (n.Limit > 0 && last >= n.Limit || n.Bytes > 0 && n.size > n.Bytes); last-- {
		n.dropped, n.size = n.kept[last].Position, n.size-n.kept[last].size
		n.kept = slices.Delete(n.kept, last, last+1)
	}
}

func (n *newestProposals) page(roster *governance.Roster) *ProposalPage {
	page := &ProposalPage{Proposals: make([]*Proposal, len(n.kept))}
	for i, p := range n.kept {
		page.Proposals[i] = explainProposal(p.Proposal, roster)
	}
	if n.dropped != 0 {
		page.Next = n.kept[len(n.kept)-1].Position
	}
	return page
}
