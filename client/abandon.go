package client

import (
	"context"
	"maps"
	"slices"
)

// patience finds the submissions whose time is up or whose context has ended. It never looks at the
// others, since after an outage there are hundreds of thousands, and the writer's lock is held.
// It is guarded by writer.mu.
type patience struct {
	oldest, newest *submission   // of a list of those that have the client's Timeout
	cancelled      []*submission // since the last tick
	abandoned      int           // writes, since the batches that hold them were last dropped
}

// watch begins to time a submission that has unfinished writes. It needs w.mu.
func (w *writer) watch(s *submission) {
	if p := &w.patience; s.timed {
		if s.older, p.newest = p.newest, s; s.older != nil {
			s.older.newer = s
		} else {
			p.oldest = s
		}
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
	if p := &w.patience; s.timed {
		if s.older != nil {
			s.older.newer = s.newer
		} else {
			p.oldest = s.newer
		}
		if s.newer != nil {
			s.newer.older = s.older
		} else {
			p.newest = s.older
		}
		s.older, s.newer = nil, nil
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
	for s := p.oldest; s != nil && now-s.began >= w.client.options.Timeout; s = s.newer {
		overdue = append(overdue, s)
	}
	shed := w.shedOverflow(now)
	w.noteAbandoned(len(shed))
	w.mu.Unlock()
	deliver(shed)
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
	w.noteAbandoned(len(outcomes))
	w.mu.Unlock()
	deliver(outcomes)
}

// noteAbandoned drops the batches that are dead, whenever they are enough to pay for the search.
func (w *writer) noteAbandoned(writes int) {
	if w.patience.abandoned += writes; writes > 0 && 4*w.patience.abandoned >= w.queue.batches+len(w.flights) {
		w.dropDead()
	}
}

// dead tells whether nobody waits for a batch. It needs writer.mu.
func (b *batch) dead() bool {
	return !slices.ContainsFunc(b.writes, func(p *pending) bool { return !p.finished })
}

// dropDead frees batches that nobody waits for, which a long outage or a mute node would pile up.
func (w *writer) dropDead() {
	w.queue.drop((*batch).dead)
	for _, b := range slices.Backward(w.flights) {
		if b.dead() {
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
	for _, b := range slices.Concat(w.queue.all(), w.flights, slices.Collect(maps.Keys(w.order.held))) {
		for _, p := range b.writes {
			outcomes = w.finish(outcomes, outcome{write: p, err: p.failure(errClosed(), false)})
		}
	}
	w.mu.Unlock()
	deliver(outcomes)
}
