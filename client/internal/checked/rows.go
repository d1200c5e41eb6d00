package checked

import (
	"bytes"
	"context"
	"fmt"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/internal/protocol"
)

// RowsReply is the reply to a Get, a Scan or a List.
type RowsReply struct {
	protocol.ListReply
	Values [][]byte // of a Get
	body   []byte
}

// Rows is a Get, a Scan or a List. Two nodes agree if they give the same bytes at the same size, so the position
// and the time of the answer are vouched for too.
type Rows struct {
	Kind    protocol.Kind
	Call    protocol.Body
	MinSize uint64
	Keys    int // of a Get
}

// Rows answers a call for rows. If anyNode is set, one node's word will do, and only the size that it claims is checked.
func (r *Reader) Rows(ctx context.Context, q network.Question, m *Rows, anyNode bool) (reply RowsReply, failure *network.Failure) {
	q.Kind, q.Body = m.Kind, m.Call
	switch {
	case anyNode:
		failure = r.Network.Ask(ctx, q, func(from *network.Link, body []byte) (err error) {
			if reply, err = m.Read(body); err != nil {
				return err
			}
			return r.proveSize(ctx, from, reply.Size)
		})
		return reply, failure
	case r.Network.GoesToTrusted(&q):
		first, failure := hear(ctx, r.Network, q, m)
		if failure != nil {
			return reply, failure
		}
		return Agreed(ctx, r.Network, q, m, first)
	}
	return Agreed[RowsReply](ctx, r.Network, q, m)
}

// Read parses a reply, and requires that it is not behind MinSize.
func (m *Rows) Read(body []byte) (reply RowsReply, err error) {
	switch reply.body = body; m.Kind {
	case protocol.KindScan:
		reply.ScanReply, err = protocol.ParseScanReply(body)
	case protocol.KindList:
		reply.ListReply, err = protocol.ParseListReply(body)
	default:
		var got protocol.GetReply
		if got, err = protocol.ParseGetReply(body); err == nil && len(got.Values) != m.Keys {
			err = fmt.Errorf("it has %d values for %d keys", len(got.Values), m.Keys)
		}
		reply.Size, reply.Time, reply.Values = got.Size, got.Time, got.Values
	}
	if err == nil && reply.Size < m.MinSize {
		err = session.Behind(m.MinSize, reply.Size)
	}
	return reply, err
}

// Agree has the node with the smaller size answer again at exactly the larger. The other way round, a liar could
// pass off an old state.
func (m *Rows) Agree(ctx context.Context, behind, ahead Word[RowsReply]) (RowsReply, error) {
	if behind.Answer.Size > ahead.Answer.Size {
		behind, ahead = ahead, behind
	}
	body := behind.Answer.body
	if size := ahead.Answer.Size; behind.Answer.Size < size {
		var err error
		at := &protocol.At{Size: size, Kind: m.Kind, Call: m.Call.Append(nil)}
		if body, err = behind.From.Ask(ctx, protocol.KindAt, at); err != nil {
			return RowsReply{}, fmt.Errorf("node %s cannot answer as of position %d: %w", behind.From.Node.Name, size-1, err)
		}
	}
	if !bytes.Equal(body, ahead.Answer.body) {
		return RowsReply{}, ErrDiffer
	}
	return ahead.Answer, nil
}
