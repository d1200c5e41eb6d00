package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
)

// A read costs the client and its nodes about the same whether it has one key or thirty, and a checked read costs that
// twice. So while many linearizable Gets are under way, those that come together share one call. That call begins after each
// of them has, and ends before each does, so it is as fresh as a call of their own would be.

const (
	// With fewer Gets than this under way, alone or in shared calls, another leaves at once.
	crowdedGets = 8
	// sharedKeys is the most in a shared call. So many of the largest rows still fit in one answer.
	sharedKeys = 48
	// A shared call leaves when it is full, when the Gets under way are few again, or after sharedGetWait.
	sharedGetWait = time.Millisecond
)

// gets lets a client's concurrent Gets share calls.
type gets struct {
	mu       sync.Mutex
	underway int          // callers whose call has left
	open     []*sharedGet // that have yet to leave, oldest first; at most one for each node that callers name
}

// sharedGet is one call for the keys of several callers. The first of them makes it.
type sharedGet struct {
	node    string
	keys    [][]byte
	callers int
	due     chan struct{} // closed once it is no longer open
	done    chan struct{}
	reply   *Values // nil if it has failed
	timeout *Error  // if that was for lack of time
}

// get is Get for a linearizable read of a few keys. If a shared call fails, each caller goes on alone, to its own error.
func (g *gets) get(ctx context.Context, c *Client, q network.Question, keys [][]byte) (*Values, error) {
	shared, first := g.join(q.Node, keys)
	switch {
	case shared == nil:
		defer g.end(1)
		return c.get(ctx, Read{}, q, keys)
	case first == 0:
		g.lead(ctx, c, q, shared)
	}
	select {
	case <-shared.done:
		if all := shared.reply; all != nil {
			if err := c.show(ctx, all.Position+1); err != nil { // The first caller's read may only have served a write.
				return nil, err
			}
			return &Values{Position: all.Position, Time: all.Time, Values: cloneAll(all.Values[first : first+len(keys)])}, nil
		} else if shared.timeout != nil && q.Deadline != 0 {
			return nil, new(*shared.timeout)
		}
	case <-ctx.Done():
	}
	return c.get(ctx, Read{}, q, keys)
}

// join returns the call that has taken some keys and the index of the first, or nil if the caller is to make its own at once.
func (g *gets) join(node string, keys [][]byte) (shared *sharedGet, first int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.underway < crowdedGets {
		g.underway++
		return nil, 0
	}
	if i := slices.IndexFunc(g.open, func(s *sharedGet) bool { return s.node == node }); i >= 0 {
		shared = g.open[i]
	}
	if shared == nil || len(shared.keys)+len(keys) > sharedKeys {
		g.dispatch(shared)
		shared = &sharedGet{node: node, due: make(chan struct{}), done: make(chan struct{})}
		g.open = append(g.open, shared)
	}
	first, shared.callers = len(shared.keys), shared.callers+1
	shared.keys = append(shared.keys, cloneAll(keys)...) // the caller may give up, and use their memory again
	return shared, first
}

// dispatch lets a call leave, if it is still open. It needs g.mu.
func (g *gets) dispatch(shared *sharedGet) {
	if i := slices.Index(g.open, shared); i >= 0 {
		g.open, g.underway = slices.Delete(g.open, i, i+1), g.underway+shared.callers
		close(shared.due)
	}
}

// lead makes a shared call, once it is due.
func (g *gets) lead(ctx context.Context, c *Client, q network.Question, shared *sharedGet) {
	q.Deadline = c.elapsed() + c.options.Timeout // for the callers whose context has none
	select {
	case <-shared.due:
	case <-time.After(sharedGetWait):
		g.mu.Lock()
		g.dispatch(shared)
		g.mu.Unlock()
	}
	reply, err := c.get(ctx, Read{}, q, shared.keys)
	if shared.reply = reply; q.TimeLeft(&c.network) <= 0 && ctx.Err() == nil {
		shared.timeout, _ = errors.AsType[*Error](err)
	}
	close(shared.done)
	g.end(shared.callers)
}

// end notes that the call of so many callers has ended.
func (g *gets) end(callers int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.underway -= callers; g.underway < crowdedGets && len(g.open) > 0 {
		g.dispatch(g.open[0])
	}
}

func cloneAll(items [][]byte) [][]byte {
	clones := make([][]byte, len(items))
	for i, item := range items {
		clones[i] = slices.Clone(item)
	}
	return clones
}

// get makes a call of its own for some keys.
func (c *Client) get(ctx context.Context, read Read, q network.Question, keys [][]byte) (*Values, error) {
	reply, err := c.readRows(ctx, read, q, func(fresh protocol.Freshness) *checked.Rows {
		return &checked.Rows{Kind: protocol.KindGet, Call: &protocol.Get{Freshness: fresh, Keys: keys}, MinSize: fresh.MinSize, Keys: len(keys)}
	})
	if err != nil {
		return nil, err
	}
	return &Values{Position: reply.Size - 1, Time: reply.Time, Values: reply.Values}, nil
}
