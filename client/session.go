package client

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/receipt"
)

// Position returns the highest position that this session has seen. No read answers from an earlier one.
func (c *Client) Position() uint64 { return max(c.session.Seen(), 1) - 1 }

// Observe carries on another session, such as a colleague's, which has seen position.
func (c *Client) Observe(position uint64) { c.session.Observe(position + 1) }

func (c *Client) openSession(trust *receipt.Trust) error {
	if c.options.NoSession {
		c.session.TurnOff()
	} else if !c.options.Ephemeral {
		return c.session.KeepIn(c.profile.sessionPath(era(trust)))
	}
	return nil
}

// regainSession must succeed before a call that any one node may answer. After a power cut the profile may have less than was
// shown, and only a linearizable read is sure to be past that.
func (c *Client) regainSession(ctx context.Context) error {
	if !c.session.InDoubt() {
		return nil
	}
	_, err := c.Get(context.WithValue(ctx, forWrite{}, true), Read{})
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; this read needs a majority, since a program on this profile did not end well or could not write there, and may have seen more than it stored. "+
		"To go on from what it stored, make the profile writable, and remove %s", err, filepath.Join(c.profile.sessionPath(era(c.Order())), session.Marks))
}

// sessionPath names the folder of the session in the era of a name. Each recovery gives sizes out anew.
func (p *Profile) sessionPath(era string) string {
	return p.path(strings.TrimSuffix("session-"+era, "-"))
}
