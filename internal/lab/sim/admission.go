package sim

import (
	"cmp"
	"math"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/admission"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
)

// costs is what a write takes of a node. With the zero value, nodes take no time.
type costs struct {
	// heft is for how many real writes each counts at admission, so that a few hundred reach its limits.
	heft    int
	judging time.Duration // of the leader's processors
	syncing time.Duration // of every node's, before it can sign the write
}

// arrival is a batch at the leader.
type arrival struct {
	intake.Forward
	from string
}

// admitting is the leader's queue, and the processors that work it off.
type admitting struct {
	queue     *admission.Queue[arrival]
	busyUntil time.Duration
}

func (w *world) startAdmitting(p *process) {
	p.queue = admission.NewQueue[arrival](func() time.Duration { return w.clockOf(p).Elapsed }, func() {})
}

// enqueue puts forwarded batches in their lines.
func (w *world) enqueue(p *process, from string, forwards []intake.Forward) {
	for _, f := range forwards {
		if f.Hurries != nil {
			w.count("old batches hurried")
			p.queue.Hurry(f.Line, func(old *arrival) bool { return old.from == from && f.Awaits(&old.Forward) })
		}
		if b := (arrival{f, from}); !p.queue.Offer(admission.Line{Member: f.Line, Old: f.Old}, f.Weight()*cmp.Or(w.costs.heft, 1), b) {
			w.turnAway(p, &b)
		}
	}
	w.admit(p)
}

// admit starts on the batches that the queue gives. It tells whether it has judged any at once.
func (w *world) admit(p *process) (judged bool) {
	status, leading := p.Status(), uint64(0)
	if status.Leads {
		leading = status.Term
	}
	if p.queue.Moved(leading, status.Commit, status.Reach); w.costs.heft > 0 {
		p.queue.Allow(status.Room)
		p.queue.AllowFloods(status.Headroom)
	}
	for _, t := range p.queue.Take(nil, math.MaxInt) {
		switch {
		case t.Overdue:
			w.turnAway(p, &t.Batch)
			p.queue.Applied(t, 0)
		case w.costs.judging == 0:
			judged = true
			w.hear(p, w.clockOf(p), t)
		default:
			p.busyUntil = max(p.busyUntil, w.now) + time.Duration(t.Batch.Writes)*w.costs.judging
			w.after(p.busyUntil-w.now, func() { w.input(p, func(now replica.Now) { w.hear(p, now, t) }) })
		}
	}
	return judged
}

func (w *world) turnAway(p *process, b *arrival) {
	w.count("batches that admission turned away")
	w.forward(p.id, idOf(b.from), &intake.Message{Verdicts: []intake.Verdict{{ID: b.ID, Fate: intake.Busy}}})
}

func (w *world) hear(p *process, now replica.Now, t *admission.Ticket[arrival]) {
	b := t.Batch
	var prepared []*state.Request
	for _, encoded := range b.Requests {
		request := new(entry.Request)
		must(request.Parse(encoded))
		r := p.state.PrepareRequest(request)
		r.Fences, prepared = b.Fences, append(prepared, r)
	}
	size := p.judge.Hear(now, p.Replica, nil, b.from, &b.Forward, prepared)
	if p.queue.Applied(t, size); size > 0 {
		w.moment(proposed, p.id, idOf(b.from))
	}
}
