package network

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

// How long a link may be silent while it owes an answer. A live node answers a ping at once, so a slow
// call never costs a connection or a resend, and a dead path costs about half a second.
const (
	pingAfter  = budget.Ping            // plus a round trip
	closeAfter = 300 * time.Millisecond // from the ping, plus two round trips; doubled for each loss since the node last served a call
	maxStrikes = 5
)

// crowdedCalls is more than a steady load keeps open on one link.
const crowdedCalls = 1000

// busyCalls is how many open calls make it likely that another is about to follow.
const busyCalls = 2

// socketRoom is less than any system buffers for a connection.
const socketRoom = 16 << 10

// ErrLinkLost is wrapped by the error of a call that has had no answer, and will have none.
var ErrLinkLost = errors.New("the connection was lost")

// HangUp is why a node has closed a connection. It does not unwrap, so that no call takes the failure for its own answer.
type HangUp struct{ Failure *protocol.Failure }

func (h HangUp) Error() string { return h.Failure.Reason }

// Answer is the end of a call.
type Answer struct {
	Body        []byte
	Err         error // a *protocol.Failure, or one that wraps ErrLinkLost
	Certificate *verifier.Certified
	reminder    bool // it is no answer, and the call is still open
	Crowded     bool // its link has a long backlog of answers to come
}

// Waiter gets exactly one answer, on the link's read loop, unless its call is forgotten first.
type Waiter interface{ Answered(Answer) }

type mailbox chan Answer

func (m mailbox) Answered(a Answer) { m <- a }

// remindedBox is a mailbox that also gets reminders, and has room for one beside the answer.
type remindedBox chan Answer

func (m remindedBox) Answered(a Answer) { m <- a }

type ignored struct{}

func (ignored) Answered(Answer) {}

type openCall struct {
	waiter  Waiter
	patient bool  // the node may rightly sit on it
	behind  int64 // link.queued before it
}

// Link is one connection, over which calls are multiplexed.
type Link struct {
	Node          *Node
	guide         *Node // nil unless it is a detour
	conn          *transport.Conn
	uplink        *uplink       // under conn
	RoundTrip     time.Duration // an upper bound, from the handshake
	load          int           // the bytes of its requests; guarded by the writer's lock
	learning      chan struct{} // full while the node is asked for its lineage; see WithLineage
	unlearnt      atomic.Int64  // how often that has failed
	Proving       chan struct{} // full while a caller asks the node for a certificate, so that others can share that
	buffered      bool          // it is a socket, whose writes do not wait for the reader
	unflushed     atomic.Bool   // conn waits for a call of Flush
	answered      atomic.Bool   // the node has replied to the Hello in some way
	abridged      atomic.Bool   // whether that has been asked for
	queued, taken atomic.Int64  // bytes of all calls, and those that an answer shows the node to have read

	mu        sync.Mutex
	calls     map[uint64]openCall
	lastCall  uint64
	reminded  int           // open calls with a remindedBox
	oldCalls  uint64        // lastCall at the last tick
	swept     uint64        // lastCall at the last sweep
	urgent    int           // open calls that are not patient
	silence   time.Duration // since the last frame or, if later, since the oldest urgent call
	pinged    time.Duration // the silence at which a ping left; 0 if none has
	ahead     int64         // bytes that have yet to leave before that ping does
	uploading bool          // they have begun to, and take more than a tick
	lost      error
	idle      time.Duration // since the last call began
	pieces    uint64        // of frames, as of the last tick
	trickled  atomic.Uint64 // ticks in which a frame kept arriving, and no answer ended
}

// send starts a call and returns its number. If it returns an error, nothing was sent.
func (l *Link) send(kind protocol.Kind, body protocol.Body, call openCall) (uint64, error) {
	defer l.Push(false)
	return l.queue(kind, body, call)
}

// Push sees to it that the queued calls leave. If direct, and the socket is sure to have room, it writes
// them itself, which spares the waking of a thread.
func (l *Link) Push(direct bool) {
	direct = direct && l.buffered && l.queued.Load()-l.taken.Load() <= socketRoom
	if l.unflushed.Load() && l.unflushed.Swap(false) && (!direct || l.conn.Flush()) {
		go l.flush()
	}
}

// Queue starts a call, which leaves with the next Push. If it returns an error, nothing was sent.
func (l *Link) Queue(kind protocol.Kind, body protocol.Body, w Waiter) error {
	_, err := l.queue(kind, body, openCall{waiter: w})
	return err
}

// queue is send without Push.
func (l *Link) queue(kind protocol.Kind, body protocol.Body, call openCall) (uint64, error) {
	l.mu.Lock()
	if l.lost != nil {
		defer l.mu.Unlock()
		return 0, l.lost
	}
	l.lastCall, l.idle = l.lastCall+1, 0
	number := l.lastCall
	call.behind = l.queued.Load()
	l.calls[number] = call
	if _, ok := call.waiter.(remindedBox); ok {
		l.reminded++
	}
	if !call.patient {
		if l.urgent++; l.urgent == 1 && l.pinged == 0 {
			l.silence = 0
		}
	}
	l.mu.Unlock()
	// If this fails, the read loop fails too, and answers the call.
	l.conn.Send(func(b []byte) []byte {
		with := body.Append(protocol.Begin(b, kind, number))
		l.queued.Add(int64(len(with) - len(b)))
		return with
	})
	return number, nil
}

// Ask makes a call that the node should answer soon, and waits for that until ctx ends.
func (l *Link) Ask(ctx context.Context, kind protocol.Kind, body protocol.Body) ([]byte, error) {
	return l.ask(ctx, kind, body, false)
}

func (l *Link) ask(ctx context.Context, kind protocol.Kind, body protocol.Body, patient bool) ([]byte, error) {
	box := make(mailbox, 1)
	number, err := l.send(kind, body, openCall{waiter: box, patient: patient})
	if err != nil {
		return nil, err
	}
	select {
	case a := <-box:
		return a.Body, a.Err
	case <-ctx.Done():
		l.forget(number)
		return nil, fmt.Errorf("%w: %w", ErrLinkLost, ctx.Err())
	}
}

// Abridge asks the node to shorten its replies to writes on this link, unless that has been asked.
func (l *Link) Abridge() {
	if !l.abridged.Load() && !l.abridged.Swap(true) {
		_, _ = l.send(protocol.KindAbridge, protocol.Raw(nil), openCall{waiter: ignored{}})
	}
}

func (l *Link) ping() {
	_, _ = l.send(protocol.KindWatch, &protocol.Watch{}, openCall{waiter: ignored{}})
}

// challenge is a ping that the node must answer in time to keep the link.
func (l *Link) challenge() {
	l.mu.Lock()
	fresh := l.pinged == 0
	if fresh {
		l.pinged = max(l.silence, 1)
	}
	l.mu.Unlock()
	if fresh {
		l.ping()
	}
}

// idleFor notes that time has passed, and returns for how long the link has had no call.
func (l *Link) idleFor(passed time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.calls) == 0 {
		l.idle += passed
	}
	return l.idle
}

// flush writes the calls that have been sent. On a busy link it first lets others that are ready add
// theirs, since a system call costs more than all else in a small call.
func (l *Link) flush() {
	l.mu.Lock()
	busy := l.urgent > busyCalls
	l.mu.Unlock()
	if busy {
		runtime.Gosched()
	}
	for more := true; more; {
		more = l.conn.Flush()
	}
}

// unanswered returns for how long a ping has been.
func (l *Link) unanswered() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pinged == 0 {
		return 0
	}
	return l.silence - l.pinged
}

// owesAnswer tells whether a call is open that the node should answer soon.
func (l *Link) owesAnswer() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.urgent > 0
}

// stillFor is unanswered, but zero for a link whose ping waits behind an upload that has moved.
func (l *Link) stillFor() time.Duration {
	if l.lively() {
		return 0
	}
	return l.unanswered()
}

// lively tells whether the link is open, and has made progress in either direction since its last ping.
func (l *Link) lively() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return (l.pinged == 0 || l.uploading) && l.lost == nil
}

// remind wakes the questions that have been open since the last tick, or all, so that they can think again.
func (l *Link) remind(all bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.oldCalls
	if l.oldCalls = l.lastCall; l.reminded == 0 {
		return
	}
	for number, call := range l.calls {
		if box, ok := call.waiter.(remindedBox); ok && (all || number <= old) && len(box) == 0 {
			box <- Answer{reminder: true}
		}
	}
}

// forget drops a call, so that its answer is ignored.
func (l *Link) forget(number uint64) {
	l.mu.Lock()
	l.take(number)
	l.mu.Unlock()
}

func (l *Link) take(number uint64) Waiter {
	call, ok := l.calls[number]
	delete(l.calls, number)
	if ok && !call.patient {
		l.urgent--
	}
	if _, ok := call.waiter.(remindedBox); ok {
		l.reminded--
	}
	return call.waiter
}

// read delivers answers until the connection ends, and then fails the calls that remain.
func (l *Link) read() {
	l.close(l.deliver())
	l.mu.Lock()
	calls, lost := l.calls, l.lost
	l.calls, l.urgent = nil, 0
	l.mu.Unlock()
	if l.Node.remove(l) && !errors.Is(lost, errIdle) {
		l.Node.challengeAll()
	}
	for _, call := range calls {
		call.waiter.Answered(Answer{Err: lost})
	}
}

func (l *Link) deliver() error {
	var certificate *verifier.Certified
	var abridger protocol.Abridger
	for {
		bytes, err := l.conn.ReadFrame()
		if err != nil {
			return err
		}
		frame, err := protocol.ParseFrame(bytes)
		if err == nil {
			frame, err = abridger.Restore(frame)
		}
		if err != nil {
			return err
		}
		a := Answer{Body: frame.Body, Certificate: certificate}
		switch frame.Kind {
		case protocol.KindReply:
			if frame.Call == 0 {
				l.Node.receivedAt.Store(int64(l.Node.network.elapsed()))
			}
		case protocol.KindCertificate:
			if certificate, err = l.Node.network.config.Verifier.Parse(frame.Body); err != nil {
				return err
			}
			continue
		case protocol.KindFailure:
			failure, err := protocol.ParseFailure(frame.Body)
			if err != nil {
				return err
			}
			if a.Err = failure; frame.Call == 0 {
				return HangUp{failure}
			}
		default:
			return fmt.Errorf("the node sent a frame of unknown kind %d", frame.Kind)
		}
		l.mu.Lock()
		l.silence, l.pinged = 0, 0
		l.taken.Store(max(l.taken.Load(), l.calls[frame.Call].behind))
		w := l.take(frame.Call)
		a.Crowded = l.urgent > crowdedCalls
		l.mu.Unlock()
		if w != nil {
			w.Answered(a)
		}
	}
}

func (l *Link) close(cause error) {
	l.mu.Lock()
	if l.lost == nil {
		l.lost = fmt.Errorf("%w: %w", ErrLinkLost, cause)
	}
	l.mu.Unlock()
	_ = l.conn.Close()
}

// bestTrip needs Network.mu.
func (l *Link) bestTrip() time.Duration {
	if l.Node.up {
		return min(l.RoundTrip, l.Node.roundTrip) // the handshake may have sat out a partition
	}
	return l.RoundTrip
}

// check runs once a tick. It pings a link that has been silent too long, and then closes it. It needs Network.mu.
func (l *Link) check(sent upload) (pinged, closed bool) {
	roundTrip, strikes := l.bestTrip(), l.patience()
	l.mu.Lock()
	// Only what is ahead of the ping counts, since the system of a paused node goes on taking what comes later.
	if l.pinged == 0 {
		l.ahead, l.uploading = sent.waiting, false
	} else if l.ahead > 0 && sent.moved > 0 {
		l.ahead, l.pinged = l.ahead-sent.moved, max(l.pinged, l.silence-roundTrip)
		l.uploading = l.uploading || l.ahead > 0
	}
	if len(l.calls) == 0 || l.lost != nil {
		l.pieces = l.conn.Pieces() // or those of the last answer would pass for an answer to the next ping
		l.mu.Unlock()
		return false, false
	}
	if pieces := l.conn.Pieces(); pieces != l.pieces {
		if l.silence > 0 {
			l.trickled.Add(1)
		}
		l.pieces, l.silence, l.pinged = pieces, 0, 0
	}
	l.silence += tick
	limit := pingAfter + roundTrip
	if l.urgent == 0 {
		limit += watchWait
	}
	ping := l.pinged == 0 && l.silence >= limit
	if ping {
		l.pinged = l.silence
	}
	silence := l.silence
	dead := l.pinged > 0 && silence-l.pinged >= (closeAfter+2*roundTrip)<<strikes
	l.mu.Unlock()
	if ping {
		l.ping()
	} else if dead {
		l.close(errSilent(silence))
	}
	return ping, dead
}
