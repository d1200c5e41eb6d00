package checked

import (
	"context"
	"slices"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
)

// Consistency returns a node's proof between two sizes, and its newest certificate. Only the certificate is verified, and enters the session.
func (r *Reader) Consistency(ctx context.Context, q network.Question, call protocol.Consistency) (*protocol.ConsistencyReply, *network.Failure) {
	q.Kind, q.Body, q.Fresh = protocol.KindConsistency, protocol.JSON(call), true
	m := proofMatter{r, call.MinSize}
	first, failure := hear(ctx, r.Network, q, m)
	if failure != nil {
		return nil, failure
	}
	// A false proof fools nobody, but a node that always gave one would keep its caller from ever getting a true one.
	if q.Node == "" && call.NewSize != 0 && r.Network.MayConfirm(first.From.Node) {
		ctx, cancel := context.WithTimeout(ctx, SecondPatience)
		defer cancel()
		if both, failure := Agreed(ctx, r.Network, q, m, first); failure == nil {
			return both, nil
		}
	}
	return first.Answer, nil
}

// proofMatter is a consistency proof. Between two given sizes there is only one.
type proofMatter struct {
	reader  *Reader
	minSize uint64
}

func (m proofMatter) Read(body []byte) (*protocol.ConsistencyReply, error) {
	reply, err := m.reader.Verifier.CheckConsistency(body)
	if err != nil {
		return nil, err
	}
	return reply, m.reader.Session.Advance(m.minSize, reply.Certificate.Size)
}

func (proofMatter) Agree(_ context.Context, a, b Word[*protocol.ConsistencyReply]) (*protocol.ConsistencyReply, error) {
	if !slices.Equal(a.Answer.Proof, b.Answer.Proof) {
		return nil, ErrDiffer
	}
	return a.Answer, nil
}
