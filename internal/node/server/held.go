package server

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/protocol"
)

// reviewWait is the longest that a request's other results are held for its reviews. A request has one reply, and a
// review that misses it costs the client another round trip, so the reply gives them this long.
const reviewWait = 200 * time.Millisecond

// unreviewed is the result of a write whose review has not ended in time. The client sends it again, apart from new writes.
var unreviewed = protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleRepeatWaits, Reason: errBusy.Reason}

// heldReply is the reply to a request in which a write is refused, or has met an earlier entry. It is true as it
// stands, so it may leave at any time. Each review improves one result.
type heldReply struct {
	protocol.WriteReply
	failure   *protocol.Failure          // is sent instead, if set
	misSigned bool                       // says the leader
	index     int                        // of the request in its batch
	place     int                        // of its first write in the batch
	claims    [depths][]intake.Exception // nil for a depth whose review has ended
	room      int                        // for the headers of earlier entries
	news      bool                       // it has results that should wait no longer than reviewWait
	sent      bool
}

// heldReplies is those of one batch. Nothing waits for the disk under its lock.
type heldReplies struct {
	*batch
	certificate *entry.Certificate
	replies     []*heldReply

	mu      sync.Mutex // guards the replies' contents too
	timer   *time.Timer
	overdue bool // reviewWait has passed
	reviews int  // that have yet to end
}

// hold keeps the reply that has just been built, until its claims are reviewed.
func (a *answerer) hold(index, place int, claims []intake.Exception) *heldReply {
	r := &heldReply{WriteReply: a.reply, index: index, place: place, room: protocol.MaxPageSize, news: len(claims) < len(a.reply.Results)}
	r.Results, r.Proof = slices.Clone(r.Results), slices.Clone(r.Proof)
	if r.misSigned = claims[0].Why == intake.Invalid; r.misSigned {
		r.failure = protocol.Failf(protocol.CodeUnknown, "the leader has refused this, and node %s is too busy to check that", a.Name)
		claims = claims[:1]
	}
	for _, e := range claims {
		d := recent
		if e.Why == intake.Earlier {
			d = a.depthOf(e.Position)
		}
		r.claims[d] = append(r.claims[d], e)
	}
	return r
}

// begin starts the replies' wait, and returns the reviews that they wait for. Each must be ended.
func (h *heldReplies) begin() (reviews []*review) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for d := range depths {
		if slices.ContainsFunc(h.replies, func(r *heldReply) bool { return r.claims[d] != nil }) {
			reviews = append(reviews, &review{heldReplies: h, depth: d, until: time.Now().Add(turnWait)})
		}
	}
	h.TakesLater = h.session.hello.Load() != nil
	h.reviews, h.timer = len(reviews), time.AfterFunc(reviewWait, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.overdue = true
		for _, r := range h.replies {
			if r.news {
				h.send(r)
			}
		}
	})
	return reviews
}

// send does nothing for a reply that has left. It needs h.mu.
func (h *heldReplies) send(r *heldReply) {
	switch call := h.calls[r.index].number; {
	case r.sent:
	case r.failure != nil:
		h.session.fail(call, r.failure)
	default:
		h.session.sendReceipts(call, &r.WriteReply, h.certificate)
	}
	r.sent = true
}

// awaited tells whether a reply can still take results.
func (h *heldReplies) awaited(r *heldReply) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !r.sent
}

// improve gives one write of a reply the result of its review.
func (h *heldReplies) improve(r *heldReply, write int, result protocol.Result) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.room < 0 {
		result = protocol.Result{Outcome: protocol.Unknown, Rule: "reply-full", Reason: "the reply has no room for this result"}
	}
	r.Results[write], r.room = result, r.room-len(result.Header)
}

// conclude says that a review has done what it could for a reply. failure is nil, unless that is what it has found.
func (v *review) conclude(r *heldReply, failure *protocol.Failure) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r.claims[v.depth], r.news = nil, true; failure != nil {
		r.failure = failure
	}
	if v.overdue || r.complete() {
		v.send(r)
	}
}

func (r *heldReply) complete() bool { return r.claims[recent] == nil && r.claims[archived] == nil }

// end lets go of the replies that a review has not concluded, and tells whether it was its batch's last.
func (v *review) end() (last bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, r := range v.replies {
		if r.claims[v.depth] = nil; !r.complete() {
			continue
		}
		if !r.news && !v.MayBeSaved { // so no copy of it has made an entry
			r.failure = errBusy
		}
		v.send(r)
	}
	if v.reviews--; v.reviews == 0 {
		v.timer.Stop()
	}
	return v.reviews == 0
}
