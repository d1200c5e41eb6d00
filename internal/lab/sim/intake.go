package sim

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/replica"
)

// front is what the server adds to a replica: the desk that takes clients' writes, and the judge of forwarded ones.
type front struct {
	admitting
	desk  *intake.Desk
	judge intake.Judge
	calls int // that the desk has taken and not finished
	// named is the root entry on which each verdict rests that the desk has heard, by the id of its copy.
	named map[uint64]intake.Point

	// The forwarded batches whose reads have hung, by number.
	batchesRead uint64
	unread      []uint64
}

// caller is the client of a batch at a desk.
type caller interface {
	intake.Owner
	left(*world) // a copy has left for the leader
	answered(*world, *process)
}

// runFront follows each of a replica's steps.
func (w *world) runFront(p *process, readsThrough uint64) {
	for _, e := range p.judge.Ready(&p.status, readsThrough) {
		w.forward(p.id, idOf(e.To), &e.Message)
	}
	for _, order := range p.judge.DueExcerpts(w.clockOf(p).Elapsed, p.Replica, &p.status) {
		w.forward(p.id, idOf(order.To), order.Fill(p.ledger))
	}
	for more := true; more; {
		effects := p.desk.Ready(w.clockOf(p).Elapsed, &p.status, w.forwardRoom(p))
		if more = effects.More; len(effects.Send) > 0 {
			w.forward(p.id, idOf(effects.To), &intake.Message{Forwards: effects.Send})
		}
		for _, b := range effects.Left {
			b.Owner.(caller).left(w)
		}
		for _, b := range effects.Finished {
			p.calls--
			p.desk.Done(b)
			b.Owner.(caller).answered(w, p)
		}
	}
	if w.admit(p) {
		w.wake(p, w.now+1)
	}
}

// forward carries a message between a desk and a judge. It may be lost or late, but a link never repeats one.
func (w *world) forward(from, to int, m *intake.Message) {
	frame, era := m.Append(nil), w.eraOf(from, to)
	arrive := func() {
		if p := w.reached(from, to); p != nil && era == w.eraOf(from, to) {
			w.input(p, func(now replica.Now) { w.takeForwarded(p, now, nameOf(from), frame) })
		}
	}
	switch {
	case from == to:
		w.after(0, arrive)
	case w.delayForward != nil && w.delayForward(from, m, arrive):
	case w.severed[from].has(to) || w.chance(w.weather.loss):
	case w.endOf(from, to) != nil:
		w.endOf(from, to).Send(int(peer.Forward), frame)
	default:
		w.after(w.travel(from, to, peer.Forward), arrive)
	}
}

func (w *world) takeForwarded(p *process, now replica.Now, from string, frame []byte) {
	m, err := intake.Decode(frame)
	must(err)
	for _, v := range m.Verdicts {
		p.named[v.ID] = m.At
	}
	p.desk.Hear(now.Elapsed, from, m)
	if !p.readsHang || len(m.Forwards) == 0 {
		w.enqueue(p, from, m.Forwards)
		return
	}
	p.batchesRead++
	number := p.batchesRead
	p.unread = append(p.unread, number)
	p.Preparing(p.unread[0])
	w.afterRead(p, func(replica.Now) {
		p.unread = slices.DeleteFunc(p.unread, func(other uint64) bool { return other == number })
		p.Preparing(cmp.Or(p.unread...))
		w.enqueue(p, from, m.Forwards)
	})
}
