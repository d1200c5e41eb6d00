package client

import (
	"strings"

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

// sessionPath names the folder of the session in the era of a name. Each recovery gives sizes out anew.
func (p *Profile) sessionPath(era string) string {
	return p.path(strings.TrimSuffix("session-"+era, "-"))
}
