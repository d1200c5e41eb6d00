package client

import (
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Saved is a write whose receipt the client has verified.
type Saved struct {
	Position  uint64
	Time      entry.Time
	Duplicate bool // an earlier copy had been saved, perhaps one that this very call sent

	header, body []byte
	path         []merkle.Hash // unless span has it
	verifier     *verifier
	certificate  *entry.Certificate
	span         *merkle.Range // of the writes that its request saved, if they are several
}

// Receipt returns the write's receipt, which verifies offline from the genesis alone.
func (s *Saved) Receipt() *receipt.Receipt {
	path := s.path
	if s.span != nil {
		path = s.span.Path(s.Position)
	}
	return &receipt.Receipt{
		Position: s.Position, Entry: slices.Concat(s.header, s.body), Path: path,
		Certificate: s.certificate, Lineage: s.verifier.trust.Load().Lineage(),
	}
}

// submission is one call of Submit.
type submission struct {
	ctx      context.Context
	began    time.Duration // by Client.elapsed
	timed    bool          // the client's Timeout applies, since the context has no deadline
	done     func(index int, saved *Saved, err error)
	attended bool // its caller waits, and sees for itself when the context ends
	writes   []pending

	// Room for the usual case.
	oneWrite   [1]pending
	firstBatch batch

	// Guarded by writer.mu.
	unfinished   int
	older, newer *submission // in patience
	unwatch      func() bool
}

// pending is a write that awaits its result.
type pending struct {
	*submission
	index     int
	body      []byte
	governing bool
	places    []place // guarded by writer.mu once it is admitted
	ownPlaces [2]place
	// Guarded by writer.mu.
	finished   bool       // someone has taken on calling done
	outOfLine  bool       // it holds no later write back any more
	unanswered int        // copies that were sent, and of which no node has said that they made no entry
	until      entry.Time // the latest expiry of any copy

	forbiddenUntil time.Duration // by Client.elapsed; 0 until a leader has turned the client's key away
	invalidAt      *node         // the last that has called its request invalid
}

// Write saves one write, and returns once it has verified the receipt. Concurrent writes share
// signatures. The error is an *Error.
func (c *Client) Write(ctx context.Context, write entry.Write) (*Saved, error) {
	var saved *Saved
	var failure error
	finished := make(chan struct{})
	s := &submission{ctx: ctx, attended: true, done: func(_ int, s *Saved, err error) {
		saved, failure = s, err
		close(finished)
	}}
	c.submit(s, []entry.Write{write})
	select {
	case <-finished:
	case <-ctx.Done():
		c.writer.abandon(s)
		<-finished
	}
	return saved, failure
}

// Submit is Write for many writes, without waiting. It calls done exactly once for each, with its index,
// from any goroutine, maybe at the same time, and maybe before it returns. done must not block.
//
// Writes that fit in one request are applied in their order, and so are a client's writes on one document, key
// or reference: each leaves with the one before it, or once that has a result. Other writes have no order.
func (c *Client) Submit(ctx context.Context, writes []entry.Write, done func(index int, saved *Saved, err error)) {
	c.submit(&submission{ctx: ctx, done: done}, writes)
}

func (c *Client) submit(s *submission, writes []entry.Write) {
	_, bounded := s.ctx.Deadline()
	s.began, s.timed = c.elapsed(), !bounded
	size := 0
	for i := range writes {
		size += 16 + len(writes[i].Document) + len(writes[i].Ref) + len(writes[i].Payload)
	}
	bodies, all := make([]byte, 0, size), slices.Grow(s.oneWrite[:0], len(writes))[:len(writes)]
	for i := range writes {
		start := len(bodies)
		bodies = writes[i].Append(bodies)
		p := &all[i]
		*p = pending{submission: s, index: i, body: slices.Clip(bodies[start:]), governing: writes[i].Op >= entry.FirstGovernanceOp}
		if err := c.checkWrite(p); err != nil {
			p.finished = true
			s.done(i, nil, err)
		} else {
			p.findPlaces(&writes[i])
		}
	}
	s.writes = all
	if err := c.writer.accept(s); err != nil {
		for i := range all {
			if !all[i].finished {
				all[i].finished = true
				s.done(i, nil, err)
			}
		}
	}
}

// checkWrite keeps a write that would spoil its whole request away from the others.
func (c *Client) checkWrite(p *pending) *Error {
	switch {
	case c.profile.Auditor:
		return errorf(Refused, RuleForbidden, "%s is an auditor, which can only read", c.profile.Name)
	case p.governing && c.profile.GovernanceKey == nil:
		return errorf(WrongCall, "no-key", "this needs the governance key of %s, which was not loaded from %s", c.profile.Name, c.profile.GovernanceKeyPath())
	case !p.governing && c.profile.WriterKey == nil:
		return errorf(WrongCall, "no-key", "this needs a writer key of %s", c.profile.Name)
	case len(p.body) > entry.MaxBodySize:
		return errorf(Refused, "invalid", "the write has %d bytes; the limit is %d", len(p.body), entry.MaxBodySize)
	case p.ctx.Err() != nil:
		return gaveUp(p.ctx, errorf(NotNow, RuleNoAnswer, "the write was never sent"))
	}
	return nil
}

// failure returns the error to report for p. It is the one place that weighs an answer against the
// copies that have none. It needs writer.mu.
func (p *pending) failure(cause *Error, judged bool) *Error {
	// A rule's refusal comes after the lookup of duplicates and holds for ever, so it covers every copy.
	if p.unanswered == 0 || judged && cause.Result == Refused {
		return cause
	}
	e := *cause
	e.MayBeSaved, e.Until = true, p.until
	if !judged || e.Result == WrongCall {
		e.Result = Unknown
	}
	return &e
}
