package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// A refusal ends a write for good, so one from a node that the profile does not trust needs a second member's node to
// agree. The nearest such node usually does that from its own state, which costs no second trip to the leader.
// Failing that, the client sends the refused writes through a second node. If the refusal is true, that can save nothing. If
// it is made up, the write is saved as its caller wished. A node's word that the write meets an accepted loss ends it
// too, and is checked in the second way.

// refusalPatience bounds one attempt to confirm refusals. It is enough for an election.
const refusalPatience = 2 * time.Second

// A uncheckedRefusal is one node's refusal of a write, until another member's node has been asked.
type uncheckedRefusal struct {
	write    *outbox.Write
	result   protocol.Result
	position uint64 // as in Error
	proved   *Error // or nil
}

// refusalsMatter is a request whose writes some node has refused.
type refusalsMatter struct {
	client *Client
	writes []*outbox.Write
}

func (m refusalsMatter) Read(body []byte) (*protocol.WriteReply, error) {
	reply, err := protocol.ParseWriteReply(body)
	if err == nil && len(reply.Results) != len(m.writes) {
		err = fmt.Errorf("it has %d results for %d writes", len(reply.Results), len(m.writes))
	}
	return &reply, err
}

// Agree returns the results that two nodes share, and "unknown" for the rest. They must share one, and neither may
// allow a write that the other refuses.
func (m refusalsMatter) Agree(_ context.Context, a, b checked.Word[*protocol.WriteReply]) (*protocol.WriteReply, error) {
	shared, err := &protocol.WriteReply{Results: make([]protocol.Result, len(m.writes))}, checked.ErrIncomparable
	for i, one := range a.Answer.Results {
		switch other := b.Answer.Results[i]; {
		case meetsLoss(&one) && meetsLoss(&other):
			shared.Results[i], err = one, nil
		case one.Outcome == protocol.Unknown || other.Outcome == protocol.Unknown:
			shared.Results[i].Outcome = protocol.Unknown
		case (one.Outcome == protocol.Refused) != (other.Outcome == protocol.Refused):
			return nil, checked.ErrDiffer
		case one.Outcome == protocol.Refused && one.Rule != other.Rule: // its version may have been used in between
			shared.Results[i].Outcome = protocol.Unknown
			if m.client.provedConflict(&other, m.writes[i].Body) != nil {
				shared.Results[i].Rival, err = other.Rival, nil
			} else if m.client.provedConflict(&one, m.writes[i].Body) != nil {
				shared.Results[i].Rival, err = one.Rival, nil
			}
		default:
			shared.Results[i], err = protocol.Result{Outcome: one.Outcome, Rule: one.Rule, Reason: sharedReason(&one, &other)}, nil
			shared.Results[i].Position = min(judgedAt(a.Answer, i), judgedAt(b.Answer, i))
		}
	}
	return shared, err
}

// judgedAt returns the last position of the state in which a node has found a result's rule.
func judgedAt(reply *protocol.WriteReply, index int) uint64 {
	return max(max(reply.Size, 1)-1, reply.Results[index].Position)
}

// sharedReason returns the clauses with which two reasons both begin. A reason ends with the document's present state,
// which may have changed between the two, or may be made up.
func sharedReason(a, b *protocol.Result) string {
	if a.Reason == b.Reason {
		return a.Reason
	}
	for end := len(a.Reason); end > 0; {
		end = max(strings.LastIndex(a.Reason[:end], ": "), strings.LastIndex(a.Reason[:end], "; "))
		if end > 0 && strings.HasPrefix(b.Reason, a.Reason[:end+1]) {
			return a.Reason[:end]
		}
	}
	return fmt.Sprintf("the rule %q forbids it", a.Rule)
}

// refuserSays returns the first node's word on a flight of refused writes.
func (f *flight) refuserSays() checked.Word[*protocol.WriteReply] {
	reply := &protocol.WriteReply{Size: f.refusals[0].position + 1}
	for _, d := range f.refusals {
		reply.Results = append(reply.Results, d.result)
	}
	return checked.Word[*protocol.WriteReply]{From: f.link, Answer: reply}
}

// askAgain sends a flight of refused writes through other members' nodes. It returns what has been agreed, or nil.
func (f *flight) askAgain(ctx context.Context) *protocol.WriteReply {
	c := f.writer.client
	patience := f.Writes[0].Call.Began() + provedPatience - c.elapsed()
	if slices.ContainsFunc(f.refusals, func(d uncheckedRefusal) bool { return d.proved == nil }) {
		patience = refusalPatience
	}
	if f.sign() != nil {
		return nil // the writes go again, and then meet that failure themselves
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	q := network.Question{Kind: protocol.KindWrite, Body: &f.request, Fresh: true, Tracer: (*secondCopy)(f)}
	shared, failure := checked.Agreed(ctx, &c.network, q, refusalsMatter{c, f.Writes}, f.refuserSays())
	if failure != nil {
		return nil
	}
	if slices.ContainsFunc(shared.Results, func(r protocol.Result) bool { return r.Outcome != protocol.Refused && r.Outcome != protocol.Unknown }) {
		c.network.Avoid(f.link.Node)
	}
	return shared
}

// agreedRefusal returns the error that ends the write at an index of what has been agreed, or nil if it is still open.
func (d *uncheckedRefusal) agreedRefusal(shared *protocol.WriteReply, index int) *Error {
	if shared == nil {
		return nil
	}
	r := &shared.Results[index]
	if meetsLoss(r) {
		return errorf(NotNow, RuleLostEntry, "%s", r.Reason)
	} else if r.Outcome != protocol.Refused {
		return nil
	}
	e := &Error{Result: Refused, Rule: strings.Clone(r.Rule), Reason: strings.Clone(r.Reason), Position: d.position}
	if r.Rule != d.result.Rule { // other nodes have judged it later
		e.Position = max(e.Position, judgedAt(shared, index))
	}
	if e = e.unjudged(); e.Result == NotNow {
		return nil
	}
	return e
}

// confirm finishes the refused writes of a flight, or sends them again. Its other writes have had their results.
// order is the client's Order when they were refused.
func (f *flight) confirm(unchecked *outbox.Flight, order *receipt.Trust) {
	second := &flight{Flight: unchecked, writer: f.writer, link: f.link}
	for _, d := range f.refusals { // but for those that had been given up
		if next := len(second.refusals); next < len(unchecked.Writes) && d.write == unchecked.Writes[next] {
			second.refusals = append(second.refusals, d)
		}
	}
	refuser, nodes := f.link.Node, &f.writer.client.network
	var shared *protocol.WriteReply
	isAlone := func() bool { return !nodes.MayConfirm(refuser) && nodes.ReachesOnly(refuser) }
	alone := isAlone()
	var sentAgain bool
	if !alone {
		shared, sentAgain = second.askSecondNode()
		alone = shared == nil && isAlone()
	}
	var r ruling
	for i, d := range second.refusals {
		var fate outbox.Fate
		found := finding{cause: cmp.Or(d.agreedRefusal(shared, i), d.proved)}
		if found.cause == nil && shared != nil {
			found.cause = f.writer.client.provedConflict(&shared.Results[i], d.write.Body)
		}
		switch {
		case f.writer.client.Order() != order:
			fate.Step, found.cause = outbox.Again, errorf(NotNow, RuleUnconfirmed, "the ledger has been recovered since node %s refused the write", refuser.Name)
		case found.cause != nil && found.cause.Result == Refused:
			fate.Step, found.judged, found.seen = outbox.Final, true, found.cause.Position+1
		case found.cause != nil: // a wrong call, or a lost entry that may be this write
			fate = outbox.Fate{Step: outbox.Denied, Harmless: true}
		case alone: // a node that is out of reach now may have passed the second copy on
			fate, found.cause = outbox.Fate{Step: outbox.Denied, Harmless: !sentAgain}, errorOf(refuser.Unconfirmed("has refused the write ("+d.result.Reason+")"))
		default: // a copy that went to another node may have been saved
			fate.Step, found.cause, r.setback = outbox.Again, errorOf(refuser.Unconfirmed("has refused the write")), outbox.Pause
		}
		r.fates, r.findings = append(r.fates, fate), append(r.findings, found)
	}
	second.carryOut(r)
}
