package client

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// askSecondNode has a node of another member judge a flight of refused writes. It returns what has been agreed, or nil, and
// whether it has sent the writes again.
//
// A neighbour commits at about the same time as the refuser, so its opinion comes at once unless it is catching up. Any other
// opinion takes a round trip, and may not end the writes. So they are sent again meanwhile, and the first agreement counts.
// One more node is then asked too, since the nearest may be the very one that has failed.
func (f *flight) askSecondNode() (shared *protocol.WriteReply, sentAgain bool) {
	c, seats := f.writer.client, network.NewSeats()
	seats[0].Hold(f.link.Node)
	nearest := c.network.Nearest(seats[1])
	if nearest == nil || f.Writes[0].Call.Owner.(*submission).signed != nil { // such a request may name any key
		return f.askAgain(c.life), true
	}
	call, asked := f.review(), []*network.Link{nearest}
	if !nearest.Node.Distant() {
		brief, cancel := context.WithTimeout(c.life, network.StallGrace)
		defer cancel()
		if shared = f.askOpinion(brief, nearest, call); shared != nil {
			return shared, false
		} else if asked = nil; brief.Err() == nil {
			return f.askAgain(c.life), true
		}
	}
	if l := c.network.WitnessBeside(nearest.Node, seats[1]); l != nil {
		asked = append(asked, l)
	}
	ctx, cancel := context.WithCancel(c.life)
	opinions := make(chan *protocol.WriteReply, len(asked))
	for _, l := range asked {
		go func() {
			agreed := f.askOpinion(ctx, l, call)
			if opinions <- agreed; agreed != nil {
				cancel()
			}
		}()
	}
	shared = f.askAgain(ctx)
	cancel()
	for range asked {
		shared = cmp.Or(<-opinions, shared)
	}
	return shared, true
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
func (f *flight) askOpinion(ctx context.Context, l *network.Link, call *protocol.Review) *protocol.WriteReply {
	second, err := f.opinionOf(ctx, l, call)
	if err != nil {
		return nil
	}
	if shared := f.endedBy(ctx, f.refuserSays(), second); shared != nil || !slices.ContainsFunc(second.Answer.Results, isConflict) {
		return shared
	}
	// Another write has used the version since the first node judged. That node will now find a conflict too, and it is the nearest.
	first, err := f.opinionOf(ctx, f.link, &protocol.Review{MinSize: max(call.MinSize, second.Answer.Size), Request: call.Request})
	if err != nil {
		return nil
	}
	return f.endedBy(ctx, first, second)
}

func isConflict(r protocol.Result) bool {
	return r.Outcome == protocol.Refused && r.Rule == trade.RuleConflict
}

func (f *flight) opinionOf(ctx context.Context, l *network.Link, call *protocol.Review) (w checked.Word[*protocol.WriteReply], err error) {
	c := f.writer.client
	body, err := l.AskOnce(ctx, protocol.KindReview, call)
	if w.From = l; err == nil {
		w.Answer, err = refusalsMatter{c, f.Writes}.Read(body)
	}
	return w, err
}

// endedBy returns what two nodes agree on if that ends all the writes, and otherwise nil.
func (f *flight) endedBy(ctx context.Context, a, b checked.Word[*protocol.WriteReply]) *protocol.WriteReply {
	shared, err := refusalsMatter{f.writer.client, f.Writes}.Agree(ctx, a, b)
	if err != nil || slices.ContainsFunc(shared.Results, func(r protocol.Result) bool { return r.Outcome != protocol.Refused && r.Rival == nil }) {
		return nil
	}
	return shared
}
