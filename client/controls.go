package client

import (
	"context"
	"crypto/rand"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// ChangeControls limits the member's writer keys, or says which events need the approval of a second key. It needs the governance key.
func (c *Client) ChangeControls(ctx context.Context, ref string, change governance.ControlChange) (*Saved, error) {
	if err := trade.CheckEvents(change.Lists()...); err != nil {
		return nil, errorf(WrongCall, trade.RuleMalformed, "%v", err)
	}
	return c.Write(ctx, governance.ChangeControls(ref, change))
}

// passLimits gives a rotation's new key the limits of the old one. The same write leaves the old key none, or
// for a moment one profile would have two keys, of which one could approve the other's writes. It tells whether the new key is left with nothing to do but read.
func (k keyChanger) passLimits(ctx context.Context, from, to uint32) (onlyReads bool, err error) {
	roster, err := k.reads.Roster(ctx, Read{})
	if err != nil {
		return false, err
	}
	old, known := roster.Key(k.profile.Name, from)
	fresh, _ := roster.Key(k.profile.Name, to)
	if !known || old.Limits.OnlyReads() || !fresh.Limits.OnlyReads() {
		return fresh.Limits.OnlyReads(), nil // there is nothing to move, or the member has no controls, or an earlier try has done this
	}
	change := governance.ControlChange{Keys: []governance.KeyLimits{{Key: to, Limits: old.Limits.Spelled()}}}
	if !old.Revoked || roster.Has(governance.KeptLimits) { // Otherwise any change does that.
		change.Keys = append(change.Keys, governance.KeyLimits{Key: from})
	}
	_, err = k.ledger.Write(ctx, governance.ChangeControls(rand.Text(), change))
	return false, err
}
