package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func governanceRoutes() []*route {
	return []*route{
		get("/v1/governance/roster", "showRoster", "Read who takes part, and under which rules.", func(c *call, in *freshness) (*governance.Roster, error) {
			return c.Client.Roster(c.ctx, in.read())
		}),
		get("/v1/governance/proposals", "listProposals", "Read a page of the proposals, newest first.", (*call).proposals).on(pageLane),
		get("/v1/governance/proposal", "showProposal", "Read a proposal, with what the nodes show about it.", (*call).proposal),
		post(governScope, "/v1/governance/propose", "propose", "Make a proposal. Proposing is not voting.", (*call).propose).keyed(keyRequired),
		post(governScope, "/v1/governance/vote", "vote", "Cast your member's vote. The same vote again counts once.", (*call).vote),
		post(governScope, "/v1/governance/withdraw", "withdrawProposal", "End an open proposal that your member made.", (*call).withdraw),
		post(governScope, "/v1/governance/keys", "changeKeys", "Add and revoke your member's writer keys.", (*call).changeKeys).keyed(keyRequired),
		post(governScope, "/v1/governance/controls", "changeControls", "Limit your member's writer keys, or say which events need a second key.", (*call).changeControls).keyed(keyRequired),
		post(governScope, "/v1/governance/address", "setAddress", "Record a new address for one of your member's nodes.", (*call).setAddress).keyed(keyRequired),
	}
}

type proposalsQuery struct {
	State  string `json:"state,omitempty" enum:"open,passed,applied,rejected,lapsed"`
	Before uint64 `json:"before,omitempty" doc:"The next of the page before."`
	Limit  uint64 `json:"limit,omitempty" maximum:"1000" doc:"The default is 100."`
	freshness
}

func (c *call) proposals(in *proposalsQuery) (*client.ProposalPage, error) {
	if err := c.awaitTurn(); err != nil {
		return nil, err
	}
	defer c.gathering.Release(1)
	query := client.ProposalQuery{State: governance.State(in.State), Before: in.Before, Limit: pageSize(in.Limit), Bytes: maxPageBytes}
	return c.Client.ProposalPage(c.ctx, in.read(), query)
}

// ShownProposal is a proposal with all that a member should know before it votes.
type ShownProposal struct {
	*client.Proposal
	Progress client.Progress `json:"progress"`
}

func (c *call) proposal(in *documentQuery) (*ShownProposal, error) {
	p, err := c.Client.Proposal(c.ctx, in.read(), in.ID)
	if err != nil {
		return nil, err
	}
	progress, err := c.Client.Progress(c.ctx, p)
	return &ShownProposal{p, progress}, err
}

// governed turns the result of a governance write into an answer.
func governed(id string, saved *client.Saved, err error) (*Saved, error) {
	if err != nil {
		return nil, err
	}
	return savedOf(saved, id, saved.Receipt()), nil
}

func (c *call) propose(in *governance.Motion) (*Saved, error) {
	ref, err := c.reference()
	if err != nil {
		return nil, err
	}
	return governed(c.Client.Propose(c.ctx, ref, *in))
}

// OfProposal names a proposal.
type OfProposal struct {
	ID string `json:"id" doc:"The proposal's id."`
}

func (p *OfProposal) subject() string { return p.ID }

// Vote is a member's vote.
type Vote struct {
	OfProposal
	Yes    *bool `json:"yes" nullable:"false" doc:"true for yes, false for no. A vote cannot be changed."`
	Anyway bool  `json:"anyway,omitempty" doc:"Do not ask the nodes first, such as for a loss while a node is gone for good. The leader still declines a deciding vote that would stop the ledger."`
}

func (c *call) vote(in *Vote) (*Saved, error) {
	cast := c.Client.Vote
	if in.Anyway {
		cast = c.Client.VoteAnyway
	}
	saved, err := cast(c.ctx, in.ID, *in.Yes)
	return governed(in.ID, saved, err)
}

func (c *call) withdraw(in *OfProposal) (*Saved, error) {
	saved, err := c.Client.Withdraw(c.ctx, in.ID)
	return governed(in.ID, saved, err)
}

func (c *call) changeKeys(in *governance.KeyChange) (*Saved, error) {
	ref, err := c.reference()
	if err != nil {
		return nil, err
	}
	saved, err := c.Client.Write(c.ctx, governance.ChangeKeys(ref, *in))
	return governed("", saved, err)
}

// NewControls is a governance.ControlChange in which no demand can end by being left out.
type NewControls struct {
	Controls *Demands               `json:"controls,omitempty" doc:"Without it, the demands stay as they are."`
	Keys     []governance.KeyLimits `json:"keys,omitempty"`
}

// Demands replaces all that a member demands of its writer keys.
type Demands struct {
	NeedsApproval governance.Events `json:"needs_approval" nullable:"false" doc:"Every event that is to need a second key. [] ends dual control."`
}

func (c *call) changeControls(in *NewControls) (*Saved, error) {
	change := governance.ControlChange{Keys: in.Keys}
	if in.Controls != nil {
		if in.Controls.NeedsApproval == nil {
			return nil, malformed(`"controls/needs_approval" is missing. Leave "controls" out to keep the demands, or give [] to end dual control`)
		}
		change.Controls = &governance.Controls{NeedsApproval: in.Controls.NeedsApproval}
	}
	ref, err := c.reference()
	if err != nil {
		return nil, err
	}
	saved, err := c.Client.ChangeControls(c.ctx, ref, change)
	return governed("", saved, err)
}

// NewAddress moves a node.
type NewAddress struct {
	Node    string `json:"node" doc:"The node's name."`
	Address string `json:"address" doc:"HOST:PORT."`
}

func (a *NewAddress) subject() string { return a.Node }

func (c *call) setAddress(in *NewAddress) (*Saved, error) {
	ref, err := c.reference()
	if err != nil {
		return nil, err
	}
	saved, err := c.Client.SetAddress(c.ctx, ref, in.Node, in.Address)
	return governed(in.Node, saved, err)
}
