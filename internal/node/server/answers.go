package server

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

var errBusy = protocol.Failf(protocol.CodeBusy, "too much of this member's backlog is waiting; try again shortly")

func (b *batch) fail(failure *protocol.Failure) {
	for _, call := range b.calls {
		b.session.fail(call.number, failure)
	}
}

// answerer builds replies from this node's own ledger or an excerpt of the leader's, in memory that it uses again.
type answerer struct {
	*Server
	ledger intake.Ledger
	prover merkle.Prover // of that ledger
	reply  protocol.WriteReply
	own    *state.DryRun // of view, once the present review has needed it
	view   state.View
}

func (a *answerer) answer(b *batch) {
	switch b.Verdict.Fate {
	case intake.Busy:
		b.fail(errBusy)
	case intake.NoLeader:
		b.fail(protocol.Failf(protocol.CodeNoLeader, "node %s has found no leader to take these writes", a.Name))
	case intake.Unknown:
		b.fail(protocol.Failf(protocol.CodeUnknown, "node %s passed these writes to a leader, and cannot tell whether they will commit", a.Name))
	default:
		a.answerJudged(b)
	}
}

func (a *answerer) answerJudged(b *batch) {
	certificate, err := a.open(b)
	if err != nil {
		b.fail(a.unproved(err))
		return
	}
	position, place, exceptions := b.Verdict.Before, 0, b.Verdict.Exceptions
	var held []*heldReply
	for i, call := range b.calls {
		own := 0
		for own < len(exceptions) && own < call.writes && exceptions[own].Write < place+call.writes {
			own++
		}
		if claims, err := a.build(b, i, position, place, exceptions[:own]); err != nil {
			b.session.fail(call.number, a.unproved(err))
		} else if claims == nil {
			b.session.sendReceipts(call.number, &a.reply, certificate)
		} else {
			held = append(held, a.hold(i, place, claims))
		}
		position, place, exceptions = position+uint64(call.writes-own), place+call.writes, exceptions[own:]
	}
	a.Metrics.results[protocol.Saved].Add(float64(position - b.Verdict.Before))
	if held == nil {
		a.observeWait(b)
	} else {
		b.held = &heldReplies{batch: b, certificate: certificate, replies: held}
	}
}

func (s *Server) observeWait(b *batch) { s.Metrics.wait.Observe((s.now() - b.arrived).Seconds()) }

// open turns to the ledger that proves a batch, and returns the certificate that the proofs lead to.
func (a *answerer) open(b *batch) (certificate *entry.Certificate, err error) {
	ledger, certificate := intake.Ledger(a.Pipeline.Ledger), b.committed.Certificate
	if b.Excerpt != nil {
		if ledger, err = b.Excerpt.LedgerFor(&b.Batch); err != nil {
			return nil, err
		}
		certificate = b.Excerpt.Certificate
	}
	if a.ledger != ledger || a.prover.Size != certificate.Size {
		a.ledger, a.prover = ledger, merkle.Prover{Nodes: ledger, Size: certificate.Size}
	}
	return certificate, nil
}

func (a *answerer) unproved(err error) *protocol.Failure {
	return protocol.Failf(protocol.CodeUnknown, "node %s cannot prove these writes: %v", a.Name, err)
}

// build makes the reply to a batch's request, whose entries begin at first, and whose first write has a place in the batch.
// It returns the final exceptions that name a write of the request, and leaves their review to the caller.
func (a *answerer) build(b *batch, index int, first uint64, place int, exceptions []intake.Exception) (claims []intake.Exception, err error) {
	a.reply = protocol.WriteReply{Size: first, Time: b.Verdict.Time, Results: a.reply.Results[:0]}
	position := first
	for i := range b.calls[index].writes {
		var result protocol.Result
		switch {
		case len(exceptions) == 0 || exceptions[0].Write != place+i:
			result.Position = position
			result.Header, _, err = a.split(position)
			position++
		case !exceptions[0].Final():
			result = denial(&exceptions[0], b.MayBeSaved)
		default:
			result, claims = unreviewed, append(claims, exceptions[0])
		}
		if err != nil {
			return nil, err
		}
		if a.reply.Results = append(a.reply.Results, result); result.Outcome != protocol.Saved {
			exceptions = exceptions[1:]
		}
	}
	if position > first {
		a.reply.Proof, err = a.prover.Range(first, position)
	}
	return claims, err
}

// split returns the two parts of a committed write entry.
func (a *answerer) split(position uint64) (header, body []byte, err error) {
	stored, err := a.ledger.Entry(position)
	if err == nil {
		_, body, err = entry.ParseHeader(stored)
	}
	return stored[:len(stored)-len(body)], body, err
}

// denial is a rule's answer. "Not now" covers only the copy that was judged, so it must not be said if another may be saved.
func denial(e *intake.Exception, mayBeSaved bool) protocol.Result {
	if e.Why == intake.Unreached {
		result := protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleCutShort, Reason: state.CutShort.Reason}
		if mayBeSaved {
			result.Rule = state.CutShort.Rule
		}
		return result
	}
	result := protocol.Result{Outcome: protocol.NotNow, Rule: e.Rule, Reason: e.Reason}
	if e.Why == intake.Refused {
		result.Outcome = protocol.Refused
	} else if mayBeSaved {
		result.Outcome = protocol.Unknown
	}
	return result
}

// sendReceipts sends a reply, after the certificate that it cites unless the client has that.
func (c *session) sendReceipts(call uint64, reply *protocol.WriteReply, certificate *entry.Certificate) {
	for i := range reply.Results {
		if outcome := reply.Results[i].Outcome; outcome != protocol.Saved {
			c.Metrics.results[outcome].Inc()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.certificate != certificate {
		c.certificate = certificate
		c.send(protocol.KindCertificate, 0, certificate)
	}
	if c.abridged.Load() {
		c.conn.Send(func(b []byte) []byte { return c.abridger.Append(b, call, reply) })
	} else {
		c.send(protocol.KindReply, call, reply)
	}
}
