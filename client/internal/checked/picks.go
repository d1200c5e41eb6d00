package checked

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// Pick returns the proved entries at some positions. One that the node has not given is empty.
func (r *Reader) Pick(ctx context.Context, q network.Question, positions []uint64) (proved []protocol.Picked, failure *network.Failure) {
	q.Kind, q.Body = protocol.KindPick, &protocol.Pick{Positions: positions}
	failure = r.Network.Ask(ctx, q, func(_ *network.Link, body []byte) (err error) {
		proved, err = r.checkPicked(positions, body)
		return err
	})
	return proved, failure
}

func (r *Reader) checkPicked(positions []uint64, body []byte) ([]protocol.Picked, error) {
	reply, err := protocol.ParsePickReply(body)
	if err != nil {
		return nil, err
	} else if len(reply.Picked) != len(positions) {
		return nil, fmt.Errorf("it has %d entries for %d positions", len(reply.Picked), len(positions))
	} else if err := r.Verifier.Check(r.Verifier.Intern(reply.Certificate)); err != nil {
		return nil, err
	}
	var checker merkle.Checker
	for i, p := range reply.Picked {
		if len(p.Entry) == 0 {
			continue
		} else if err := checker.Inclusion(merkle.LeafHash(p.Entry), positions[i], reply.Certificate.Size, p.Path, reply.Certificate.Root); err != nil {
			return nil, err
		}
	}
	return reply.Picked, nil
}
