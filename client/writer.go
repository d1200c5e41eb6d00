package client

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

const (
	// With crowd requests in flight, a batch that is not full waits for company. That spreads about so many
	// evenly over a write's wait, unless they would be over longestLinger apart.
	crowd         = 16
	longestLinger = time.Millisecond

	// calmGap is a few times what signing and sending a request takes.
	calmGap = 150 * time.Microsecond

	// forbiddenPatience is how long a write is sent again to leaders that do not know the client's key.
	forbiddenPatience = 2 * time.Second

	firstPause   = 4 * time.Millisecond
	longestPause = 250 * time.Millisecond
	maxSigners   = 8
	// A signer takes up to this many requests of a long queue at a time, which share a lock and a packet.
	longestRun = 16
)

// writer queues writes, and has them signed and sent to the entry node until each has a result.
type writer struct {
	client  *Client
	helpers helpers
	// resumedAt is when the client last found a leader after an outage that left it a backlog, or 0.
	resumedAt atomic.Int64

	mu        sync.Mutex
	work      sync.Cond // a signer may find something to send
	alarm     *time.Timer
	alarmAt   time.Duration
	stopped   bool
	draining  bool // an outage has ended, and some of its backlog is left
	signers   int
	idle      int
	entry     *node
	lastEntry *node // whose word on the ledger's time serves while there is none
	queue     queue
	order     order
	strays    strays
	patience  patience
	overflow  overflow
	window    window
	flights   []*batch // in no order
	orders    uint64
	pending   int // the cost of all unfinished writes
	flying    int // the cost of the flights that have had no credit
	lastSent  time.Duration
	lastCall  time.Duration
	callGap   time.Duration // the recent mean between calls
	lastWait  time.Duration // of the last flight that was answered

	// All failures of one round count as one.
	round       uint64
	pause       time.Duration
	pausedUntil time.Duration
	holdup      *Error // the cause of the pause
	lie         *Error // the last answer that did not verify, which explains a wait until lieUntil
	lieUntil    time.Duration
}

func (w *writer) start(c *Client) {
	w.client, w.work.L = c, &w.mu
	w.order.last, w.order.held = map[uint64]*place{}, map[*batch]struct{}{}
	w.helpers.start = c.background.Go
	w.alarm = time.AfterFunc(time.Hour, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.alarmAt = 0
		w.rouse()
	})
}

// accept takes all of the writes that are not finished, or none. If nothing else waits, the caller signs and sends
// its own request, which is quicker and cheaper than waking a signer. But calls that come thick and fast may be
// one goroutine's, which would then be all that signs.
func (w *writer) accept(s *submission) (refusal *Error) {
	var own *batch
	var pressed bool
	w.mu.Lock()
	switch {
	case w.stopped:
		refusal = errClosed()
	case !w.makeRoom(s):
		refusal = errFull()
	default:
		w.callGap, w.lastCall = w.callGap+(min(s.began-w.lastCall, 4*calmGap)-w.callGap)/16, s.began
		if w.enqueue(s); w.queue.batches == 1 && (w.callGap > calmGap || len(w.flights) < crowd) {
			own, pressed = w.takeOff(), w.pressed()
		}
		w.rouse()
	}
	w.mu.Unlock()
	if own != nil {
		w.send(pressed, own)
	}
	return refusal
}

// ready tells whether the head of the queue may leave, and sets the alarm if only time is lacking.
func (w *writer) ready() bool {
	if w.queue.first() == nil || w.entry == nil || w.stopped || w.window.holds(w.flying) {
		return false
	}
	at := w.pausedUntil
	if len(w.flights) >= crowd && w.queue.writes < w.client.options.MaxBatch && !w.queue.first().full {
		at = max(at, w.lastSent+min(longestLinger, max(w.window.path, w.window.unloaded, time.Millisecond)/crowd))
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
	run := make([]*batch, 0, longestRun)
	w.mu.Lock()
	for !w.stopped {
		run = run[:0]
		writes, unsigned := 0, false
		for most := min(longestRun, 1+w.queue.batches/2); writes < most; {
			b := w.takeOff()
			if b == nil {
				break
			}
			run, writes, unsigned = append(run, b), writes+len(b.writes), unsigned || b.request.Bodies == nil
		}
		if len(run) == 0 {
			if !w.signAhead() {
				w.idle++
				w.work.Wait()
			}
			continue
		}
		if unsigned { // else there is too little work to share, and signers would only queue for locks
			w.rouse()
		}
		pressed := w.pressed()
		w.mu.Unlock()
		w.send(pressed, run...)
		clear(run)
		w.mu.Lock()
	}
	w.mu.Unlock()
}

// takeOff moves the head of the queue into flight. From here on its writes count as sent.
func (w *writer) takeOff() *batch {
	for w.ready() {
		elapsed := w.client.elapsed()
		l := w.entry.pickToWrite(elapsed)
		if l == nil {
			return nil // the network is about to say that this node has gone, or that it has another link
		}
		b := w.gather()
		if len(b.writes) == 0 {
			continue
		}
		if now := w.entry.requestTime(); b.request == nil || b.request.Expiry < now.Add(requestLifetime/2) {
			b.request, b.ownRequest.Expiry = &b.ownRequest, b.expiry(now)
		}
		for _, p := range b.writes {
			p.unanswered, p.until = p.unanswered+1, max(p.until, b.request.Expiry)
		}
		w.flights, w.flying, w.lastSent = append(w.flights, b), w.flying+b.cost(), elapsed
		b.link, b.round, b.left, b.flying, b.place = l, w.round, elapsed, w.flying, len(w.flights)
		if r := &w.queue.backlog.ration; b.old {
			r.flying += b.cost()
			b.rationed = r.flying
		}
		l.load += b.wireBytes()
		l.node.owed.Add(1)
		return b
	}
	return nil
}

// pressed tells whether the window may soon hold writes back. Until then, credit is not worth its packets.
func (w *writer) pressed() bool { return w.draining || 4*w.flying >= 3*w.window.size }

// send signs flights, unless an earlier signature still serves, and sends them together.
func (w *writer) send(forCredit bool, flights ...*batch) {
	for _, b := range flights {
		if b.request.Bodies == nil {
			w.sign(b.request, b.writes, b.oneBody[:0])
		}
	}
	first := 0 // on this link
	for i, b := range flights {
		b.link.askOnce(protocol.KindAbridge, &b.link.abridged)
		if forCredit && (i+1 == len(flights) || flights[i+1].link != b.link) {
			askCredit(flights[first : i+1])
			first = i + 1
		}
		if _, err := b.link.queue(protocol.KindWrite, b.request, openCall{waiter: b}); err != nil {
			w.failed(b, err, true)
		}
	}
	for _, b := range slices.Backward(flights) {
		b.link.push(true)
	}
}

// land ends a flight, and reports false if it had ended already. The last flight takes its place.
func (w *writer) land(b *batch) bool {
	if b.place == 0 {
		return false
	}
	b.link.load -= b.wireBytes()
	if b.link.node.owed.Add(-1); b.old {
		w.queue.backlog.ration.flying -= b.cost()
	}
	last := len(w.flights) - 1
	moved := w.flights[last]
	w.flights[b.place-1], moved.place = moved, b.place
	w.flights[last], b.place = nil, 0
	if w.flights = w.flights[:last]; !b.credited {
		w.flying -= b.cost()
	}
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

// tick runs once a tick.
func (w *writer) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.client.elapsed()
	// A write that was new as an outage ended, or came later, must not fall behind all of that outage's backlog.
	if w.draining = w.draining && !w.queue.backlog.empty(); !w.draining || w.entry == nil {
		w.queue.age(now)
		w.queue.yieldFrom = 0
	} else if w.queue.yieldFrom != 0 {
		w.queue.yieldFrom = max(w.queue.yieldFrom, now-min(yieldFor, yieldWithin-w.lastWait))
	}
	w.hurryAhead(now)
	w.queue.backlog.ration.tick()
	// To wake a signer for each write that comes in an outage would cost more than signing ahead saves.
	if w.ready() || w.maySignAhead() {
		w.addSigner()
	}
}

func (w *writer) setPath(path time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.window.path = path
}

// redirect names the entry node, or nil. Writes in flight to the lost nodes are sent again at once, without
// waiting for an answer that may never come.
func (w *writer) redirect(entry *node, lost []*node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ended := w.entry == nil
	if w.entry = entry; entry == nil {
		return
	}
	w.round++
	w.lastEntry = entry
	w.hurryAhead(w.client.elapsed())
	if w.window.reset(&w.queue); ended && !w.queue.backlog.empty() {
		now := w.client.elapsed()
		w.resumedAt.Store(int64(now))
		w.draining = true
		w.queue.resume(now)
	}
	w.pause, w.pausedUntil, w.holdup = 0, 0, nil
	for _, b := range slices.Backward(w.flights) {
		if slices.Contains(lost, b.link.node) && w.land(b) {
			w.requeue(b, b.writes, nil)
		}
	}
	w.rouse()
}
