package server

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// A client that does not trust its entry node has a second node confirm each refusal. A write that is refused stays refused in
// every later state, so the second node needs no word from the leader: its own committed state decides.

// noOpinion is the result of a write that this node does not find refused, or has had no time for.
var noOpinion = protocol.Result{Outcome: protocol.Unknown}

// giveOpinion answers a Review call.
func (c *session) giveOpinion(member string, call protocol.Review) (protocol.Body, error) {
	request, err := entry.ParseRequest(call.Request)
	if err != nil {
		return nil, protocol.Failf(protocol.CodeInvalid, "%v", err)
	}
	if request.Member != member { // A reason tells of the rows that the write has met.
		return nil, protocol.Failf(protocol.CodeInvalid, "a connection under a key of %s may ask only about the writes of %[1]s", member)
	}
	if _, err := c.catchUp(call.MinSize); err != nil {
		return nil, err
	}
	view := c.Pipeline.State.View()
	defer view.Release()
	a := &answerer{Server: c.Server, ledger: c.Pipeline.Ledger, prover: merkle.Prover{Size: view.Size()}, own: view.DryRun()}
	reply, until := &protocol.WriteReply{Size: view.Size(), Time: view.Time()}, time.Now().Add(turnWait)
	for i := range request.Bodies {
		reply.Results = append(reply.Results, a.opinionOn(c, request, i, until))
	}
	return reply, nil
}

func (a *answerer) opinionOn(c *session, request *entry.Request, index int, until time.Time) protocol.Result {
	var found state.Outcome
	var err error
	if !a.inTurn(c, recent, until, func() { found, err = a.own.Judge(request, index) }) || err != nil {
		return noOpinion
	}
	if found.Denial != nil && found.Denial.Final {
		return protocol.Result{Outcome: protocol.Refused, Rule: found.Denial.Rule, Reason: found.Denial.Reason}
	}
	if found.Denial != nil || !found.Earlier {
		return noOpinion
	}
	result := noOpinion
	if time.Now().Before(until) && a.Pipeline.Ledger.Prefetch(found.Position, bucketWait) {
		a.inTurn(c, a.depthOf(found.Position), until, func() { result = a.compareEarlier(c, request.Member, request.Bodies[index], found.Position) })
	}
	if result.Outcome != protocol.Refused {
		return noOpinion
	}
	if result.Rival = nil; found.Present != "" { // no certificate comes with this reply
		result.Reason += "; " + found.Present
	}
	return result
}

// inTurn does work in one of the turns for reviews, and tells whether it has had one in time.
func (s *Server) inTurn(c *session, d depth, until time.Time, work func()) bool {
	if !time.Now().Before(until) {
		return false
	}
	turn, err := s.lanes.reviews[d].take(c.ctx, c.party.Load().name, until)
	if err == nil {
		defer turn.end()
		work()
	}
	return err == nil
}
