package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
)

// confirmWait is how long the second node may take to commit the start of a page that the first has given.
const confirmWait = 250 * time.Millisecond

// pageMatter is a page of entries. A page of a member's feed has no proof, and no proof could show that it leaves nothing out.
// Nodes end their pages at different places, so two agree on the stretch that both have covered.
type pageMatter struct {
	client  *Client
	call    protocol.Events
	noKeys  bool
	minSize uint64
	// known says that a node has given a page already, so that an empty one is no answer.
	known bool
}

func (m *pageMatter) question(node string) network.Question {
	if m.noKeys {
		return network.Question{Kind: protocol.KindEntries, Body: &m.call.Entries, Node: node}
	}
	return network.Question{Kind: protocol.KindEvents, Body: &m.call, Node: node}
}

// confirm returns as much of one node's page as another member's node agrees with.
func (m pageMatter) confirm(ctx context.Context, node string, first word[*Span]) (*Span, error) {
	m.known, m.call.Wait = true, confirmWait
	return agreed(ctx, m.client, m.question(node), &m, first)
}

func (m *pageMatter) read(body []byte) (*Span, error) {
	parse, call := protocol.ParseEventsReply, &m.call.Entries
	if m.noKeys {
		parse = parseWithNoKeys
	}
	reply, err := parse(body)
	if err != nil {
		return nil, err
	}
	if reply.Next == call.From && (call.From < m.minSize || m.known) {
		return nil, protocol.Failf(protocol.CodeUnavailable, "it has not reached position %d, which this session has seen", call.From)
	}
	// A node whose roster lacks a succession would pass over the leaver's events, and the reader's cursor with it.
	if call.Member != "" && reply.Next > call.From && reply.Certificate.Size < m.minSize {
		return nil, protocol.Failf(protocol.CodeUnavailable, "it has %d entries, and this session has seen %d", reply.Certificate.Size, m.minSize)
	}
	entries, err := m.client.checkSpan(call, &reply)
	return &Span{Entries: entries, Next: reply.Next, Certificate: reply.Certificate}, err
}

func (m *pageMatter) agree(_ context.Context, short, long word[*Span]) (*Span, error) {
	if short.answer.Next > long.answer.Next {
		short, long = long, short
	}
	span, others := *short.answer, long.answer.Entries
	if beyond := slices.IndexFunc(others, func(e Entry) bool { return e.Position >= span.Next }); beyond >= 0 {
		others = others[:beyond]
	}
	if len(span.Entries) != len(others) {
		return nil, errDiffer
	}
	span.Entries = slices.Clone(span.Entries)
	for i, other := range others {
		e := &span.Entries[i]
		key, same := sharedKey(e.Key, other.Key)
		if !same || e.Position != other.Position || !bytes.Equal(e.Bytes, other.Bytes) {
			return nil, errDiffer
		}
		e.Key = key
	}
	// A node that ends its pages early could hold the feed to a crawl.
	if from := m.call.From; span.Next-from < (min(long.answer.Next, span.Certificate.Size)-from)/2 {
		short.from.Node.Shun()
	}
	if long.answer.Certificate.Size > span.Certificate.Size {
		span.Certificate = long.answer.Certificate
	}
	return &span, nil
}
