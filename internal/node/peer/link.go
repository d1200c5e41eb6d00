package peer

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/braid"
)

// A frame on a link's first connection begins with its lane, or with one of these.
const (
	kindPing  = 0x80 + iota
	kindFar   // the sender finds the link long, and wants strands
	kindMoved // plus a lane, whose further frames come by the braid
)

// earlyBytes is what a long link's first connection may carry before its braid is up. The rest waits for the braid.
// TCP sends only about 14 KB in its first round trip, and a lane's later frames would wait for what is left, and so would control frames.
const earlyBytes = 8 << 10

// promptBytes is the most that a sender writes itself. A busy leader's appends are larger, and it has better things to do.
const promptBytes = 1 << 10

var errUnknownFrame = errors.New("it sent a frame of no known kind")

// A link begins as one connection. If it proves long, its frames move to a braid of datagrams or strands,
// each direction by itself. The first connection stays, for pings and so that its closing is seen.
type link struct {
	ctx      context.Context
	close    context.CancelFunc
	conn     *transport.Conn
	report   governance.Report
	supports int
	instance string
	id       [idSize]byte
	dialled  bool // by this node, which then dials the strands too
	began    time.Time
	distance distance
	traffic  atomic.Uint64 // bytes of frames on conn, both ways

	braid   *braid.Braid
	mayMail bool        // both sides take datagrams
	far     atomic.Bool // either side has said so
	moving  sync.Mutex  // keeps a frame from following its lane's kindMoved on conn
	moved   [braid.Lanes]atomic.Bool
	early   int // bytes, counted against earlyBytes
	// strandless is set if the last link to this node waited for strands in vain, so nothing waits for them now.
	strandless bool
	dialing    atomic.Int32 // strands
	// dialAfter is the link's age before which no strand is dialled, since one has failed.
	dialAfter atomic.Int64
	woven     chan struct{} // closed once the braid has a way to try
	weaving   sync.Once

	frames  atomic.Uint64 // that have come on conn
	silence atomic.Int32  // ticks since the last frame came, or -1 while it is being handled
	// delivers is set once the other side has said on conn that all its lanes have moved.
	delivers atomic.Bool
	// outlives is set when another link to the same node ends, until the next frame for the handler comes by this one.
	outlives atomic.Bool

	// The rest is guarded by the mesh's lock.
	heard        uint64 // pieces of frames and bytes of the braid, at the last tick
	braidBytes   uint64
	braidSilence int
	doubt        doubt
	mailedAt     time.Time // the last tick at which it sent datagrams
	lanes        [braid.Lanes]standstill
	joined       bool                  // one of its ends was no voter at first
	yields       bool                  // so its limit says little of the path
	sentBytes    uint64                // at the last tick
	load         uint64                // about what it has sent in the last two, in bytes
	admittedBy   *governance.Directory // against which the report was last checked
}

func newLink(ctx context.Context, conn net.Conn, theirs greeting) *link {
	l := &link{report: theirs.Report, supports: theirs.Supports, instance: theirs.Instance, began: time.Now(), woven: make(chan struct{})}
	l.ctx, l.close = context.WithCancel(ctx)
	l.conn, l.braid = frames(conn, l.close), braid.New(l.ctx)
	if theirs.Compresses {
		l.braid.Compress()
	}
	if trip := braid.KernelRoundTrip(conn); trip >= longTrip { // no proxy hides the distance, so pings need not find it
		l.distance.samples = slices.Repeat([]time.Duration{trip}, firstSamples)
	} else {
		braid.LeaveBBR(conn)
	}
	context.AfterFunc(l.ctx, func() { _ = l.conn.Close() })
	return l
}

func (l *link) send(lane Lane, build func(buffer []byte) []byte) {
	l.moving.Lock()
	defer l.moving.Unlock()
	if lane == Vital {
		if lane = Control; l.braided() {
			l.braid.SendVital(build)
			return
		}
	}
	if !l.moved[lane].Load() && lane != Control && !l.strandless && l.distance.long() {
		frame := build(nil) // its size decides its way
		build = func(buffer []byte) []byte { return append(buffer, frame...) }
		if l.early += len(frame); l.early > earlyBytes {
			l.move(lane)
		}
	}
	if l.moved[lane].Load() {
		l.braid.Send(int(lane), build)
		return
	}
	own := promptBytes
	if lane == Forward { // under load these come thick and fast, and gain by sharing a write
		own = 0
	}
	l.conn.Promptly(own, func() {
		l.conn.Send(func(buffer []byte) []byte {
			before := len(buffer)
			buffer = build(append(buffer, byte(lane)))
			l.traffic.Add(uint64(len(buffer) - before))
			return buffer
		})
	})
}

func (l *link) say(kind byte) {
	l.conn.Send(func(buffer []byte) []byte { return append(buffer, kind) })
}

func (l *link) ping() {
	l.conn.Promptly(promptBytes, func() {
		l.conn.Send(func(buffer []byte) []byte {
			return l.distance.appendPing(append(buffer, kindPing), time.Since(l.began))
		})
	})
}

// move sends a lane's further frames by the braid. The other side holds them until it has read the last on conn.
func (l *link) move(lane Lane) {
	if !l.moved[lane].Swap(true) {
		l.say(kindMoved + byte(lane))
	}
}

func (l *link) moveToBraid() {
	l.moving.Lock()
	defer l.moving.Unlock()
	for lane := range Lane(braid.Lanes) {
		l.move(lane)
	}
}

// braided tells whether all lanes have moved. Control is the last to.
func (l *link) braided() bool { return l.moved[Control].Load() }

func (l *link) needsStrands() bool { return l.moved[Replicate].Load() || l.moved[Forward].Load() }

func (l *link) room(lane Lane) int {
	if l.moved[lane].Load() {
		return l.braid.Room(int(lane))
	}
	return max(0, laneBytes-l.conn.Unsent())
}

// unsent counts all lanes of a link that is one connection.
func (l *link) unsent(lane Lane) int {
	if l.moved[lane].Load() {
		return l.braid.Unsent(int(lane))
	}
	return l.conn.Unsent()
}

// misjudged tells whether a link that passed for long, perhaps while a machine was overloaded, has proved short.
// One connection would serve it better, so a new link is dialled to replace it.
func (l *link) misjudged() bool {
	return l.far.Load() && l.distance.known() && l.distance.roundTrip() < longTrip/2
}

func (l *link) full() bool {
	if l.needsStrands() {
		return l.braid.Full(int(Replicate)) || l.braid.Full(int(Forward))
	}
	return l.room(Replicate) == 0
}

// limit returns zero for a link that has none.
func (l *link) limit() int {
	if !l.braided() {
		return 0
	}
	return l.braid.Limit()
}

// run hands frames to the handler until the link ends, and returns why if the other side is at fault.
// When it returns, the handler has no call under way.
func (l *link) run(handler Handler) error {
	var parts sync.WaitGroup
	var broken error
	parts.Go(func() {
		select {
		case <-l.woven:
			if err := l.braid.Run(l.distance.roundTrip()); l.ctx.Err() == nil {
				broken = err
			}
			l.close()
		case <-l.ctx.Done():
		}
	})
	var delivering [braid.Lanes]bool
	err := l.read(handler, func(lane Lane) {
		if delivering[lane] {
			return
		}
		delivering[lane] = true
		receive := func(frame []byte) error { return handler.Receive(l.report.Node, lane, frame) }
		parts.Go(func() { l.braid.Deliver(int(lane), maxFrameSize, receive) })
		if lane == Control {
			l.delivers.Store(true)
			parts.Go(func() { l.braid.DeliverPulses(receive) })
		}
	})
	l.close()
	parts.Wait()
	return errors.Join(err, broken)
}

func (l *link) read(handler Handler, deliverBraid func(Lane)) error {
	for {
		frame, ended := l.conn.ReadFrame()
		var err error
		switch {
		case ended != nil:
			return nil
		case len(frame) == 0:
			err = errUnknownFrame
		case frame[0] < braid.Lanes:
			l.silence.Store(-1)
			l.traffic.Add(uint64(len(frame)))
			err = handler.Receive(l.report.Node, Lane(frame[0]), frame[1:])
		case frame[0] == kindPing:
			err = l.distance.takePing(frame[1:], time.Since(l.began), l.traffic.Load())
		case frame[0] == kindFar:
			l.far.Store(true)
		case frame[0]-kindMoved < braid.Lanes:
			deliverBraid(Lane(frame[0] - kindMoved))
		default:
			err = errUnknownFrame
		}
		if err != nil {
			return err
		}
		l.silence.Store(0)
		l.frames.Add(1)
	}
}

// weave has the braid begin to send.
func (l *link) weave() { l.weaving.Do(func() { close(l.woven) }) }

// yield says whether the link gives way to others, as one does that no commit waits for.
func (l *link) yield(yields bool) {
	l.yields = yields
	l.braid.Yield(yields)
}

// carry uses conn as a strand until it ends.
func (l *link) carry(conn net.Conn) {
	l.weave()
	if l.braid.Strands() >= leastStrands {
		l.moveToBraid() // without waiting for the tick
	}
	l.braid.Carry(conn)
	// A process that ends closes them all, and any one of those packets can be lost.
	if l.braided() && l.braid.Strands() == 0 {
		l.close()
	}
}

// A standstill counts the ticks for which none of what a lane has sent is known to have arrived.
type standstill struct {
	arrived    uint64
	ticks      int
	heardTicks int // the last of those in a row in which the link was not silent
}

// stalled is called at each tick, and tells whether a lane has stood still for too long. Whatever the cause, and
// however lively the other lanes are, a new link starts afresh. On a path that overflows its handshakes would
// only add to the crowd, so there it waits longer.
func (l *link) stalled() (stalled bool) {
	patience := stalledTicks
	if l.braid.Crowded() {
		patience *= 4
	}
	for lane := range l.lanes {
		s := &l.lanes[lane]
		if arrived, stuck := l.braid.Progress(lane); !stuck || arrived != s.arrived {
			*s = standstill{arrived: arrived}
		} else if s.ticks, s.heardTicks = s.ticks+1, s.heardTicks+1; l.doubt.quiet >= pingTicks {
			s.heardTicks = 0
		}
		stalled = stalled || s.ticks >= patience
	}
	return stalled
}

// deliveredBytes counts the braid's signs of life. They are none until conn has said that the lanes have moved: if it died
// before that, they would keep up a link that delivers nothing.
func (l *link) deliveredBytes() uint64 {
	if !l.delivers.Load() {
		return 0
	}
	return l.braid.ReceivedBytes()
}

// silent is called at each tick, and tells whether the link has been silent for too long.
func (l *link) silent() bool {
	braidBytes := l.braid.ReceivedBytes()
	if l.braidSilence++; braidBytes != l.braidBytes || !l.needsStrands() {
		l.braidBytes, l.braidSilence = braidBytes, 0
	}
	silence := l.silence.Load()
	if heard := l.conn.Pieces() + l.deliveredBytes(); heard != l.heard && silence > 0 { // a large frame may still be arriving
		l.silence.CompareAndSwap(silence, 0)
		l.heard, silence = heard, 0
	}
	if silence >= 0 {
		l.silence.CompareAndSwap(silence, silence+1)
	}
	// Pings alone must not keep up a link whose strands carry nothing.
	return silence >= silentTicks || l.braidSilence >= 2*silentTicks
}
