package client

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

const (
	// requestLifetime is the longest, in ledger time, that a copy that got no answer may still be saved.
	requestLifetime = protocol.RequestLifetime
	// A write's cost is its size plus writeCost, so that one figure bounds both bytes and numbers.
	writeCost = 512
)

// batch is one attempt to send some writes as a request. It begins with writes of one submission,
// and others join it while it is held or as it leaves. It does not change once it is in flight.
type batch struct {
	writer  *writer
	order   uint64
	began   time.Duration // by Client.elapsed, when its first write was submitted
	writes  []*pending
	bytes   int
	full    bool           // it travels as it is
	request *entry.Request // signed ahead or for an earlier attempt, or else once it is sent

	waits    int  // how many of its writes' places hold it out of the queue
	waiting  bool // it is in the backlog, and not at the front
	hurried  bool // a new write waits for it
	old      bool // it has left the backlog, and counts against its ration
	rationed int  // what did so when it left
	link     *link
	credited bool          // it no longer counts in writer.flying
	round    uint64        // writer.round when it left
	left     time.Duration // when it did
	flying   int           // writer.flying then
	place    int           // in writer.flights, counted from 1; 0 if it is not in flight

	// Room for the usual case, so that a write which is signed alone takes no allocations for it.
	ownRequest entry.Request
	oneWrite   [1]*pending
	oneBody    [1][]byte
}

func (b *batch) cost() int { return b.bytes + writeCost*len(b.writes) }

// wireBytes guesses the bytes of its request or of the reply, whichever is larger.
func (b *batch) wireBytes() int { return 600 + b.bytes }

// expiry runs from when the writes were submitted. The oldest are still left two thirds of a lifetime. It needs writer.mu.
func (b *batch) expiry(now entry.Time) entry.Time {
	wanted := now.Add(requestLifetime - min(b.writer.client.elapsed()-b.began, requestLifetime/3))
	return b.writer.strays.expiry(b.writes, wanted, now)
}

// fits tells whether more writes may share b's signature.
func (b *batch) fits(first *pending, writes, bytes int) bool {
	return !b.full && b.hasRoom(first, writes, bytes, b.writer.client.options.MaxBatch)
}

// hasRoom tells whether a request of at most so many writes can hold these after b's.
func (b *batch) hasRoom(first *pending, writes, bytes, most int) bool {
	return max(len(first.body), len(b.writes[0].body)) <= entry.MaxBatchedBodySize && b.writes[0].governing == first.governing &&
		len(b.writes)+writes <= most && b.bytes+bytes <= entry.MaxRequestSize
}

func (b *batch) add(writes ...*pending) {
	b.writes = append(b.writes, writes...)
	for _, p := range writes {
		b.bytes += len(p.body)
	}
	b.full = len(b.writes) >= b.writer.client.options.MaxBatch || len(writes[0].body) > entry.MaxBatchedBodySize
}

func (b *batch) dropFinished() {
	b.writes = slices.DeleteFunc(b.writes, func(p *pending) bool {
		if p.finished {
			b.bytes, b.request = b.bytes-len(p.body), nil
		}
		return p.finished
	})
}

// enqueue cuts a submission into batches. It needs w.mu.
func (w *writer) enqueue(s *submission) {
	var open *batch
	for i := range s.writes {
		p := &s.writes[i]
		if p.finished {
			continue
		}
		if open == nil || !open.fits(p, 1, len(p.body)) {
			next := &s.firstBatch
			if open != nil {
				w.admit(open)
				next = new(batch)
			}
			w.orders++
			open, next.writer, next.order, next.began = next, w, w.orders, s.began
			open.writes = slices.Grow(open.oneWrite[:0], min(len(s.writes)-i, w.client.options.MaxBatch))
		}
		open.add(p)
		w.pending += len(p.body) + writeCost
		s.unfinished++
	}
	if open != nil {
		w.admit(open)
		w.watch(s)
	}
}

// gather takes the next batch from the queue, and joins to it those behind it that fit. It needs w.mu.
func (w *writer) gather() *batch {
	b := w.queue.first()
	w.queue.take(b)
	for !b.full && w.queue.batches > 0 {
		next := w.queue.first()
		if next == nil || next.full || !b.fits(next.writes[0], len(next.writes), next.bytes) {
			break
		}
		w.queue.take(next)
		b.add(next.writes...)
		b.began, b.old = min(b.began, next.began), b.old || next.old
	}
	b.dropFinished()
	return b
}
