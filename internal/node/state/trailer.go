package state

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/wake"
)

const (
	// The trailer writes to the store when this much is waiting, and at each tick.
	storeWriteBytes = 4 << 20
	trailerTick     = 100 * time.Millisecond
	ticksPerSweep   = 10

	// While it gives way it lets this much wait, which is half of what makes a leader say "busy".
	maxPutOffBytes = 128 << 20
	giveWayFor     = trailerTick

	maxReplayBacklog = 8 * storeWriteBytes
	// closeGrace is how long Close waits for a store that has failed, and may never return.
	closeGrace = time.Second
)

// trailer moves durable batches into the store, and then frees their memory.
type trailer struct {
	machine *Machine
	// oldest <= stored <= durable <= committed. No view lies before oldest.
	oldest, stored, durable atomic.Pointer[batch]

	rows []rowChange // scratch

	givesWayUntil atomic.Pointer[time.Time]

	due, advanced wake.Signal
	stop, stopped chan struct{}
	stopping      sync.Once
}

func (t *trailer) start(m *Machine, first *batch) {
	t.machine = m
	t.oldest.Store(first)
	t.stored.Store(first)
	t.durable.Store(first)
	if !m.inline {
		t.due, t.advanced = wake.New(), wake.New()
		t.stop, t.stopped = make(chan struct{}), make(chan struct{})
		go t.run()
	}
}

func (t *trailer) waitingBytes() int64 { return t.durable.Load().bytes - t.stored.Load().bytes }

// allow moves the durable mark to the last batch within size.
func (t *trailer) allow(size uint64) {
	last, snapshot := t.durable.Load(), false
	for b := last.next.Load(); b != nil && b.size <= size; b = b.next.Load() {
		last, snapshot = b, snapshot || b.snapshot
	}
	t.durable.Store(last)
	switch {
	case t.machine.inline:
		t.catchUp()
		t.machine.table.sweep(t.oldest.Load().size)
	case snapshot || t.waitingBytes() >= storeWriteBytes:
		t.due.Raise()
	}
}

func (t *trailer) run() {
	defer close(t.stopped)
	ticker := time.NewTicker(trailerTick)
	defer ticker.Stop()
	for ticks := 0; ; {
		select {
		case <-t.due:
		case <-ticker.C:
			if ticks++; ticks%ticksPerSweep == 0 {
				t.machine.table.sweep(t.oldest.Load().size)
			}
		case <-t.stop:
			t.catchUp()
			if err := t.machine.store.close(); err != nil {
				_ = t.machine.failure.set(err)
			}
			return
		}
		if !t.givesWay(time.Now()) {
			t.catchUp()
		}
	}
}

func (t *trailer) givesWay(now time.Time) bool {
	until := t.givesWayUntil.Load()
	return until != nil && now.Before(*until) && t.waitingBytes() < maxPutOffBytes
}

// PutOffStoring leaves the processor to more urgent work for a moment, if memory allows. Any goroutine may call it.
func (m *Machine) PutOffStoring() { m.trailer.givesWayUntil.Store(new(time.Now().Add(giveWayFor))) }

func (t *trailer) catchUp() {
	for goal := t.durable.Load(); t.stored.Load() != goal && t.machine.failure.err() == nil; {
		if err := t.storeNext(goal); err != nil {
			_ = t.machine.failure.set(err)
		}
		t.release()
		t.advanced.Raise()
	}
	t.release()
}

// storeNext writes the net effect of some batches on the way to goal. It never passes a snapshot point.
func (t *trailer) storeNext(goal *batch) error {
	first := t.stored.Load()
	last, rows := first, t.rows[:0]
	for more := true; more; more = last != goal && !last.snapshot && last.bytes-first.bytes < 2*storeWriteBytes {
		last = last.next.Load()
		for _, c := range last.changes {
			if c.slot.row == 0 {
				rows = append(rows, rowChange{key: c.slot.key, previous: c.previous})
				c.slot.row = int32(len(rows))
			}
			rows[c.slot.row-1].value = c.value
		}
	}
	for b := first; b != last; {
		b = b.next.Load()
		for _, c := range b.changes {
			c.slot.row = 0
		}
	}
	at := progress{ledger: t.machine.id, size: last.size, time: last.time, term: last.term, leader: last.leader, sum: *last.sum}
	err := t.machine.store.write(rows, &at)
	clear(rows)
	t.rows = rows
	if err != nil {
		return err
	}
	t.stored.Store(last)
	if last.snapshot {
		return t.machine.store.pin(last.size)
	}
	return nil
}

// release drops batches that the store has and that no view precedes. A batch that is behind
// the store and has no view can never gain one.
func (t *trailer) release() {
	for b := t.oldest.Load(); b != t.stored.Load() && b.views.Load() == 0; {
		b = b.next.Swap(nil) // or a released View that someone keeps would keep every later batch
		t.oldest.Store(b)
		for _, c := range b.changes {
			t.machine.table.release(c)
		}
	}
}

func (t *trailer) close() error {
	if t.machine.inline {
		return nil
	}
	t.stopping.Do(func() { close(t.stop) })
	select {
	case <-t.stopped:
	case <-t.machine.failure.done:
		select {
		case <-t.stopped:
		case <-time.After(closeGrace):
		}
	}
	return t.machine.failure.err()
}
