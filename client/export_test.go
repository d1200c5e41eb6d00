package client

import (
	"context"
	"os"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
)

// OpenCalls returns how many calls the client still holds, on all its links.
func (c *Client) OpenCalls() int { return c.network.OpenCalls() }

// HangCache makes each write of the directory to the profile wait until it is released. hung is closed once one does.
func (c *Client) HangCache() (hung <-chan struct{}, release func()) {
	begun, released := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	c.replaceFile.Store(new(func(string, []byte, os.FileMode) error {
		begin()
		<-released
		return os.ErrDeadlineExceeded
	}))
	return begun, func() { close(released) }
}

// IsLost tells whether an error is that of an accepted loss.
var IsLost = isLost

// PresentTime returns the time by which the client calls a credit expired, or a proposal lapsed.
func (c *Client) PresentTime() entry.Time { return c.network.PresentTime(0) }

// TakeUp is what the client does with a recovery order that it finds in its profile.
func (c *Client) TakeUp(trust *receipt.Trust) { c.takeUp(trust) }

// OpenProposal returns an open proposal of an action, under a roster.
func OpenProposal(action governance.Action, roster *governance.Roster) *Proposal {
	return explainProposal(&governance.Proposal{Motion: governance.Motion{Action: action}, State: governance.Open}, roster)
}

// Pick returns the proved entries that the client can get in one call.
func (c *Client) Pick(ctx context.Context, positions ...uint64) map[uint64][]byte {
	return c.pick(ctx, positions)
}
