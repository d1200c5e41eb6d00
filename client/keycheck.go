package client

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// Only the first entry of a request holds the number of the key that signed it. For the others, that number is the
// one part of a proved entry that rests on a node's word.

// secondPatience is how long a call waits for a second node if it can go on without: a feed for a key, since its entries
// are proved, and Consistency for a proof, which its caller checks.
const secondPatience = time.Second

// receiptMatter is the proof of one entry, and the key that signed it.
type receiptMatter struct {
	verifier *verifier.Verifier
	position uint64
}

func (m receiptMatter) read(body []byte) (*protocol.Inclusion, error) {
	reply, err := protocol.ParseJSON[protocol.Inclusion](body)
	if err != nil {
		return nil, err
	}
	if reply.Position != m.position {
		return nil, fmt.Errorf("it is for position %d, not %d", reply.Position, m.position)
	}
	return reply, m.verifier.CheckInclusion(reply)
}

func (receiptMatter) agree(_ context.Context, a, b word[*protocol.Inclusion]) (*protocol.Inclusion, error) {
	key, same := sharedKey(a.answer.Key, b.answer.Key)
	if !same {
		return nil, errDiffer
	}
	both := *a.answer
	both.Key = key
	return &both, nil
}

// sharedKey returns what two nodes' words on a key come to. A node that lacks the start of the request contradicts no other.
func sharedKey(a, b uint32) (key uint32, same bool) {
	if a == UnknownKey || b == UnknownKey {
		return UnknownKey, true
	}
	return a, a == b
}

// holdsNoKey tells whether an entry is a write that shares the signature of an earlier one.
func holdsNoKey(e []byte) bool {
	return entry.KindOf(e) == entry.KindWrite && entry.UnitLength(e) == 0
}

// proveKeys gives the entries of an unfiltered page the keys that the page itself proves. If the page begins in the
// middle of a request, a second node confirms the key of that request.
func (m *pageMatter) proveKeys(ctx context.Context, page word[*Span]) {
	var key uint32
	for i := range page.answer.Entries {
		switch e := &page.answer.Entries[i]; {
		case !holdsNoKey(e.Bytes):
			header, _, _ := entry.ParseHeader(e.Bytes) // what is no write has no key
			key = header.Seal.Key
		case i == 0:
			key = m.confirmKey(ctx, page.from, e)
		}
		page.answer.Entries[i].Key = key
	}
}

func (m *pageMatter) confirmKey(ctx context.Context, from *network.Link, e *Entry) uint32 {
	if !m.client.network.MayConfirm(from.Node) {
		return UnknownKey
	}
	ctx, cancel := context.WithTimeout(ctx, secondPatience)
	defer cancel()
	q := network.Question{Kind: protocol.KindReceipt, Body: protocol.JSON(protocol.Receipt{Position: e.Position, MinSize: e.Position + 1, Key: true})}
	both, err := agreed(ctx, m.client, q, receiptMatter{m.client.verifier, e.Position}, word[*protocol.Inclusion]{from, &protocol.Inclusion{Key: e.Key}})
	if err != nil {
		return UnknownKey
	}
	return both.Key
}
