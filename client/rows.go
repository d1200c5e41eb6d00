package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// rowsReply is the reply to a Get, a Scan or a List.
type rowsReply struct {
	protocol.ListReply
	values [][]byte // of a Get
	body   []byte
}

// rowsMatter is a Get, a Scan or a List. Two nodes agree if they give the same bytes at the same size, so the position
// and the time of the answer are vouched for too.
type rowsMatter struct {
	kind    protocol.Kind
	call    protocol.Body
	minSize uint64
	keys    int // of a Get
}

// readRows answers the call for rows that matter makes, and moves the session to the answer.
func (c *Client) readRows(ctx context.Context, read Read, q network.Question, matter func(protocol.Freshness) *rowsMatter) (rowsReply, error) {
	reply, err := inOneEra(c, func(order *receipt.Trust) (rowsReply, error) {
		fresh, err := c.freshness(ctx, read)
		if err != nil {
			return rowsReply{}, err
		}
		q.Order = order
		return c.askForRows(ctx, read, q, matter(fresh))
	})
	if err != nil {
		return rowsReply{}, err
	}
	if err := c.show(ctx, reply.Size); err != nil {
		return rowsReply{}, err
	}
	if !read.Stale {
		c.session.Regained(reply.Size)
	}
	return reply, nil
}

// rowsQuestion returns whom to ask for rows, and until when.
func (c *Client) rowsQuestion(ctx context.Context, read Read) network.Question {
	q := network.Question{Node: c.errand.nodeFor(cmp.Or(read.Node, c.options.Node)), Fresh: !read.Stale}
	q.Begin(ctx, &c.network)
	return q
}

func (c *Client) askForRows(ctx context.Context, read Read, q network.Question, m *rowsMatter) (reply rowsReply, err error) {
	q.Kind, q.Body = m.kind, m.call
	switch {
	case read.Stale && !read.checked:
		err = c.ask(ctx, q, func(from *network.Link, body []byte) (err error) {
			if reply, err = m.read(body); err != nil {
				return err
			}
			return c.proveSize(ctx, from, reply.Size)
		})
	case c.network.GoesToTrusted(&q):
		first, failure := hear(ctx, c, q, m)
		if err = c.errand.failure(failure); err == nil {
			reply, err = agreed(ctx, c, q, m, first)
		}
	default:
		reply, err = agreed[rowsReply](ctx, c, q, m)
	}
	return reply, err
}

func (m *rowsMatter) read(body []byte) (reply rowsReply, err error) {
	switch reply.body = body; m.kind {
	case protocol.KindScan:
		reply.ScanReply, err = protocol.ParseScanReply(body)
	case protocol.KindList:
		reply.ListReply, err = protocol.ParseListReply(body)
	default:
		var got protocol.GetReply
		if got, err = protocol.ParseGetReply(body); err == nil && len(got.Values) != m.keys {
			err = fmt.Errorf("it has %d values for %d keys", len(got.Values), m.keys)
		}
		reply.Size, reply.Time, reply.values = got.Size, got.Time, got.Values
	}
	if err == nil && reply.Size < m.minSize {
		err = session.Behind(m.minSize, reply.Size)
	}
	return reply, err
}

// agree has the node with the smaller size answer again at exactly the larger. The other way round, a liar could
// pass off an old state.
func (m *rowsMatter) agree(ctx context.Context, behind, ahead word[rowsReply]) (rowsReply, error) {
	if behind.answer.Size > ahead.answer.Size {
		behind, ahead = ahead, behind
	}
	body := behind.answer.body
	if size := ahead.answer.Size; behind.answer.Size < size {
		var err error
		at := &protocol.At{Size: size, Kind: m.kind, Call: m.call.Append(nil)}
		if body, err = behind.from.Ask(ctx, protocol.KindAt, at); err != nil {
			return rowsReply{}, fmt.Errorf("node %s cannot answer as of position %d: %w", behind.from.Node.Name, size-1, err)
		}
	}
	if !bytes.Equal(body, ahead.answer.body) {
		return rowsReply{}, errDiffer
	}
	return ahead.answer, nil
}
