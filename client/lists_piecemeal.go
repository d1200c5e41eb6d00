package client

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// piecemealTries bounds how often a list starts again because it changed while it was read.
const piecemealTries = 20

// listPiecemeal reads a list from nodes of 0.2.0 and before, which lack the call for it. The page has the position
// of its index, and stands only if nothing that was read later has changed since.
func (c *Client) listPiecemeal(ctx context.Context, read Read, call *protocol.List) (*protocol.ListReply, error) {
	for range piecemealTries {
		if reply, exact, err := c.tryPiecemeal(ctx, read, call); exact || err != nil {
			return reply, err
		}
	}
	return nil, errorf(NotNow, RuleBusy, "the list keeps changing while it is read, and a node of an earlier release cannot give it from one state; a shorter page may help")
}

func (c *Client) tryPiecemeal(ctx context.Context, read Read, call *protocol.List) (reply *protocol.ListReply, exact bool, err error) {
	roster, err := c.Roster(ctx, read)
	if err != nil {
		return nil, false, err
	}
	read.Stale = true // the session has reached the roster
	reply, exact = &protocol.ListReply{Names: append(roster.Predecessors(call.Member), call.Member)}, true
	// The indexes count only if they are of one size. On a ledger that is in use, that takes asking for all at once.
	var scans errgroup.Group
	var mu sync.Mutex
	indexes := map[string][]Row{}
	_, _, _ = call.Keys(reply.Names, func(prefix, after []byte) ([]Row, error) {
		scans.Go(func() error {
			index, err := c.Scan(ctx, read, prefix, after, call.Limit)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			exact = exact && (reply.Size == 0 || reply.Size == index.Position+1)
			reply.Size, indexes[string(prefix)] = index.Position+1, index.Rows
			return nil
		})
		return nil, nil
	})
	if err := scans.Wait(); err != nil || !exact {
		return nil, false, err
	}
	keys, more, _ := call.Keys(reply.Names, func(prefix, _ []byte) ([]Row, error) { return indexes[string(prefix)], nil })
	reply.More = more
	for keys := range slices.Chunk(keys, largeRowsTogether/2) {
		rows, unchanged, err := c.rowsAsOf(ctx, read, reply.Size-1, keys)
		if err != nil || !unchanged {
			return nil, false, err
		}
		reply.Rows = append(reply.Rows, rows...)
	}
	if roster, err = c.Roster(ctx, read); err != nil {
		return nil, false, err
	}
	return reply, slices.Equal(append(roster.Predecessors(call.Member), call.Member), reply.Names), nil
}

// rowsAsOf reads bills, credits and drawings, and tells whether they are still as they were at a position.
func (c *Client) rowsAsOf(ctx context.Context, read Read, position uint64, keys [][]byte) (rows []Row, unchanged bool, err error) {
	var asked [][]byte // each row, and the one that has its history
	for _, key := range keys {
		if kind, id, _ := trade.SplitKey(key); kind == trade.KindDrawing {
			asked = append(asked, key, trade.CreditKey(id))
		} else {
			asked = append(asked, key, key)
		}
	}
	got, err := c.Get(ctx, read, asked...)
	if err != nil {
		return nil, false, err
	}
	for i, key := range keys {
		kind, _, _ := trade.SplitKey(asked[2*i+1])
		history, err := trade.DecodeHistory(kind, got.Values[2*i+1])
		if err != nil || history.ChangedAt > position {
			return nil, false, badRow(err)
		}
		rows = append(rows, Row{Key: key, Value: got.Values[2*i]})
	}
	return rows, true, nil
}
