package client

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

const (
	// requestLifetime is the longest, in ledger time, that a copy that got no answer may still be saved.
	requestLifetime = 30 * time.Second

	// A write's cost is its size plus writeCost, so that one figure bounds both bytes and numbers.
	writeCost  = 512
	maxPending = 128 << 20 // past this, new writes fail at once
	maxWindow  = 48 << 20  // of writes in flight; if they are small, about what a leader lets one member queue

	// With crowd requests in flight, a batch that is not full waits up to linger for company.
	crowd  = 16
	linger = time.Millisecond

	// forbiddenPatience is how long a write is sent again to leaders that do not know the client's key.
	forbiddenPatience = 2 * time.Second

	firstPause   = 4 * time.Millisecond
	longestPause = 250 * time.Millisecond
	maxSigners   = 8
)

// batch is one attempt to send some writes as a request. It does not change once it is in flight.
type batch struct {
	writer  *writer
	order   uint64
	began   time.Duration // by Client.elapsed, when its first write was submitted
	writes  []*pending
	bytes   int
	full    bool           // it takes no more writes
	request *entry.Request // signed ahead or for an earlier attempt, or else once it is sent

	link  *link
	round uint64 // writer.round when it left
	place int    // in writer.flights, counted from 1; 0 if it is not in flight

	oneWrite [1]*pending // room for writes, if each is signed alone
}

func (b *batch) cost() int { return b.bytes + writeCost*len(b.writes) }

// expiry runs from when the writes were submitted, since after an outage the leader takes the earliest first.
// The oldest are still left two thirds of a lifetime.
func (b *batch) expiry(now entry.Time) entry.Time {
	return now.Add(requestLifetime - min(b.writer.client.elapsed()-b.began, requestLifetime/3))
}

// writer queues writes, and has them signed and sent to the entry node until each has a result.
type writer struct {
	client  *Client
	helpers helpers

	mu        sync.Mutex
	work      sync.Cond // a signer may find something to send
	alarm     *time.Timer
	alarmAt   time.Duration
	stopped   bool
	signers   int
	idle      int
	entry     *node
	lastEntry *node // whose word on the ledger's time serves while there is none
	queue     queue
	patience  patience
	flights   []*batch // in no order
	orders    uint64
	pending   int // the cost of all unfinished writes
	flying    int // the cost of the flights
	lastSent  time.Duration

	// A node's "busy" halves the window and success widens it, so overload causes few resends. All
	// failures of one round count as one.
	window      int
	busyAt      time.Duration
	round       uint64
	pause       time.Duration
	pausedUntil time.Duration
	holdup      *Error // the cause of the pause
	lie         *Error // the last answer that did not verify, which explains a wait until lieUntil
	lieUntil    time.Duration
}

func (w *writer) start(c *Client) {
	w.client, w.work.L, w.window = c, &w.mu, maxWindow
	w.helpers.start = c.background.Go
	w.alarm = time.AfterFunc(time.Hour, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.alarmAt = 0
		w.rouse()
	})
}

// accept takes all of the writes that are not finished, or none. While the client is quiet, the caller
// signs and sends its own request, which is quicker than waking a signer.
func (w *writer) accept(s *submission) (refusal *Error) {
	var own *batch
	w.mu.Lock()
	switch {
	case w.stopped:
		refusal = errClosed()
	case w.pending > maxPending:
		refusal = errorf(NotNow, RuleBusy, "this client has too many writes waiting")
	default:
		if w.enqueue(s); w.queue.len() == 1 && len(w.flights) < crowd {
			own = w.takeOff()
		}
		w.rouse()
	}
	w.mu.Unlock()
	if own != nil {
		w.send(own)
	}
	return refusal
}

func (w *writer) enqueue(s *submission) {
	writes, open := s.writes, w.queue.newest()
	if open != nil {
		// Writes that were submitted together stay together.
		bytes := open.bytes
		for i := range writes {
			bytes += len(writes[i].body)
		}
		open.full = open.full || len(open.writes)+len(writes) > w.client.options.MaxBatch || bytes > entry.MaxRequestSize
	}
	for i := range writes {
		p := &writes[i]
		if p.finished {
			continue
		}
		alone := len(p.body) > entry.MaxBatchedBodySize
		if open == nil || open.full || alone || open.writes[0].governing != p.governing || open.bytes+len(p.body) > entry.MaxRequestSize {
			if open != nil {
				open.full = true
			}
			w.orders++
			open = &batch{writer: w, order: w.orders, began: w.client.elapsed()}
			open.writes = slices.Grow(open.oneWrite[:0], min(len(writes)-i, w.client.options.MaxBatch))
			w.queue.pushFresh(open)
		}
		open.writes, open.bytes = append(open.writes, p), open.bytes+len(p.body)
		open.full = alone || len(open.writes) == w.client.options.MaxBatch
		w.pending += len(p.body) + writeCost
		s.unfinished++
	}
	if s.unfinished > 0 {
		w.watch(s)
	}
}

// ready tells whether the head of the queue may leave, and sets the alarm if only time is lacking.
func (w *writer) ready() bool {
	if w.queue.len() == 0 || w.entry == nil || w.stopped || w.flying > 0 && w.flying >= w.window {
		return false
	}
	at := w.pausedUntil
	if !w.queue.first().full && len(w.flights) >= crowd {
		at = max(at, w.lastSent+linger)
	}
	if at == 0 {
		return true
	}
	now := w.client.elapsed()
	if now >= at {
		w.pausedUntil = 0
		return true
	}
	if w.alarmAt == 0 || at < w.alarmAt {
		w.alarmAt = at
		w.alarm.Reset(at - now)
	}
	return false
}

// rouse sees to it that a signer takes the head of the queue, if that may leave.
func (w *writer) rouse() {
	if w.ready() {
		w.addSigner()
	}
}

func (w *writer) addSigner() {
	switch {
	case w.idle > 0:
		w.idle--
		w.work.Signal()
	case w.signers < min(maxSigners, runtime.GOMAXPROCS(0)):
		w.signers++
		w.client.background.Go(w.runSigner)
	}
}

func (w *writer) runSigner() {
	w.mu.Lock()
	for !w.stopped {
		if b := w.takeOff(); b != nil {
			if b.request.Bodies == nil { // else there is too little work to share, and signers would only queue for locks
				w.rouse()
			}
			w.mu.Unlock()
			w.send(b)
			w.mu.Lock()
		} else if !w.signAhead() {
			w.idle++
			w.work.Wait()
		}
	}
	w.mu.Unlock()
}

// takeOff moves the head of the queue into flight. From here on its writes count as sent.
func (w *writer) takeOff() *batch {
	for w.ready() {
		b := w.queue.first()
		if b.link = w.entry.pick(); b.link == nil {
			return nil // the network is about to say that this node has gone
		}
		w.queue.dropFirst()
		if b.dropFinished(); len(b.writes) == 0 {
			continue
		}
		now := w.entry.time()
		if b.request == nil || b.request.Expiry < now.Add(requestLifetime/2) {
			b.request = &entry.Request{Expiry: b.expiry(now)}
		}
		for _, p := range b.writes {
			p.unanswered, p.until = p.unanswered+1, max(p.until, b.request.Expiry)
		}
		w.flights, w.flying, w.lastSent = append(w.flights, b), w.flying+b.cost(), w.client.elapsed()
		b.round, b.place = w.round, len(w.flights)
		b.link.node.owed.Add(1)
		return b
	}
	return nil
}

func (b *batch) dropFinished() {
	b.writes = slices.DeleteFunc(b.writes, func(p *pending) bool {
		if p.finished {
			b.bytes, b.request = b.bytes-len(p.body), nil
		}
		return p.finished
	})
}

// send signs a flight, unless an earlier signature still serves, and sends it.
func (w *writer) send(b *batch) {
	if b.request.Bodies == nil {
		w.sign(b.request, b.writes)
	}
	b.link.askOnce(protocol.KindAbridge, &b.link.abridged)
	if _, err := b.link.send(protocol.KindWrite, b.request, openCall{waiter: b}); err != nil {
		w.failed(b, err, true)
	}
}

// land ends a flight, and reports false if it had ended already. The last flight takes its place.
func (w *writer) land(b *batch) bool {
	if b.place == 0 {
		return false
	}
	b.link.node.owed.Add(-1)
	last := len(w.flights) - 1
	moved := w.flights[last]
	w.flights[b.place-1], moved.place = moved, b.place
	w.flights[last], b.place = nil, 0
	w.flights, w.flying = w.flights[:last], w.flying-b.cost()
	return true
}

// requeue queues another attempt at some writes of a flight. request is the flight's, if it covers
// exactly these and no signer can still be at work on it.
func (w *writer) requeue(b *batch, writes []*pending, request *entry.Request) {
	again := &batch{writer: w, order: b.order, began: b.began, writes: slices.Clone(writes), full: true, request: request}
	for _, p := range writes {
		again.bytes += len(p.body)
	}
	w.queue.pushAgain(again)
}

// redirect names the entry node, or nil. Writes in flight to the lost nodes are sent again at once, without
// waiting for an answer that may never come.
func (w *writer) redirect(entry *node, lost []*node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.entry = entry; entry == nil {
		return
	}
	w.round++
	w.lastEntry = entry
	w.window, w.pause, w.pausedUntil, w.holdup = maxWindow, 0, 0, nil
	for _, b := range slices.Backward(w.flights) {
		if slices.Contains(lost, b.link.node) && w.land(b) {
			w.requeue(b, b.writes, nil)
		}
	}
	w.rouse()
}
