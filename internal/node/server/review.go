package server

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/protocol"
)

// needsReview tells whether a batch's answer reads rows or old entries. Those may wait for the disk, which must not hold up other replies.
func (b *batch) needsReview() bool {
	return slices.ContainsFunc(b.Verdict.Exceptions, func(e intake.Exception) bool { return e.Final() })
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
	b.TakesLater = b.session.hello.Load() != nil
	e := b.Review(a.own, request, index, claim)
	if e.Why == intake.Disputed {
		a.Metrics.disputed.Inc()
	}
	return e
}

// endReview must follow each batch.
func (a *answerer) endReview() {
	if a.own != nil {
		a.view.Release()
		a.own = nil
	}
}

// reviewSignature answers a request that the leader calls wrongly signed.
func (a *answerer) reviewSignature(b *batch, index int, claim intake.Exception) *protocol.Failure {
	var request entry.Request
	_ = request.Parse(b.Requests[index]) // it has parsed before
	if e := a.review(b, &request, 0, claim); e.Why == intake.Invalid {
		return protocol.Failf(protocol.CodeInvalid, "%s", e.Reason)
	}
	return protocol.Failf(protocol.CodeUnknown, "%s", a.disputes())
}

func (a *answerer) disputes() string {
	return fmt.Sprintf("the leader has refused this, and node %s finds no ground for that in its own state", a.Name)
}

// judgeFinal answers a write that the leader has ended for good, unless its line has had its share.
func (a *answerer) judgeFinal(b *batch, request *entry.Request, index int, claim intake.Exception) protocol.Result {
	if time.Now().Before(b.readUntil) && a.hasEarlier(b, claim) {
		if turn, err := a.lanes.repeats.take(b.session.ctx, b.Line, b.readUntil); err == nil {
			defer turn.end()
			return a.checkFinal(b, request, index, claim)
		}
	}
	return protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleRepeatWaits, Reason: errBusy.Reason}
}

// bucketWait is how long a batch waits for earlier entries that are in a bucket. Its other writes wait as long.
const bucketWait = 200 * time.Millisecond

// hasEarlier tells whether the entry that a write has met is at hand. If it comes too late, it serves the write's next copy.
func (a *answerer) hasEarlier(b *batch, claim intake.Exception) bool {
	return claim.Why != intake.Earlier || a.Pipeline.Ledger.Prefetch(claim.Position, time.Until(b.readUntil)-turnWait+bucketWait)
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
