package client

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/tidewater/internal/protocol"
)

// askSecondNode has a node of another member judge a flight of refused writes. It returns what has been agreed, or nil, and
// whether it has sent the writes again.
//
// A neighbour commits at about the same time as the refuser, so its opinion comes at once unless it is catching up. Any other
// opinion takes a round trip, and may not end the writes. So they are sent again meanwhile, and the first agreement counts.
func (f *flight) askSecondNode() (shared *protocol.WriteReply, sentAgain bool) {
	c, seats := f.writer.client, newSeats()
	seats[0].hold(f.link.node)
	l := c.network.choose(&question{seat: seats[1]}, nil)
	if l == nil || f.Writes[0].Call.Owner.(*submission).signed != nil { // such a request may name any key
		return f.askAgain(c.life), true
	}
	call := f.review()
	if !l.node.distant.Load() {
		brief, cancel := context.WithTimeout(c.life, stallGrace)
		defer cancel()
		if shared = f.askOpinion(brief, l, call); shared != nil {
			return shared, false
		}
		leader := c.network.leader.Load()
		if l = nil; brief.Err() != nil && leader != nil && seats[1].admits(leader) {
			l = leader.pick()
		}
	}
	if l == nil {
		return f.askAgain(c.life), true
	}
	ctx, cancel := context.WithCancel(c.life)
	opinion := make(chan *protocol.WriteReply, 1)
	go func() {
		agreed := f.askOpinion(ctx, l, call)
		if opinion <- agreed; agreed != nil {
			cancel()
		}
	}()
	shared = f.askAgain(ctx)
	cancel()
	return cmp.Or(<-opinion, shared), true
}

func (f *flight) review() *protocol.Review {
	f.draft()
	call := &protocol.Review{MinSize: f.writer.client.session.MinSize(), Request: f.request.Append(nil)}
	for _, d := range f.refusals {
		call.MinSize = max(call.MinSize, d.position+1)
	}
	return call
}

// askOpinion has a node judge the writes by its own committed state. It returns what has been agreed if that ends them all, and otherwise nil.
func (f *flight) askOpinion(ctx context.Context, l *link, call *protocol.Review) (shared *protocol.WriteReply) {
	c, m := f.writer.client, refusalsMatter{f.writer.client, f.Writes}
	_, body, err := c.attempt(ctx, &question{kind: protocol.KindReview, body: call, node: l.node.name}, l, nil)
	if err != nil {
		return nil
	}
	opinion, err := m.read(body)
	if err == nil {
		shared, err = m.agree(ctx, f.refuserSays(), word[*protocol.WriteReply]{l, opinion})
	}
	if err != nil || slices.ContainsFunc(shared.Results, func(r protocol.Result) bool { return r.Outcome != protocol.Refused && r.Rival == nil }) {
		return nil
	}
	return shared
}
