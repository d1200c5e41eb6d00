package intake

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
)

// Judge is the leader's side. It belongs to the goroutine that runs the replica.
//
// A batch is judged against the leader's whole log, whose uncommitted end may yet be dropped. That log may also be
// stale, if this leader has been replaced without knowing it. So a verdict names a root entry that was appended after the
// batch was judged. If that entry commits, a majority held that log, and still followed this leader.
// If no further root entry is due, the verdict names the last one, and first waits until a majority has confirmed the
// leader, as a linearizable read does.
type Judge struct {
	waiting []ruling // by ascending size
	out     []Envelope
	settled settled

	debts      []debt // in the order of their first verdict, so that a seed replays exactly
	debtsTerm  uint64
	excerptsAt time.Duration
}

// Envelope is a message and its addressee.
type Envelope struct {
	To      string
	Message Message

	exceptions int
}

// ruling is a verdict that has no root entry to name yet.
type ruling struct {
	Verdict
	from   string
	term   uint64
	size   uint64 // of the log after the batch
	ticket uint64 // of the read that confirms this leader, or 0 if a root entry will do that
}

// Hear runs a batch from a node against the log's tip, until the time that turn allows is used up. It returns the size of the
// log that the batch has left, or 0 if it was turned away.
func (j *Judge) Hear(now replica.Now, core *replica.Replica, turn *state.Turn, from string, f *Forward, requests []*state.Request) (size uint64) {
	r := ruling{Verdict: Verdict{ID: f.ID, Time: core.Time(now)}, from: from}
	takes := core.Takes
	if f.Old {
		takes = core.TakesOld
	}
	if err := takes(); err != nil {
		if r.Fate = NoLeader; errors.Is(err, replica.ErrBusy) {
			r.Fate = Busy
		}
		j.send(from, r.Verdict, Point{})
		return 0
	}
	status := core.Status()
	r.term, r.Before, r.size = status.Term, status.Size, status.Size
	index, carried := 0, f.Settled != nil && core.Holds(f.SettledAt.Size, f.SettledAt.Root)
	for i, request := range requests {
		before, awaited := len(r.Exceptions), f.follows(i)
		if carried {
			awaited = f.unsettled(i)
		}
		if !j.settled.hasAll(r.term, awaited) {
			r.exceptAll(request, Exception{Write: index, Why: Unreached})
		} else if r.judge(core, turn, request, index); !leavesOpen(len(request.Bodies), r.Exceptions[before:]) {
			j.settled.add(r.term, protocol.IDOf(&request.Signature, f.follows(i)))
		}
		index += len(request.Bodies)
	}
	r.size += uint64(index - len(r.Exceptions))
	if r.size == status.Sealed {
		r.ticket = core.Read(now)
	}
	core.Awaits(from, r.size > r.Before)
	j.waiting = append(j.waiting, r)
	return r.size
}

// judge runs one request, whose first write has the given place in the batch.
func (r *ruling) judge(core *replica.Replica, turn *state.Turn, request *state.Request, index int) {
	if denial := request.Denial(); denial != nil {
		r.exceptAll(request, Exception{Write: index, Why: Invalid, Reason: denial.Reason})
		return
	}
	_, outcomes := core.Judge(turn, request)
	for i, outcome := range outcomes {
		if e, denied := exceptionOf(index+i, outcome); denied {
			r.Exceptions = append(r.Exceptions, e)
		}
	}
}

// exceptAll gives every write of a request the exception of its first.
func (r *ruling) exceptAll(request *state.Request, e Exception) {
	for range request.Bodies {
		r.Exceptions = append(r.Exceptions, e)
		e.Write++
	}
}

// exceptionOf reports false for a write that has made an entry.
func exceptionOf(write int, outcome state.Outcome) (Exception, bool) {
	e := Exception{Write: write}
	switch denial := outcome.Denial; {
	case denial == state.CutShort:
		e.Why = Unreached
	case denial != nil && denial.Final:
		e.Why, e.Rule, e.Reason = Refused, denial.Rule, denial.Reason
	case denial != nil:
		e.Why, e.Rule, e.Reason = NotNow, denial.Rule, denial.Reason
	case outcome.Earlier:
		e.Why, e.Position, e.Reason = Earlier, outcome.Position, outcome.Present
	default:
		return e, false
	}
	return e, true
}

// Ready returns the verdicts that may leave. Call it after each of the replica's own, with its status and
// Effects.ReadsThrough. The result is valid until the next call of any method.
func (j *Judge) Ready(status *replica.Status, readsThrough uint64) []Envelope {
	at, done := Point{Term: status.Term, Size: status.Sealed, Root: status.SealedRoot}, 0
	for ; done < len(j.waiting); done++ {
		r := &j.waiting[done]
		if !status.Leads || r.term != status.Term {
			// Of a batch that made entries it says nothing, since the next leader may adopt them.
			if r.size == r.Before {
				j.send(r.from, Verdict{ID: r.ID, Fate: NoLeader}, Point{})
			}
			continue
		}
		if stillLeads := r.ticket > 0 && r.ticket <= readsThrough; at.Size <= r.size && !stillLeads {
			break
		}
		j.send(r.from, r.Verdict, at)
		j.owe(r, at)
	}
	left := copy(j.waiting, j.waiting[done:])
	clear(j.waiting[left:])
	j.waiting = j.waiting[:left]
	out := j.out
	j.out = j.out[:0]
	return out
}

// send adds a verdict to the last message for a node, if that names the same root entry and has room.
func (j *Judge) send(to string, v Verdict, at Point) {
	i := len(j.out) - 1
	for i >= 0 && j.out[i].To != to {
		i--
	}
	if i < 0 || j.out[i].Message.At != at || len(j.out[i].Message.Verdicts) == maxItems || j.out[i].exceptions > MaxBatchWrites/2 {
		var spare []Verdict
		if i = len(j.out); i < cap(j.out) {
			spare = j.out[:i+1][i].Message.Verdicts[:0]
		}
		j.out = append(j.out, Envelope{To: to, Message: Message{At: at, Verdicts: spare}})
	}
	e := &j.out[i]
	e.Message.Verdicts, e.exceptions = append(e.Message.Verdicts, v), e.exceptions+len(v.Exceptions)
}
