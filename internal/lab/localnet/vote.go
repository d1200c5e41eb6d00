package localnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// Canvass proposes an action and casts every yes vote that it needs but the deciding one. It returns the
// proposal's id, and the member whose yes will pass it. The proposal gives up the protection against a dishonest member if it must.
func (n *Network) Canvass(ctx context.Context, action governance.Action) (id, decider string, err error) {
	var roster *governance.Roster
	if err := n.observe(ctx, func(c *client.Client) (err error) {
		roster, err = c.Roster(ctx, client.Read{})
		return err
	}); err != nil {
		return "", "", err
	}
	action.Nodes.Unprotected = roster.GivesUpProtection(action)
	members, needs := roster.Electorate(), roster.Needs(action)
	// Whoever the action is about may be the reason for it, and have no usable key.
	members = slices.DeleteFunc(members, func(m governance.Member) bool {
		return slices.ContainsFunc(action.Members.Rekey, func(card governance.Card) bool { return card.Name == m.Name })
	})
	enough := 1
	for enough < len(members) && !needs.MetBy(members[:enough]) {
		enough++
	}
	if err := n.act(members[0].Name, func(c *client.Client) (err error) {
		id, _, err = c.Propose(ctx, rand.Text(), governance.Motion{Action: action})
		return err
	}); err != nil {
		return "", "", err
	}
	return id, members[enough-1].Name, inParallel(enough-1, func(i int) error { return n.Vote(ctx, members[i].Name, id) })
}

// Vote casts a member's yes.
func (n *Network) Vote(ctx context.Context, member, id string) error {
	return n.act(member, func(c *client.Client) error {
		_, err := c.Vote(ctx, id, true)
		return err
	})
}

// Pass takes an action from proposal to deciding vote, and returns the proposal's id.
func (n *Network) Pass(ctx context.Context, action governance.Action) (string, error) {
	id, decider, err := n.Canvass(ctx, action)
	if err != nil {
		return id, err
	}
	return id, n.Vote(ctx, decider, id)
}

// AwaitApplied returns once a proposal is applied, or with an error once it never will be.
func (n *Network) AwaitApplied(ctx context.Context, id string) error {
	return n.observe(ctx, func(c *client.Client) error {
		p, err := c.AwaitProposal(ctx, id, nil)
		if err == nil && p.State != governance.Applied {
			err = fatal{fmt.Errorf("proposal %s ended as %s", id, p.Outcome())}
		}
		return err
	})
}

func (n *Network) act(member string, do func(*client.Client) error) error {
	c, err := n.Connect(member)
	if err != nil {
		return err
	}
	return errors.Join(do(c), c.Close())
}
