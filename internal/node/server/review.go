package server

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/protocol"
)

// carryOut reviews claims for as long as their replies wait for that.
func (a *answerer) carryOut(v *review) {
	if _, err := a.open(v.batch); err != nil {
		return // it has opened before
	}
	defer a.releaseView()
	for _, r := range v.replies {
		claims := r.claims[v.depth] // only this review changes those
		if claims == nil {
			continue
		}
		var request entry.Request
		_ = request.Parse(v.Requests[r.index]) // it has parsed before
		if r.misSigned {
			v.conclude(r, a.reviewSignature(v.batch, &request, claims[0]))
			continue
		}
		for _, claim := range claims {
			if write := claim.Write - r.place; v.awaited(r) {
				v.improve(r, write, a.judgeFinal(v, &request, write, claim))
			}
		}
		v.conclude(r, nil)
	}
}

// review is intake's, against the state with which the batch was finished. That is the closest to what the leader judged.
func (a *answerer) review(b *batch, request *entry.Request, index int, claim intake.Exception) intake.Exception {
	if a.own == nil {
		var recent bool
		if a.view, recent = a.Pipeline.State.ViewAt(b.committed.Size); !recent {
			a.view = a.Pipeline.State.View()
		}
		a.own = a.view.DryRun()
	}
	e := b.Review(a.own, request, index, claim)
	if e.Why == intake.Disputed {
		a.Metrics.disputed.Inc()
	}
	return e
}

func (a *answerer) releaseView() {
	if a.own != nil {
		a.view.Release()
		a.own = nil
	}
}

// reviewSignature answers a request that the leader calls wrongly signed.
func (a *answerer) reviewSignature(b *batch, request *entry.Request, claim intake.Exception) *protocol.Failure {
	if e := a.review(b, request, 0, claim); e.Why == intake.Invalid {
		return protocol.Failf(protocol.CodeInvalid, "%s", e.Reason)
	}
	return protocol.Failf(protocol.CodeUnknown, "%s", a.disputes())
}

func (a *answerer) disputes() string {
	return fmt.Sprintf("the leader has refused this, and node %s finds no ground for that in its own state", a.Name)
}

// judgeFinal answers a write that the leader has ended for good, unless its line has had its share.
func (a *answerer) judgeFinal(v *review, request *entry.Request, index int, claim intake.Exception) protocol.Result {
	if time.Now().Before(v.until) && a.hasEarlier(v, claim) {
		if turn, err := a.lanes.reviews[v.depth].take(v.session.ctx, v.Line, v.until); err == nil {
			defer turn.end()
			return a.checkFinal(v.batch, request, index, claim)
		}
	}
	return unreviewed
}

// bucketWait is how long a review waits for earlier entries that are in a bucket.
const bucketWait = 200 * time.Millisecond

// hasEarlier tells whether the entry that a write has met is at hand. If it comes too late, it serves the write's next copy.
func (a *answerer) hasEarlier(v *review, claim intake.Exception) bool {
	return claim.Why != intake.Earlier || a.Pipeline.Ledger.Prefetch(claim.Position, time.Until(v.until)-turnWait+bucketWait)
}

func (a *answerer) checkFinal(b *batch, request *entry.Request, index int, claim intake.Exception) (result protocol.Result) {
	if claim.Why == intake.Earlier { // A duplicate proves itself, so it need not wait for a node that trails.
		if result = a.compareEarlier(b.session, request.Member, request.Bodies[index], claim.Position); result.Outcome != protocol.Refused {
			return result
		}
	}
	switch e := a.review(b, request, index, claim); {
	case e.Why == intake.Disputed:
		return protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleDisputed, Reason: a.disputes()}
	case e.Why == intake.Unreached && b.ShowsRival(a.ledger, request, index, claim):
		return result
	case e.Why != intake.Earlier:
		return denial(&e, b.MayBeSaved)
	case e.Position >= a.prover.Size: // it is too new to be proved in this reply
		return denial(&intake.Exception{Why: intake.Unreached}, b.MayBeSaved)
	default:
		if claim.Why != intake.Earlier || claim.Position != e.Position {
			result = a.compareEarlier(b.session, request.Member, request.Bodies[index], e.Position)
		}
		if claim.Why != intake.Earlier && b.TakesLater && result.Outcome == protocol.Refused {
			result.Position = a.own.Size() - 1
		} else if claim.Why != intake.Earlier && result.Outcome == protocol.NotNow { // that has no position of its own
			return denial(&intake.Exception{Why: intake.Unreached}, b.MayBeSaved)
		}
		if result.Outcome == protocol.Refused && e.Reason != "" {
			result.Reason += "; " + e.Reason
		}
		return result
	}
}
