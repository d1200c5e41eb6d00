package client

import (
	"context"

	"tidewater.example/tidewater/client/internal/network"
)

// ask puts a question until accept takes an answer, or time runs out. It is for answers that prove themselves.
func (c *Client) ask(ctx context.Context, q network.Question, accept func(from *network.Link, body []byte) error) error {
	q.Node, q.AfterVainRound = c.errand.nodeFor(q.Node), c.errand.afterVainRound
	return c.errand.failure(failed(c.network.Ask(ctx, q, accept)))
}
