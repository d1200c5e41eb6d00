package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/internal/protocol"
)

// askOpinions has a node of another member judge a flight of refused writes by its own committed state. It returns what has been
// agreed if that ends them all, and otherwise nil. The nearest such node commits at about the same time as the refuser, unless it
// is catching up. Then the leader is asked.
func (f *flight) askOpinions() *protocol.WriteReply {
	c, seats := f.writer.client, newSeats()
	seats[0].hold(f.link.node)
	nearest := c.network.choose(&question{seat: seats[1]}, nil)
	if nearest == nil || f.Writes[0].Call.Owner.(*submission).signed != nil { // such a request may name any key
		return nil
	}
	f.draft()
	call := &protocol.Review{MinSize: c.session.MinSize(), Request: f.request.Append(nil)}
	for _, d := range f.refusals {
		call.MinSize = max(call.MinSize, d.position+1)
	}
	shared, late := f.askOpinion(nearest, call)
	if leader := c.network.leader.Load(); late && leader != nil && leader != nearest.node && seats[1].admits(leader) {
		if l := leader.pick(); l != nil {
			shared, _ = f.askOpinion(l, call)
		}
	}
	return shared
}

func (f *flight) askOpinion(l *link, call *protocol.Review) (shared *protocol.WriteReply, late bool) {
	c, m := f.writer.client, refusalsMatter{f.writer.client, f.Writes}
	ctx, cancel := context.WithTimeout(c.life, stallGrace+2*l.roundTrip)
	defer cancel()
	_, body, err := c.attempt(ctx, &question{kind: protocol.KindReview, body: call, node: l.node.name}, l, nil)
	if err != nil {
		return nil, ctx.Err() != nil
	}
	opinion, err := m.read(body)
	if err == nil {
		shared, err = m.agree(ctx, f.refuserSays(), word[*protocol.WriteReply]{l, opinion})
	}
	if err != nil || slices.ContainsFunc(shared.Results, func(r protocol.Result) bool { return r.Outcome != protocol.Refused && r.Rival == nil }) {
		return nil, false
	}
	return shared, false
}
