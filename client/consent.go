package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// RuleTermsChanged is the rule of a wrong call: it consents to terms that have replaced others, and does not say which it has seen.
const RuleTermsChanged = "terms-changed"

// consentsTo has, for each event that binds its member to another's terms, the events that state such terms.
var consentsTo = map[entry.Op][]entry.Op{
	trade.OpTake:            {trade.OpOffer},
	trade.OpAcceptAmendment: {trade.OpAmend, trade.OpCancel},
	trade.OpConfirm:         {trade.OpAmend},
}

// maxUnseenChanges is how far back checkConsent reads.
const maxUnseenChanges = 16

// checkConsent lets a consent without a version go only if it can mean just one thing: others have stated terms only once since
// the member's own last change of the document. Otherwise its caller may have read the earlier terms. An advice or a confirmation
// does not count as such a change, since it leaves a pending amendment unanswered.
func (s actionSaver) checkConsent(ctx context.Context, a *Action, e *trade.Event, h *trade.History) error {
	if a.HasVersion || consentsTo[e.Op] == nil {
		return nil
	}
	if version, err := s.agreeOn(ctx, a, h.Version); err != nil || version != h.Version {
		return err // A repeat for an earlier version gets that version's outcome.
	}
	kind := trade.KindOf(e.Op)
	marks, err := s.timeline.changes(ctx, trade.Key(kind, e.Document), h)
	if err != nil {
		return unread(a, err)
	}
	marks = marks[min(1, len(marks)):] // The first is the issue, whose terms only a confirmation can mean.
	stated := 0
	if e.Op == trade.OpConfirm {
		stated++
	}
	for i, mark := range slices.Backward(marks) {
		past, err := s.timeline.eventAt(ctx, kind, e.Document, mark, false)
		if err != nil && !isLost(err) {
			return unread(a, err)
		} else if err == nil && past.Member == s.profile.Name && past.Details.Op != trade.OpAdvise && past.Details.Op != trade.OpConfirm {
			return nil
		}
		if slices.Contains(consentsTo[e.Op], past.Details.Op) && (e.Op != trade.OpTake || past.Details.Offer.To.Member == s.actor(e)) {
			stated++
		}
		if stated > 1 || err != nil || len(marks)-i > maxUnseenChanges {
			return errorf(WrongCall, RuleTermsChanged, "the terms on %v %q may have changed since you read them: "+
				"look at it again, and name the version that you see", kind, e.Document)
		}
	}
	return nil
}
