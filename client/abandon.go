package client

import (
	"container/list"
	"context"
	"slices"
)

// patience finds the submissions whose time is up or whose context has ended. It never looks at the
// others, since after an outage there are hundreds of thousands, and the writer's lock is held.
// It is guarded by writer.mu.
type patience struct {
	timed     list.List     // submissions that have the client's Timeout, so the oldest ends first
	cancelled []*submission // since the last tick
	abandoned int           // writes, since the batches that hold them were last dropped
}

// watch begins to time a submission that has unfinished writes. It needs w.mu.
func (w *writer) watch(s *submission) {
	if s.deadline != 0 {
		s.place = w.patience.timed.PushBack(s)
	}
	if s.ctx.Done() != nil && !s.attended {
		s.unwatch = context.AfterFunc(s.ctx, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.patience.cancelled = append(w.patience.cancelled, s)
		})
	}
}

// forget ends what watch began. It needs w.mu.
func (w *writer) forget(s *submission) {
	if s.place != nil {
		w.patience.timed.Remove(s.place)
	}
	if s.unwatch != nil {
		s.unwatch()
	}
}

// abandonOverdue runs once a tick.
func (w *writer) abandonOverdue() {
	now := w.client.elapsed()
	w.mu.Lock()
	p := &w.patience
	overdue := p.cancelled
	p.cancelled = nil
	for e := p.timed.Front(); e != nil && now >= e.Value.(*submission).deadline; e = e.Next() {
		overdue = append(overdue, e.Value.(*submission))
	}
	w.mu.Unlock()
	if len(overdue) > 0 {
		w.abandon(overdue...)
	}
}

// abandon gives up on the writes that have no result yet.
func (w *writer) abandon(submissions ...*submission) {
	obstacle := w.client.network.obstacle("")
	var outcomes []outcome
	w.mu.Lock()
	if w.client.elapsed() < w.lieUntil {
		obstacle = w.lie
	} else if w.holdup != nil && w.entry != nil {
		obstacle = w.holdup
	}
	for _, s := range submissions {
		cause := gaveUp(s.ctx, obstacle)
		for i := range s.writes {
			outcomes = w.finish(outcomes, outcome{write: &s.writes[i], err: s.writes[i].failure(cause, false)})
		}
	}
	if w.patience.abandoned += len(outcomes); 4*w.patience.abandoned >= w.queue.len()+len(w.flights) {
		w.dropDead()
	}
	w.mu.Unlock()
	deliver(outcomes)
}

// dropDead frees batches that nobody waits for, which a long outage or a mute node would pile up.
func (w *writer) dropDead() {
	dead := func(b *batch) bool {
		return !slices.ContainsFunc(b.writes, func(p *pending) bool { return !p.finished })
	}
	w.queue.drop(dead)
	for _, b := range slices.Backward(w.flights) {
		if dead(b) {
			w.land(b)
		}
	}
	w.patience.abandoned = 0
	w.rouse()
}

func (w *writer) stop() {
	var outcomes []outcome
	w.mu.Lock()
	w.stopped = true
	w.alarm.Stop()
	w.work.Broadcast()
	for _, b := range append(w.queue.all(), w.flights...) {
		for _, p := range b.writes {
			outcomes = w.finish(outcomes, outcome{write: p, err: p.failure(errClosed(), false)})
		}
	}
	w.mu.Unlock()
	deliver(outcomes)
}
