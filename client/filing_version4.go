package client

import (
	"context"
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Under version 4, parts of dual control are only the leader's objections, and a leader of 0.4.0 makes none.
// A client cannot know who will judge its write, so it makes them itself.

// objectAsLeader returns the "not now" with which a leader of this release would keep an event out, or nil.
func (c *Client) objectAsLeader(ctx context.Context, e *trade.Event, write entry.Write) error {
	if ctx.Value(previewing{}) != nil { // which runs the same rules
		return nil
	}
	if may, err := c.mayMeetObjection(ctx, e, write); !may {
		return err
	}
	run, err := dryRunOf(ctx, c, write, false)
	if err != nil {
		return err
	}
	at := Preview{Position: run.position}
	if run.needsApproval {
		return at.denied(rules.NotNow(trade.RuleNeedsApproval, "a second key of %s must approve the write", c.profile.Name))
	} else if denial, denied := errors.AsType[*rules.Denial](run.verdict); denied && denial.Rule == trade.RuleApplyVersion {
		return at.denied(denial)
	}
	return nil
}

// mayMeetObjection reads nothing once the ledger is known to run version 5. Only a recovery can take a version back.
func (c *Client) mayMeetObjection(ctx context.Context, e *trade.Event, write entry.Write) (bool, error) {
	era := c.order.Load()
	if c.genesis.Roster().Has(governance.StrictControls) || c.strictIn.Load() == era {
		return false, nil
	}
	rows, err := c.Get(ctx, Read{}, governance.RosterKey, trade.AppendFiledKey(nil, c.profile.Name, &write))
	if err != nil {
		return false, err
	}
	roster, err := governance.DecodeRoster(rows.Values[0])
	if err != nil {
		return false, badRow(err)
	}
	if roster.Has(governance.StrictControls) {
		c.strictIn.Store(era)
		return false, nil
	}
	member, _ := roster.Member(c.profile.Name)
	return member.Controls != nil || rows.Values[1] != nil || e.Approval != nil, nil
}
