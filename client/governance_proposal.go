package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Proposal is a proposal as it stands, with what a member should know before it votes.
type Proposal struct {
	*governance.Proposal
	ID   string   `json:"proposal"`
	Does []string `json:"does"` // in plain words, one step each
	Yes  []string `json:"yes"`
	No   []string `json:"no"`

	// The rest is filled in only while the proposal is open.
	Undecided    []string             `json:"undecided,omitempty"`
	Lacks        governance.Threshold `json:"lacks,omitzero"`         // what of Needs the yes votes have yet to meet
	Consequences []string             `json:"consequences,omitempty"` // if it passed now
	Obstacle     string               `json:"obstacle,omitempty"`     // why it would be rejected if it had the votes now

	// Voters and Survives are the node set that a change of nodes leads to, and how many failures it
	// survives. They are filled in while such a proposal is open or passed.
	Voters   []string `json:"voters,omitempty"`
	Survives int      `json:"survives,omitempty"`

	// BearsDishonestMember says whether no one member could fork the ledger once the proposal has been carried out. If one
	// could, Weakness says why. It is nil unless the proposal may yet take effect. Only Status tells what is in force.
	BearsDishonestMember *bool  `json:"bears_dishonest_member,omitempty"`
	Weakness             string `json:"weakness,omitempty"`

	roster   *governance.Roster
	after    *governance.Roster // if it passed now; nil if it has an obstacle
	obstacle error
}

func explainProposal(stored *governance.Proposal, roster *governance.Roster) *Proposal {
	p := &Proposal{Proposal: stored, ID: stored.ID(), Does: stored.Action.Describe(), Yes: []string{}, No: []string{}, roster: roster}
	for _, ballot := range p.Votes {
		if ballot.Yes {
			p.Yes = append(p.Yes, ballot.Member)
		} else {
			p.No = append(p.No, ballot.Member)
		}
	}
	set := roster.Intended()
	switch p.State {
	case governance.Open:
		var yes []governance.Member
		for _, m := range roster.Electorate() {
			if ballot, voted := p.Ballot(m.Name); !voted {
				p.Undecided = append(p.Undecided, m.Name)
			} else if ballot.Yes {
				yes = append(yes, m)
			}
		}
		p.Lacks = unmet(p.Needs, yes)
		after, err := roster.Preview(p.Action)
		if err != nil {
			p.Obstacle, p.obstacle = err.Error(), err
			return p
		}
		p.after, p.Consequences, set = after, roster.Consequences(after), after.Intended()
		p.foretellProtection(roster.WeaknessAfter(after))
	case governance.Passed:
		if slices.Contains(roster.NextProposals, p.ID) {
			set = *roster.Next
		}
		p.foretellProtection(roster.Weakness(set))
	default:
		return p
	}
	if !p.Action.Nodes.IsZero() {
		p.Voters, p.Survives = governance.Names(set), governance.Survives(set)
	}
	return p
}

// unmet returns what is left of a threshold once some members have voted yes.
func unmet(t governance.Threshold, yes []governance.Member) governance.Threshold {
	left := governance.Threshold{Yes: max(t.Yes-len(yes), 0), Minimums: maps.Clone(t.Minimums), From: slices.Clone(t.From)}
	for _, m := range yes {
		if left.Minimums[m.Class] > 0 {
			left.Minimums[m.Class]--
		}
		left.From = slices.DeleteFunc(left.From, func(name string) bool { return name == m.Name })
	}
	maps.DeleteFunc(left.Minimums, func(_ governance.Class, least int) bool { return least == 0 })
	return left
}

// Progress is what the nodes themselves show about a proposal.
type Progress struct {
	// Cautions say, while it is open, how passing it now would strand a node or leave a change waiting, or why its votes may not do.
	Cautions []string `json:"cautions,omitempty"`
	Halts    bool     `json:"halts,omitempty"` // it would shut out so many voters that no majority is left
	// Objection says why Vote casts no yes for it now.
	Objection string `json:"objection,omitempty"`
	// Holdings is, while it is open, the unfinished business of the members that it removes.
	Holdings []string `json:"holdings,omitempty"`

	Waiting string `json:"waiting,omitempty"` // what the change waits for, while the proposal is passed
	// Each node that the proposal retires is in one of these lists.
	SafeToStop  []string `json:"safe_to_stop,omitempty"`
	KeepRunning []string `json:"keep_running,omitempty"`
	// Unreached nodes have no more part in the ledger, but have not been heard to erase their signing keys.
	Unreached []string `json:"unreached,omitempty"`
	// Unheard are those of the Unreached that may well run, and be needed: see NodeStatus.Unheard.
	Unheard []string `json:"unheard,omitempty"`

	rule string // of the objection
}

// Progress asks the nodes about a proposal that concerns them, or that removes a member. For any other it is empty.
func (c *Client) Progress(ctx context.Context, p *Proposal) (progress Progress, err error) {
	switch {
	case p.State == governance.Open:
		if progress, err = c.guard(ctx, p); err != nil {
			return progress, err
		}
		if denial, weak := errors.AsType[*rules.Denial](p.roster.CheckNeeds(p.Action)); weak {
			progress.Cautions = append(progress.Cautions, "the leader may decline its deciding vote: "+denial.Reason)
		}
		if me, _ := p.roster.Member(c.profile.Name); !me.Left { // a leaver may not read the others' lists
			progress.Holdings = c.holdingsForVoters(ctx, p.Action)
		}
		return progress, nil
	case p.State == governance.Passed, p.State == governance.Applied && len(p.Action.Nodes.Retire) > 0:
		return c.followChange(ctx, p)
	}
	return progress, nil
}

// followChange tells how far a change of nodes has got since its deciding vote.
func (c *Client) followChange(ctx context.Context, p *Proposal) (progress Progress, err error) {
	status, err := c.Status(ctx)
	if err != nil {
		return progress, err
	}
	nodes := map[string]NodeStatus{}
	for _, n := range status.Nodes {
		nodes[n.Name] = n
	}
	for _, name := range p.Action.Nodes.Retire {
		switch n := nodes[name]; {
		case p.roster.Intended().Has(name): // a later vote has kept it
		case n.SafeToStop:
			progress.SafeToStop = append(progress.SafeToStop, name)
		case !n.Up && p.State == governance.Applied:
			if progress.Unreached = append(progress.Unreached, name); n.Unheard {
				progress.Unheard = append(progress.Unheard, name)
			}
		default:
			progress.KeepRunning = append(progress.KeepRunning, name)
		}
	}
	if p.State == governance.Passed {
		progress.Waiting = p.waiting(nodes, status.Leader)
	}
	return progress, nil
}

func (p *Proposal) waiting(nodes map[string]NodeStatus, leader string) string {
	var reasons []string
	switch {
	case leader == "":
		reasons = append(reasons, "a leader")
	case nodes[leader].Waiting != "":
		reasons = append(reasons, nodes[leader].Waiting)
	case slices.Contains(p.roster.NextProposals, p.ID):
		reasons = append(reasons, "the handover to the new set")
	default:
		reasons = append(reasons, "the leader to begin the transition")
	}
	for _, name := range p.Voters {
		if n := nodes[name]; !n.Up {
			reasons = append(reasons, name+" does not answer")
		} else if n.Join != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %s, about %.0f s left", name, n.Join.Phase, n.Join.SecondsLeft))
		}
	}
	return strings.Join(reasons, "; ")
}

// AwaitProposal returns a proposal once it is neither open nor passed. Until then it calls report,
// which may be nil, a few times a second.
func (c *Client) AwaitProposal(ctx context.Context, id string, report func(*Proposal)) (*Proposal, error) {
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		p, err := c.Proposal(ctx, Read{}, id)
		if err != nil || p.State != governance.Open && p.State != governance.Passed {
			return p, err
		}
		if report != nil {
			report(p)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return p, gaveUp(ctx, errorf(NotNow, "not-applied", "proposal %s is still %s", id, p.State))
		}
	}
}
