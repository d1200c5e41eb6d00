package state

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// The trailer writes to the store when this much is waiting, and at each tick. Ticks vary by half, so that nodes that
	// have started together are not all busy at the same moments.
	storeWriteBytes = 4 << 20
	trailerTick     = 100 * time.Millisecond

	maxReplayBacklog = 8 * storeWriteBytes
	// closeGrace is how long Close waits for a store whose failure ends the process, and which may never return.
	closeGrace = time.Second
)

// trailer moves durable batches into the store, and then lets go of them.
type trailer struct {
	machine *Machine
	// oldest <= stored <= durable <= committed. No view lies before oldest.
	oldest, stored, durable atomic.Pointer[batch]
	dropping                sync.RWMutex // held to move oldest, and to look for a batch by its size

	saving    saving
	pinWanted atomic.Bool
	changes   netChanges // scratch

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
	case snapshot || t.waitingBytes() >= storeWriteBytes:
		t.due.Raise()
	}
}

func (t *trailer) run() {
	defer close(t.stopped)
	ticker := time.NewTicker(trailerTick)
	defer ticker.Stop()
	for {
		select {
		case <-t.due:
		case <-ticker.C:
			ticker.Reset(trailerTick/2 + rand.N(trailerTick))
		case <-t.stop:
			t.catchUp()
			if err := t.machine.store.close(); err != nil {
				_ = t.machine.failure.set(err)
			}
			return
		}
		t.catchUp()
	}
}

func (t *trailer) catchUp() {
	for goal := t.durable.Load(); t.stored.Load() != goal && t.machine.failure.err() == nil; {
		t.try(func() error { return t.storeNext(goal) })
		t.release()
		t.advanced.Raise()
		t.try(t.saveIfDue)
	}
	t.release()
	t.try(t.saveIfDue)
	// The genesis is no root entry, and so vouches for no rows.
	if size := t.stored.Load().size; t.pinWanted.Swap(false) && size > 1 {
		t.try(func() error { return t.machine.store.pin(size) })
	}
}

// try runs a step unless the machine has stopped, and stops it if the step fails.
func (t *trailer) try(step func() error) {
	if t.machine.failure.err() != nil {
		return
	}
	if err := step(); err != nil {
		_ = t.machine.failure.set(err)
	}
}

// storeNext writes the net effect of some batches on the way to goal. It never passes a snapshot point.
func (t *trailer) storeNext(goal *batch) error {
	first := t.stored.Load()
	last := first.next.Load()
	for last != goal && !last.snapshot && last.bytes-first.bytes < 2*storeWriteBytes {
		last = last.next.Load()
	}
	at := progress{ledger: t.machine.id, size: last.size, time: last.time, term: last.term, leader: last.leader, sum: *last.sum}
	if err := t.machine.store.write(t.changes.inPieces(t.machine.log, first.end, last.end), &at); err != nil {
		return err
	}
	t.stored.Store(last)
	if last.snapshot {
		return t.machine.store.pin(last.size)
	}
	return nil
}

// release drops batches that the store has, that no view precedes and that are no longer recent. Only ViewAt can give
// a view to a batch that is behind the store and has none.
func (t *trailer) release() {
	t.dropping.Lock()
	defer t.dropping.Unlock()
	for b := t.oldest.Load(); b != t.stored.Load() && b.views.Load() == 0 && !t.machine.isRecent(b); {
		b = b.next.Swap(nil) // or a released View that someone keeps would keep every later batch
		b.previous = nil
		t.oldest.Store(b)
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
		// After these failures the folder is opened again, and no two stores may write to it.
		if err := t.machine.failure.err(); errors.Is(err, ErrDamaged) || errors.Is(err, disk.ErrRemoved) {
			<-t.stopped
		}
		select {
		case <-t.stopped:
		case <-time.After(closeGrace):
		}
	}
	return t.machine.failure.err()
}
