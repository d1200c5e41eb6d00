package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/admission"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// A worker prepares about this many writes at a time: enough to share the costs of checking
// signatures and of changing goroutines, and few enough to keep the first from waiting on the last.
const writesTogether = 16

// offersTogether is how many writes a connection gathers, if it has that many at once, before it queues them.
const offersTogether = 64

var errBusy = protocol.Failf(protocol.CodeBusy, "the leader has too much of this member's backlog; try again shortly")

type writeCall struct {
	session *session
	number  uint64
	request *entry.Request
	arrived time.Time
}

// flight is write calls on their way through the pipeline together.
type flight struct {
	pipeline.Batch
	server    *Server
	tickets   []*admission.Ticket[writeCall] // one for each request
	committed *pipeline.Committed
}

func (f *flight) Applied() { f.server.queue.Applied(f.tickets...) }

func (f *flight) Settled(committed *pipeline.Committed) {
	f.committed = committed
	f.server.settled <- f // it has room for every ticket that the queue lets out
}

func (c *session) write(frame protocol.Frame) error {
	request, err := entry.ParseRequest(frame.Body)
	if err != nil {
		return err
	}
	if standing := c.Pipeline.Standing(); !standing.Leads || standing.Passing {
		return c.noLeader()
	}
	call := writeCall{c, frame.Call, request, time.Now()}
	c.offers = append(c.offers, admission.NewTicket(len(request.Bodies), len(frame.Body), request.Expiry, call))
	if c.offered += len(request.Bodies); c.offered >= offersTogether {
		c.moveWrites()
	}
	return nil
}

// moveWrites queues the writes just read. The line is that of whoever holds the connection, since
// their signatures are not checked yet.
func (c *session) moveWrites() {
	if len(c.offers) == 0 {
		return
	}
	for _, t := range c.queue.Offer(c.reader, c.offers...) {
		c.fail(t.Request.number, errBusy)
	}
	clear(c.offers)
	c.offers, c.offered = c.offers[:0], 0
}

func (s *Server) noLeader() *protocol.Failure {
	failure := protocol.Failf(protocol.CodeNoLeader, "node %s does not lead", s.Name)
	if failure.Leader = s.outlookOf(s.Pipeline.Standing()).Leader; failure.Leader == "" {
		failure.Reason += ", and knows of no leader"
	}
	return failure
}

func (s *Server) prepareWrites() {
	for tickets := s.queue.Take(writesTogether); tickets != nil; tickets = s.queue.Take(writesTogether) {
		s.prepare(tickets)
	}
}

// prepare checks signatures and fetches rows, on many goroutines at once, and proposes what passes.
func (s *Server) prepare(tickets []*admission.Ticket[writeCall]) {
	requests := make([]*entry.Request, 0, len(tickets))
	for _, t := range tickets {
		requests = append(requests, t.Request.request)
	}
	if tickets[0].Backlogged() {
		s.Pipeline.State.PutOffStoring()
	}
	prepared := s.Pipeline.State.PrepareRequests(requests)
	f := &flight{server: s, tickets: tickets[:0], Batch: pipeline.Batch{Requests: prepared[:0]}}
	now := time.Now()
	for i, t := range tickets {
		if denial := prepared[i].Denial(); denial != nil {
			t.Request.session.fail(t.Request.number, protocol.Failf(protocol.CodeInvalid, "%v", denial))
			s.queue.Applied(t)
			s.queue.Done(t)
		} else {
			f.tickets, f.Requests = append(f.tickets, t), append(f.Requests, prepared[i])
			f.Waited, f.Preview = max(f.Waited, now.Sub(t.Request.arrived)), f.Preview || t.Request.session.previews.Load()
		}
	}
	if len(f.tickets) > 0 {
		f.Owner = f
		s.Pipeline.Propose(&f.Batch)
	}
}

func (s *Server) answerWrites(ctx context.Context) {
	for {
		select {
		case f := <-s.settled:
			s.answerFlight(f)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) answerFlight(f *flight) {
	var prover *merkle.Prover
	if f.committed != nil {
		prover = s.prover(f.committed.Size)
	}
	for i, t := range f.tickets {
		call, verdict := &t.Request, &f.Verdicts[i]
		switch {
		case errors.Is(verdict.Err, replica.ErrBusy):
			call.session.fail(call.number, errBusy)
		case errors.Is(verdict.Err, replica.ErrNotLeader), verdict.Err == nil && verdict.Unit == nil && f.committed == nil:
			call.session.fail(call.number, s.noLeader())
		case verdict.Err != nil:
			call.session.fail(call.number, asFailure(verdict.Err, protocol.CodeUnavailable))
		case f.committed == nil:
			call.session.fail(call.number, protocol.Failf(protocol.CodeUnknown, "node %s lost the lead before these writes committed", s.Name))
		case slices.ContainsFunc(verdict.Outcomes, func(o state.Outcome) bool { return o.Earlier }):
			s.queue.SetAside(t)
			s.repeats <- repeat{t, verdict, f} // it has room for every ticket that the queue lets out
			f.tickets[i] = nil
		default:
			s.answerWrite(call, verdict, f, prover)
		}
	}
	s.queue.Done(slices.DeleteFunc(f.tickets, func(t *admission.Ticket[writeCall]) bool { return t == nil })...)
}

// repeat is a request of which some write has been seen before.
type repeat struct {
	ticket  *admission.Ticket[writeCall]
	verdict *pipeline.Verdict
	flight  *flight
}

// answerRepeats reads old entries, which must not hold up other replies.
func (s *Server) answerRepeats(ctx context.Context) {
	for {
		select {
		case r := <-s.repeats:
			s.answerWrite(&r.ticket.Request, r.verdict, r.flight, s.prover(r.flight.committed.Size))
			s.queue.Applied(r.ticket)
			s.queue.Done(r.ticket)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) prover(size uint64) *merkle.Prover {
	return &merkle.Prover{Nodes: s.Pipeline.Ledger, Size: size}
}

// proveSaved returns a reply that has the writes which made entries, with their proof. The others are
// left Unknown.
func (f *flight) proveSaved(call *writeCall, verdict *pipeline.Verdict, prover *merkle.Prover) (_ *protocol.WriteReply, err error) {
	bodies := call.request.Bodies
	reply := &protocol.WriteReply{Size: verdict.Before, Time: f.Time, Results: make([]protocol.Result, len(bodies))}
	saved := uint64(0)
	for i, outcome := range verdict.Outcomes {
		if !outcome.IsNew() {
			reply.Results[i].Outcome = protocol.Unknown
			continue
		}
		stored := verdict.Unit.Entries[saved]
		reply.Results[i] = protocol.Result{Position: outcome.Position, Header: stored[:len(stored)-len(bodies[i])]}
		saved++
	}
	if saved > 0 {
		reply.Proof, err = prover.Range(verdict.Before, verdict.Before+saved)
	}
	return reply, err
}

func (s *Server) answerWrite(call *writeCall, verdict *pipeline.Verdict, f *flight, prover *merkle.Prover) {
	c, committed := call.session, f.committed
	reply, err := f.proveSaved(call, verdict, prover)
	if err != nil {
		c.fail(call.number, protocol.Failf(protocol.CodeUnknown, "node %s cannot prove these writes: %v", s.Name, err))
		return
	}
	saved, room := 0, protocol.MaxPageSize
	for i, outcome := range verdict.Outcomes {
		result := &reply.Results[i]
		switch denial := outcome.Denial; {
		case denial != nil && denial.Final:
			*result = protocol.Result{Outcome: protocol.Refused, Rule: denial.Rule, Reason: denial.Reason}
		case denial != nil:
			*result = protocol.Result{Outcome: protocol.NotNow, Rule: denial.Rule, Reason: denial.Reason}
		case outcome.Earlier && room < 0:
			*result = protocol.Result{Outcome: protocol.Unknown, Rule: "reply-full", Reason: "the reply has no room for this result"}
		case outcome.Earlier:
			*result = s.judgeEarlier(call.request.Member, call.request.Bodies[i], outcome, committed)
			room -= len(result.Header)
		default:
			saved++
			continue
		}
		s.Metrics.results[result.Outcome].Inc()
	}
	c.mu.Lock()
	if c.certificate != committed.Certificate {
		c.certificate = committed.Certificate
		c.send(protocol.KindCertificate, 0, c.certificate)
	}
	c.sendProofs(protocol.KindReply, call.number, reply)
	c.mu.Unlock()
	s.Metrics.results[protocol.Saved].Add(float64(saved))
	s.Metrics.wait.Observe(time.Since(call.arrived).Seconds())
}

// sendProofs sends a reply or a preview.
func (c *session) sendProofs(kind protocol.Kind, call uint64, reply *protocol.WriteReply) {
	if c.abridged.Load() {
		c.conn.Send(func(b []byte) []byte { return c.abridgers.Append(b, kind, call, reply) })
	} else {
		c.send(kind, call, reply)
	}
}

// judgeEarlier tells a duplicate from a conflict, by the entry that used the write's version or reference.
func (s *Server) judgeEarlier(member string, body []byte, outcome state.Outcome, committed *pipeline.Committed) protocol.Result {
	earlier, err := s.Pipeline.Prove(committed, outcome.Position)
	var header entry.Header
	var earlierBody []byte
	if err == nil {
		header, earlierBody, err = entry.ParseHeader(earlier.Entry)
	}
	switch {
	case err != nil:
		reason := fmt.Sprintf("node %s cannot yet read position %d, which may be this very write: %v", s.Name, outcome.Position, err)
		return protocol.Result{Outcome: protocol.Unknown, Rule: "no-history", Reason: reason}
	case header.Member == member && bytes.Equal(earlierBody, body):
		header := earlier.Entry[:len(earlier.Entry)-len(body)]
		return protocol.Result{Outcome: protocol.Duplicate, Position: outcome.Position, Header: header, Path: earlier.Path}
	}
	w, _ := entry.ParseWrite(body) // the rules have read it
	used := fmt.Sprintf("version %d of %s", w.Version, w.Document)
	if w.Ref != "" {
		used = fmt.Sprintf("reference %q", w.Ref)
	}
	reason := fmt.Sprintf("another write, by %s at position %d, has used %s", header.Member, outcome.Position, used)
	if outcome.Present != "" {
		reason += "; " + outcome.Present
	}
	return protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict, Reason: reason}
}
