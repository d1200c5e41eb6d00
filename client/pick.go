package client

import (
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// To work out states or find keys, the client needs many old entries, but keeps no receipts for them. So it picks them in one
// call, with their proofs. journal/decisions/the-lookout.md says what that gains.

// pickRest is how long the client goes by receipts alone after a pick has failed, as at nodes of 0.5.0, or for a member that has left.
const pickRest = 10 * time.Second

// pick returns the proved entries at some committed positions, but for those that it cannot get so cheaply.
func (c *Client) pick(ctx context.Context, positions []uint64) map[uint64][]byte {
	picked := make(map[uint64][]byte, len(positions))
	slices.Sort(positions) // Neighbours share a node's reads, and the client's hashing.
	for rest := slices.Compact(positions); len(rest) > 0 && c.elapsed() >= time.Duration(c.noPicksUntil.Load()); {
		some := rest[:min(len(rest), protocol.MaxPicks)]
		proved, err := inOneEra(c, func(order *receipt.Trust) ([]protocol.Picked, error) { return c.pickUnder(ctx, order, some) })
		if err != nil {
			if ctx.Err() == nil {
				c.noPicksUntil.Store(int64(c.elapsed() + pickRest))
			}
			break
		}
		reached := len(some)
		for i, p := range proved {
			if len(p.Entry) > 0 {
				picked[some[i]], reached = p.Entry, i+1
			}
		}
		rest = rest[reached:] // The node may have run out of room or time.
	}
	return picked
}

func (c *Client) pickUnder(ctx context.Context, order *receipt.Trust, positions []uint64) ([]protocol.Picked, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout/4) // Receipts can do all that a pick does.
	defer cancel()
	proved, failure := c.reader.Pick(ctx, c.errand.question(c.options.Node, order), positions)
	return proved, c.errand.failure(failure)
}
