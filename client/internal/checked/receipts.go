package checked

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// Only the first entry of a request holds the number of the key that signed it. For the others, that number is the
// one part of a proved entry that rests on a node's word.

// Receipt returns the proof of one entry. The key that signed a write is one node's word, unless checkKey is set.
func (r *Reader) Receipt(ctx context.Context, q network.Question, call protocol.Receipt, checkKey bool) (Word[*protocol.Inclusion], *network.Failure) {
	q.Kind, q.Body = protocol.KindReceipt, protocol.JSON(call)
	m := receiptMatter{r.Verifier, call.Position}
	first, failure := hear(ctx, r.Network, q, m)
	if failure == nil && checkKey && holdsNoKey(first.Answer.Entry) {
		first.Answer, failure = Agreed(ctx, r.Network, q, m, first)
	}
	return first, failure
}

// receiptMatter is the proof of one entry, and the key that signed it.
type receiptMatter struct {
	verifier *verifier.Verifier
	position uint64
}

func (m receiptMatter) Read(body []byte) (*protocol.Inclusion, error) {
	reply, err := protocol.ParseJSON[protocol.Inclusion](body)
	if err != nil {
		return nil, err
	}
	if reply.Position != m.position {
		return nil, fmt.Errorf("it is for position %d, not %d", reply.Position, m.position)
	}
	return reply, m.verifier.CheckInclusion(reply)
}

func (receiptMatter) Agree(_ context.Context, a, b Word[*protocol.Inclusion]) (*protocol.Inclusion, error) {
	key, same := sharedKey(a.Answer.Key, b.Answer.Key)
	if !same {
		return nil, ErrDiffer
	}
	both := *a.Answer
	both.Key = key
	return &both, nil
}

// sharedKey returns what two nodes' words on a key come to. A node that lacks the start of the request contradicts no other.
func sharedKey(a, b uint32) (key uint32, same bool) {
	if a == protocol.UnknownKey || b == protocol.UnknownKey {
		return protocol.UnknownKey, true
	}
	return a, a == b
}

// holdsNoKey tells whether an entry is a write that shares the signature of an earlier one.
func holdsNoKey(e []byte) bool {
	return entry.KindOf(e) == entry.KindWrite && entry.UnitLength(e) == 0
}
