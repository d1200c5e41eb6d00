package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// inlineWrites is the largest batch that is verified on its link's read loop. A larger one is worth
// the cost of waking another core.
const inlineWrites = 16

// checkers tends to give a goroutine the one that it used last, and so most likely for a neighbouring position.
var checkers = sync.Pool{New: func() any { return new(merkle.Checker) }}

func (b *batch) answered(a answer) {
	switch {
	case a.err != nil:
		b.writer.failed(b, a.err, false)
	case len(b.writes) > inlineWrites:
		b.writer.client.background.Go(func() { b.receive(a) })
	case a.crowded && b.writer.helpers.offer(reply{b, a}):
	default:
		b.receive(a)
	}
}

func (b *batch) receive(a answer) {
	var room [1]protocol.Result
	saved, reply, err := b.check(a, room[:0])
	if errors.Is(err, receipt.ErrUnknownSet) {
		b.writer.client.background.Go(func() { b.receiveWithLineage(a) })
		return
	}
	b.conclude(saved, &reply, err)
}

func (b *batch) receiveWithLineage(a answer) {
	var saved []Saved
	var reply protocol.WriteReply
	err := b.link.withLineage(b.writer.client.life, func() (err error) {
		saved, reply, err = b.check(a, nil)
		return err
	})
	b.conclude(saved, &reply, err)
}

func (b *batch) check(a answer, room []protocol.Result) (saved []Saved, reply protocol.WriteReply, err error) {
	if reply, err = protocol.ParseWriteReplyIn(room, a.body); err == nil {
		saved, err = b.verify(&reply, a.certificate)
	}
	return saved, reply, err
}

func (b *batch) conclude(saved []Saved, reply *protocol.WriteReply, err error) {
	if err != nil {
		b.writer.failed(b, err, false)
	} else {
		b.writer.settle(b, reply, saved)
	}
}

// verify proves every write that a reply calls saved. Each leaf is hashed from the client's own copy of
// the body, so a node cannot pass off another write, nor another member's.
func (b *batch) verify(reply *protocol.WriteReply, certificate *certified) ([]Saved, error) {
	if len(reply.Results) != len(b.writes) {
		return nil, fmt.Errorf("it has %d results for %d writes", len(reply.Results), len(b.writes))
	}
	c := b.writer.client
	checker := checkers.Get().(*merkle.Checker)
	defer checkers.Put(checker)
	var (
		saved   = make([]Saved, len(b.writes))
		scratch = make([]byte, 0, 512)
		leaves  []merkle.Hash // of the writes that share the reply's proof
		first   uint64
		made    bool // this request has made those entries
	)
	for i := range reply.Results {
		result, body := &reply.Results[i], b.writes[i].body
		if result.Outcome == protocol.Unknown {
			continue
		}
		if certificate == nil {
			return nil, errors.New("the certificate is missing")
		}
		if err := c.verifier.check(certificate); err != nil {
			return nil, err
		}
		if result.Outcome > protocol.Duplicate { // its size will enter the session
			if reply.Size > certificate.Size {
				return nil, fmt.Errorf("it denies a write at size %d, with a certificate for %d", reply.Size, certificate.Size)
			}
			continue
		}
		header, rest, err := entry.ParseHeader(result.Header)
		if err != nil || len(rest) > 0 || header.Member != c.profile.Name {
			return nil, fmt.Errorf("the entry at position %d is not this member's write", result.Position)
		}
		scratch = append(append(scratch[:0], result.Header...), body...)
		leaf, s := merkle.LeafHash(scratch), &saved[i]
		*s = Saved{
			Position: result.Position, Time: header.Time, Duplicate: result.Outcome == protocol.Duplicate,
			header: result.Header, body: body, path: result.Path, verifier: c.verifier, certificate: certificate.Certificate,
		}
		switch {
		case !s.Duplicate && len(saved) == 1:
			s.path = reply.Proof
			fallthrough
		case s.Duplicate:
			if err := checker.Inclusion(leaf, s.Position, certificate.Size, s.path, certificate.Root); err != nil {
				return nil, err
			}
			s.Duplicate = s.Duplicate || !b.made(&header)
		case leaves == nil:
			first, leaves, made = s.Position, append(make([]merkle.Hash, 0, len(saved)-i), leaf), b.made(&header)
		case s.Position == first+uint64(len(leaves)):
			leaves = append(leaves, leaf)
		default:
			return nil, errors.New("the positions of a request are not consecutive")
		}
	}
	if leaves == nil {
		return saved, nil
	}
	span, err := checker.Range(first, leaves, certificate.Size, reply.Proof, certificate.Root)
	for i := range saved {
		if !saved[i].Duplicate {
			saved[i].span, saved[i].Duplicate = span, !made
		}
	}
	return saved, err
}

// made tells whether this flight's request has made the entries that begin with a header. A proof does not show that, and a
// node could otherwise pass off the old receipt of a bill that is void by now as that of a new issue.
func (b *batch) made(first *entry.Header) bool {
	return b.link.node.trusted || first.Sealed && first.Seal.Expiry == b.request.Expiry
}

// outcome is a result that is owed to a caller. Callbacks run outside the writer's lock.
type outcome struct {
	write *pending
	saved *Saved
	err   *Error
}

func deliver(outcomes []outcome) {
	for _, o := range outcomes {
		if o.err != nil {
			o.write.done(o.write.index, nil, o.err)
		} else {
			o.write.done(o.write.index, o.saved, nil)
		}
	}
}

// finish adds an outcome unless its write has had one. It needs w.mu.
func (w *writer) finish(outcomes []outcome, o outcome) []outcome {
	if o.write.finished {
		return outcomes
	}
	if o.write.finished = true; o.err != nil && o.err.MayBeSaved {
		w.strays.note(o.write)
	}
	w.leave(o.write)
	w.pending -= len(o.write.body) + writeCost
	if o.write.unfinished--; o.write.unfinished == 0 {
		w.forget(o.write.submission)
	}
	return append(outcomes, o)
}

func isCutShort(r *protocol.Result) bool {
	return r.Outcome == protocol.Unknown && r.Rule == protocol.RuleCutShort
}

// meetsLoss tells whether a write's version or reference was used by an entry whose loss the members have accepted. Whether
// that entry is this write cannot be told, and sending it again will not help.
func meetsLoss(r *protocol.Result) bool {
	return r.Outcome == protocol.Unknown && r.Rule == protocol.RuleLostEntry
}

func isNotNow(r protocol.Result) bool { return r.Outcome == protocol.NotNow }

// settle acts on a reply that has been verified.
func (w *writer) settle(b *batch, reply *protocol.WriteReply, saved []Saved) {
	if slices.ContainsFunc(reply.Results, func(r protocol.Result) bool { return r.Outcome == protocol.Unknown && !isCutShort(&r) }) {
		w.client.network.avoid(b.link.node) // another may hold the entry that this one lacks
	}
	expired := reply.Time > b.request.Expiry
	if expired {
		b.link.node.setTime(reply.Time)
	}
	var again, repeats []*pending
	var doubted []doubtedRefusal
	var holdup *Error
	var seen, certified uint64
	judged := max(reply.Size, 1) // the size that the next write met
	outcomes := make([]outcome, 0, inlineWrites)
	w.mu.Lock()
	now := w.client.elapsed()
	b.link.node.noteWrote(now-b.left, w.window.path)
	current := w.land(b) // if not, another attempt is under way, but a receipt is good whoever sent it
	for i, p := range b.writes {
		result := &reply.Results[i]
		if result.Outcome <= protocol.Duplicate {
			seen, judged, certified = max(seen, result.Position+1), max(judged, result.Position+1), saved[i].certificate.Size
			outcomes = w.finish(outcomes, outcome{write: p, saved: &saved[i]})
			continue
		}
		if result.Outcome != protocol.Unknown || isCutShort(result) {
			p.unanswered--
		}
		denial := &Error{Result: NotNow, Rule: strings.Clone(result.Rule), Reason: strings.Clone(result.Reason)}
		if isCutShort(result) || result.Rule == protocol.RuleRepeatWaits {
			denial.Rule = RuleBusy
		}
		if current && meetsLoss(result) {
			if b.link.node.trusted {
				outcomes = w.finish(outcomes, outcome{write: p, err: p.failure(denial, false)})
			} else {
				doubted = append(doubted, doubtedRefusal{p, *result, 0})
			}
			continue
		}
		if result.Outcome == protocol.Unknown || expired {
			if current && usedUp(result) {
				w.leave(p)
				repeats, holdup = append(repeats, p), denial
			} else if current {
				again, holdup = append(again, p), denial
			}
			continue
		}
		if denial.Position = judged - 1; result.Outcome == protocol.Refused {
			denial.Result = Refused
		}
		switch denial = denial.unjudged(); {
		case denial.Result != NotNow && !b.link.node.trusted:
			if current {
				doubted = append(doubted, doubtedRefusal{p, *result, judged - 1})
			}
		case current || denial.Result == Refused: // a refusal covers the other attempt too
			seen, outcomes = max(seen, judged), w.finish(outcomes, outcome{write: p, err: p.failure(denial, true)})
		}
	}
	for _, writes := range [][]*pending{repeats, again} { // apart, or the leader would hold the others back for the repeats
		if len(writes) > 0 {
			w.requeue(b, writes, nil)
		}
	}
	switch {
	case holdup == nil && current:
		w.succeed(b, now)
	case holdup != nil && (expired || !slices.ContainsFunc(reply.Results, isNotNow)): // what waited for a "not now" can go at once
		w.backOff(b, holdup, false)
	}
	w.rouse()
	crowded := len(w.flights) > 0
	w.mu.Unlock()
	if len(doubted) > 0 {
		w.client.background.Go(func() { b.confirm(doubted) })
	}
	if crowded {
		w.client.session.store(certified) // which covers the replies that follow, so that they need not wait for the profile
	}
	w.client.session.observe(seen)
	deliver(outcomes)
}

// failed acts on a flight that got no usable reply. unsent says that it never left.
func (w *writer) failed(b *batch, err error, unsent bool) {
	cause := explain(b.link.node.name, err).unjudged()
	if cause.Rule == RuleBadAnswer {
		w.client.network.distrust(b.link.node)
	}
	failure, answered := errors.AsType[*protocol.Failure](err)
	if answered && (failure.Code == protocol.CodeUnavailable || failure.Code == protocol.CodeForbidden || cause.Result == WrongCall && !b.link.node.trusted) {
		w.client.network.avoid(b.link.node)
	}
	var outcomes []outcome
	w.mu.Lock()
	if cause.Rule == RuleBadAnswer {
		w.lie, w.lieUntil = cause, w.client.elapsed()+2*distrustFor
	}
	if unsent || answered && failure.Code.Harmless() {
		for _, p := range b.writes {
			p.unanswered--
		}
	}
	switch {
	case !w.land(b):
	case cause.Result == WrongCall && b.calledInvalid(), cause.Rule == RuleForbidden && b.forbiddenTooLong():
		for _, p := range b.writes {
			outcomes = w.finish(outcomes, outcome{write: p, err: p.failure(cause, false)})
		}
	default:
		w.requeue(b, b.writes, b.request)
		w.backOff(b, cause, answered && failure.Code == protocol.CodeBusy)
	}
	w.rouse()
	w.mu.Unlock()
	deliver(outcomes)
}

// forbiddenTooLong notes that a node does not know the client's key, and tells whether that has
// lasted longer than a leader can lag or stay deposed unawares. It needs writer.mu.
func (b *batch) forbiddenTooLong() bool {
	now, first := b.writer.client.elapsed(), b.writes[0]
	if first.forbiddenUntil == 0 {
		first.forbiddenUntil = now + forbiddenPatience
	}
	return now >= first.forbiddenUntil
}

// succeed acts on a flight that has a result for every write.
func (w *writer) succeed(b *batch, now time.Duration) {
	w.lastWait, w.queue.backlog.ration.blind = now-b.left, false
	// Those that left as an outage ended have waited for cold links between the nodes.
	warm := b.left >= time.Duration(w.resumedAt.Load())+w.window.path
	if warm && b.old {
		w.queue.backlog.ration.answered(b.rationed, w.lastWait, w.window.explained())
	}
	if b.round == w.round { // else its wait tells of a failure or an election, not of a queue
		if warm && !b.credited {
			w.window.answered(b.cost(), b.flying, w.lastWait, now)
		}
		w.pause, w.holdup = 0, nil
	}
}

// backOff pauses all sending after a flight has failed. A new entry node ends the pause.
func (w *writer) backOff(b *batch, cause *Error, busy bool) {
	if b.round != w.round {
		return
	}
	w.round++
	if busy {
		w.window.busy(w.flying+b.cost(), w.client.elapsed())
	}
	w.pause, w.holdup = min(max(2*w.pause, firstPause), longestPause), cause
	w.pausedUntil = w.client.elapsed() + w.pause/2 + rand.N(w.pause/2)
}
