// Package braid carries frames over a long path that loses packets, without waiting for the lost ones.
//
// One TCP connection stops for a round trip at each loss, and then halves its rate. A braid sends its packets in datagrams
// (mail.go), and where those do not pass it deals them out over many connections, its strands (deal.go). Each lane's bytes
// are cut into pieces of one packet, which leave at once. The pieces of a few milliseconds make a block, and parity follows
// them. So the other side rebuilds what is lost or held back, and a quiet lane pays for a few small packets only.
// A path that loses nothing is spared the parity: see bare.go.
//
// Within a lane, frames arrive in order and once, for as long as the braid is open. Strands may come and go.
package braid

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/transport/pace"
	"tidewater.example/tidewater/internal/transport/poll"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// Lanes is how many streams a braid has. The first passes the others, which share the rest evenly.
	Lanes = 3
	// MaxStrands is the most that a braid asks for.
	MaxStrands = 128

	frameLengthSize = 4
	// A lane has room while its queue would leave within queueTime, and is under maxRoom.
	queueTime = 200 * time.Millisecond
	maxRoom   = 1 << 20
	// A braid with this much unsent in a lane is closed, so that it cannot hold memory.
	maxUnsentBytes = 64 << 20
)

var errBacklog = errors.New("too much is waiting to be sent to it")

// Braid is safe for concurrent use.
type Braid struct {
	ctx  context.Context
	fail context.CancelCauseFunc
	now  func() time.Duration
	work wake.Signal // for the sender

	compresses bool
	post       Post // nil if it sends no datagrams

	changing sync.Mutex
	strands  atomic.Pointer[[]*strand]
	queues   [Lanes]queue
	in       receiver
	set      func() *poll.Set // that reads the strands

	reported    atomic.Pointer[report] // the newest, until the sender takes it
	pulse       atomic.Pointer[string] // the same
	news        atomic.Bool            // shards have come since the last report left
	wanted      atomic.Int64
	limit       atomic.Int64
	trip        atomic.Int64
	adopted     atomic.Pointer[Braid] // until the sender takes it
	yields      atomic.Bool
	crowded     atomic.Bool
	crowdedBack atomic.Bool
	mails       atomic.Bool
	mailed      atomic.Bool // a datagram has come
	sentBytes   atomic.Uint64
}

// A queue holds a lane's frames until the sender takes them.
type queue struct {
	mu      sync.Mutex
	frames  []byte
	unsent  atomic.Int64  // bytes, here and with the sender
	stuck   atomic.Bool   // what has been sent is long overdue at the other side
	arrived atomic.Uint64 // blocks, in order
}

// take returns rest and then the queued frames, in buffer if it is not too large to keep.
func (q *queue) take(rest, buffer []byte) []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if cap(buffer) > 2*maxRoom {
		buffer = nil
	}
	buffer = append(append(buffer[:0], rest...), q.frames...)
	if q.frames = q.frames[:0]; cap(q.frames) > 2*maxRoom {
		q.frames = nil
	}
	return buffer
}

// New returns a braid with no strands. It closes when ctx ends.
func New(ctx context.Context) *Braid {
	began := time.Now()
	b := &Braid{now: func() time.Duration { return time.Since(began) }, work: wake.New()}
	b.ctx, b.fail = context.WithCancelCause(ctx)
	b.strands.Store(new([]*strand))
	b.limit.Store(pace.StartRate)
	b.set = sync.OnceValue(b.startSet)
	b.in.delay, b.in.pulse.filled = noDelay, wake.New()
	for lane := range b.in.inboxes {
		b.in.inboxes[lane].filled = wake.New()
	}
	return b
}

// Run sends until the braid closes, and returns why it did. roundTrip is that of the empty path.
func (b *Braid) Run(roundTrip time.Duration) error {
	s, timer := b.newSender(roundTrip), time.NewTimer(0)
	defer timer.Stop()
	for b.ctx.Err() == nil {
		timer.Reset(s.sendDue() - b.now())
		select {
		case <-timer.C:
		case <-b.work:
		case <-b.ctx.Done():
		}
	}
	return context.Cause(b.ctx)
}

// Carry uses conn as a strand until it or the braid ends, and closes it.
func (b *Braid) Carry(conn net.Conn) {
	s := newStrand(conn)
	leaveBBR(s.socket)
	defer s.close()
	defer context.AfterFunc(b.ctx, s.close)()
	b.change(func(strands []*strand) []*strand { return append(strands, s) })
	defer b.change(func(strands []*strand) []*strand {
		return slices.DeleteFunc(strands, func(other *strand) bool { return other == s })
	})
	b.read(s)
}

func (b *Braid) change(edit func([]*strand) []*strand) {
	b.changing.Lock()
	defer b.changing.Unlock()
	strands := edit(slices.Clone(*b.strands.Load()))
	b.strands.Store(&strands)
}

// Shed closes the newest strand. What it was carrying is rebuilt or sent again.
func (b *Braid) Shed() {
	if strands := *b.strands.Load(); len(strands) > 0 {
		strands[len(strands)-1].close()
	}
}

// Send queues the frame that build appends to its argument. It never waits for the network.
func (b *Braid) Send(lane int, build func(buffer []byte) []byte) {
	if b.ctx.Err() != nil {
		return
	}
	q := &b.queues[lane]
	q.mu.Lock()
	start := len(q.frames)
	q.frames = build(append(q.frames, 0, 0, 0, 0))
	size := int64(len(q.frames) - start)
	binary.BigEndian.PutUint32(q.frames[start:], uint32(size-frameLengthSize))
	unsent := q.unsent.Add(size)
	q.mu.Unlock()
	if unsent > maxUnsentBytes {
		b.fail(errBacklog)
	}
	b.work.Raise()
}

// Room returns how many more bytes a lane takes without a long wait.
func (b *Braid) Room(lane int) int {
	return max(0, b.allowance(lane)-b.Unsent(lane))
}

// Full tells whether a lane has used up most of its room. Its senders stop just short of all.
func (b *Braid) Full(lane int) bool { return b.Unsent(lane) >= b.allowance(lane)/2 }

func (b *Braid) allowance(lane int) int {
	if b.queues[lane].stuck.Load() {
		return 0 // the limit has yet to find out
	}
	return min(maxRoom, int(float64(b.limit.Load())*queueTime.Seconds()))
}

// Progress returns a count that grows as a lane's bytes are known to arrive, and whether some are long overdue.
func (b *Braid) Progress(lane int) (arrived uint64, stuck bool) {
	return b.queues[lane].arrived.Load(), b.queues[lane].stuck.Load()
}

// Unsent returns the bytes that wait in a lane.
func (b *Braid) Unsent(lane int) int { return int(b.queues[lane].unsent.Load()) }

// Strands returns how many there are.
func (b *Braid) Strands() int { return len(*b.strands.Load()) }

// Wanted returns how many strands the last minute's traffic calls for, in the busier direction.
func (b *Braid) Wanted() int {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	return max(int(b.wanted.Load()), int(min(b.in.newest.wanted, MaxStrands)))
}

// Limit returns the rate limit, in bytes a second with parity and headers.
func (b *Braid) Limit() int { return int(b.limit.Load()) }

// Trip returns how long the last report, and the packets that it tells of, have taken together. It is zero before the first.
func (b *Braid) Trip() time.Duration { return time.Duration(b.trip.Load()) }

// Adopt takes over what a busier braid has found out about the same path. One that gives way does not rise to its limit.
func (b *Braid) Adopt(other *Braid) { b.adopted.Store(other) }

// Yield says whether the braid takes only the room that others leave on its path.
func (b *Braid) Yield(yields bool) { b.yields.Store(yields) }

// Crowded tells whether the path has lately been full, in either direction.
func (b *Braid) Crowded() bool { return b.crowded.Load() || b.crowdedBack.Load() }

// SentBytes returns how much has been sent, with parity and headers.
func (b *Braid) SentBytes() uint64 { return b.sentBytes.Load() }

// ReceivedBytes is SentBytes for the other direction. It grows several times a second while the other side runs.
func (b *Braid) ReceivedBytes() uint64 {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	return b.in.received
}
