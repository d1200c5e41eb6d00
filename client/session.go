package client

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/receipt"
)

// RuleUnstored is the rule of a read that is "not now" because the profile's disk is full, fails or hangs.
const RuleUnstored = "session-unstored"

// Position returns the highest position that this session has seen. No read answers from an earlier one.
func (c *Client) Position() uint64 { return max(c.session.Seen(), 1) - 1 }

// Observe carries on another session, such as a colleague's, which has seen position.
func (c *Client) Observe(position uint64) { _ = c.session.Observe(position + 1) } // Close reports a failure.

func (c *Client) openSession(trust *receipt.Trust) error {
	if c.options.NoSession {
		c.session.TurnOff()
	} else if !c.options.Ephemeral {
		return c.session.KeepIn(c.profile.sessionPath(era(trust)))
	}
	return nil
}

// floor returns the least size that may answer a call which any one node may answer. Where the profile may have less than was
// shown, as after a power cut, only a linearizable read is sure to be past that.
func (c *Client) floor(ctx context.Context) (uint64, error) {
	size, sure := c.session.Floor()
	if sure {
		return c.pastBase(size), nil
	}
	newest, err := c.preparing().Get(ctx, Read{})
	if err != nil {
		return 0, fmt.Errorf("%w; this read needs a majority, since the profile is read-only or its disk fails, or a program on it did not end well and may have seen more than it stored. "+
			"To go on from what is stored, make the profile writable, and remove %s. %s", err, filepath.Join(c.profile.sessionPath(era(c.Order())), session.Marks), orEphemeral)
	}
	return newest.Position + 1, nil
}

const orEphemeral = "To read without the profile's session, use --ephemeral, or Options.Ephemeral"

// unshown marks a context that Unshown has returned. It is for callers, who cannot give a read an errand.
type unshown struct{}

// Unshown returns a context for reads that only serve a write. They succeed even if the profile cannot store their position, so that a
// full disk stops no write. A later program on the profile may then read an older state.
func Unshown(ctx context.Context) context.Context { return context.WithValue(ctx, unshown{}, true) }

// show moves the session to the size of a read's answer. If it fails, the answer must be withheld: the next program on the
// profile could not tell that it had been given.
func (c *Client) show(ctx context.Context, size uint64) error {
	err := c.session.Observe(size)
	if err == nil || c.errand.servesWrite() || ctx.Value(unshown{}) != nil {
		return nil
	}
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.Timeout)
		defer cancel()
	}
	for errors.Is(err, door.ErrHangs) && ctx.Err() == nil && c.sleep(door.Step, ctx.Done()) {
		err = c.session.Observe(size)
	}
	if err != nil {
		return errorf(NotNow, RuleUnstored, "the answer is withheld, since the profile cannot record that it was seen: %v. %s", err, orEphemeral)
	}
	return nil
}

// sessionPath names the folder of the session in the era of a name. Each recovery gives sizes out anew.
func (p *Profile) sessionPath(era string) string {
	return p.path(strings.TrimSuffix("session-"+era, "-"))
}
