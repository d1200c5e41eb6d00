package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

const (
	watchWait        = 2 * time.Second
	dialTimeout      = 3 * time.Second
	firstRedial      = 10 * time.Millisecond
	longestRedial    = time.Second
	eagerRedial      = 250 * time.Millisecond // with no leader in reach
	longestRoundTrip = 250 * time.Millisecond // a slower handshake tells of a stall, not of distance
	strikeLifetime   = 10 * time.Second
	// DistrustFor is how long a node whose answer did not verify is passed over.
	DistrustFor = 500 * time.Millisecond
)

// endpoint is where a node is, and how to know it. A seed has only an address.
type endpoint struct {
	Name, Owner, address string
	key                  sig.PublicKey
}

// Node is the client's standing contact with one node. It keeps a Watch open there, so the client
// learns of a new leader when the node does, and is already connected to whichever node next takes its writes.
type Node struct {
	endpoint
	Trusted bool // the profile takes its word alone
	network *Network
	life    context.Context
	end     context.CancelFunc
	wake    wake.Signal // cuts short the wait to dial again

	links   atomic.Pointer[[]*Link] // those that are open; replaced under Network.mu
	guide   atomic.Pointer[Node]    // nil unless it is reached by a detour
	distant atomic.Bool
	spread  spread
	filling atomic.Bool
	tooOld  atomic.Bool
	served  atomic.Bool  // it has answered a call other than a Watch since the last tick
	wrote   atomic.Bool  // it has answered a write since the last tick
	prompt  atomic.Bool  // and in good time
	slowest atomic.Int64 // the longest that one of those took
	answers atomic.Int64 // to writes, since its last race
	owed    atomic.Int64 // requests that it has yet to answer
	clock   atomic.Int64 // its ledger time less the client's elapsed milliseconds
	ceiling atomic.Int64 // the most of that by which a request is dated; see boundClock
	settled atomic.Int64 // see protocol.Pulse.Settled

	disputed    atomic.Int64 // see protocol.Pulse.Disputed
	provingTime atomic.Bool

	farFromLeader atomic.Bool // by its last Pulse

	seconded     atomic.Int32 // its questions that have been put to another node too
	shunnedUntil atomic.Int64 // see outrun
	receivedAt   atomic.Int64 // see receiving

	// Guarded by Network.mu.
	up           bool // it has answered a Watch on a link that is still open
	outlook      protocol.Outlook
	roundTrip    time.Duration
	lot          int64         // the lowest of equally near nodes is used; drawn at random, so that clients spread
	trouble      error         // why it is not up; nil until the first attempt ends
	dialledAt    time.Duration // when the attempt began that has ended in trouble
	distrusted   time.Duration
	contradicted bool // see contradicted
	strikes      int  // links closed for silence lately
	lastStrike   time.Duration
	inDoubt      bool // see checkDoubt
	spare        *spare
	endDial      context.CancelFunc // of its own goroutine, once a detour has made that needless
	triedDetour  time.Duration
	detourFailed bool // since it was last up, and while the client has kept asking for detours
	guiding      guiding

	triedAsReserve reserveTry
	fitness
}

func (n *Node) run() {
	pause := firstRedial
	for n.life.Err() == nil {
		began := n.network.elapsed()
		l, err := n.firstLink()
		if err == nil {
			n.guide.Store(l.guide)
			n.enlist(l)
			err = n.watch(l)
			l.close(err)
		}
		n.network.setDown(n, began, err)
		n.guide.Store(nil)
		switch led := !n.network.wanted(n); {
		case led && n.Name == "":
			pause = 30 * longestRedial
		case n.network.elapsed()-began > eagerRedial:
			pause = firstRedial
		case !led:
			pause = min(pause, eagerRedial)
		}
		n.network.Sleep(pause/2+rand.N(pause/2), n.wake)
		pause = min(2*pause, longestRedial)
	}
}

// firstLink returns the link on which the node is to be watched: the spare, or else a new one.
func (n *Node) firstLink() (*Link, error) {
	ctx, cancel := context.WithCancel(n.life)
	defer cancel()
	n.network.mu.Lock()
	if s := n.spare; s != nil && s.guided && s.link == nil { // it may be hanging on a guide that has gone
		n.dropSpare()
	}
	s := n.spare
	if n.endDial = cancel; s != nil && s.detour && s.link == nil {
		s = nil
	} else {
		n.spare = nil
	}
	n.network.mu.Unlock()
	if s == nil {
		return n.openAgain(ctx)
	}
	defer context.AfterFunc(ctx, s.cancel)()
	<-s.done
	return s.link, s.err
}

// openAgain is open for the standing contact, whose dials get company only while writes may be waiting for them.
func (n *Node) openAgain(ctx context.Context) (*Link, error) {
	return n.open(ctx, n.guide.Load(), func() bool { return n.network.wanted(n) })
}

// open returns a new link, which takes no calls until it is enlisted. Whoever answers under another key may be the
// node's successor, so it is asked for the directory, which proves itself, and for nothing else.
func (n *Node) open(ctx context.Context, guide *Node, wanted func() bool) (_ *Link, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var h handshake
	if guide == nil {
		h, err = n.connect(ctx, transport.ClientProtocol, wanted)
	} else {
		h, err = n.connectBy(ctx, guide)
	}
	if err != nil {
		return nil, err
	}
	return n.linkOver(ctx, h)
}

func (n *Node) linkOver(ctx context.Context, h handshake) (*Link, error) {
	w := n.network
	l := &Link{Node: n, guide: h.guide, uplink: &uplink{Conn: h.conn}, calls: map[uint64]openCall{}, learning: make(chan struct{}, 1), Proving: make(chan struct{}, 1)}
	_, l.buffered = h.conn.NetConn().(syscall.Conn)
	l.conn = transport.NewFlushedConn(l.uplink, protocol.MaxReplySize, func() { l.unflushed.Store(true) })
	l.RoundTrip = min(h.trip, longestRoundTrip)
	release := context.AfterFunc(n.life, func() { l.close(errors.New("the client has left this node")) })
	w.config.Background.Go(func() {
		l.read()
		release()
	})
	if h.key != n.key {
		err := errors.Join(errOtherKey(n), w.refresh(ctx, l))
		l.close(err)
		return nil, err
	}
	l.greet()
	return l, nil
}

func errOtherKey(n *Node) error {
	return fmt.Errorf("%s answers under a key that is not this node's", n.address)
}

func (n *Node) enlist(l *Link) {
	n.change(func(links []*Link) []*Link {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.lost != nil {
			return links
		}
		return append(links, l)
	})
}

// watch follows the node's outlook until the link fails.
func (n *Node) watch(l *Link) error {
	var call protocol.Watch
	var checked merkle.Hash
	greeted := n.network.elapsed()
	n.checkRelease(l)
	for roundTrip := l.RoundTrip; ; {
		asked := n.network.elapsed()
		if asked-greeted > greetEvery {
			greeted = asked
			l.greet()
		}
		body, err := l.ask(n.life, protocol.KindWatch, &call, call.Wait > 0)
		if err != nil {
			return err
		}
		pulse, err := protocol.ParsePulse(body)
		if err != nil {
			return err
		}
		n.settled.Store(int64(pulse.Settled))
		n.disputed.Store(int64(pulse.Disputed))
		n.farFromLeader.Store(pulse.Trip >= equallyNear)
		// A node that has just started tells the date of its last entry, in release 0.5.0 even as it first names a leader.
		// Requests dated by that would expire at once. So time goes back only on the word of a node that had a leader already.
		if call.Known.Leader != "" || pulse.Time > n.time() {
			n.setTime(pulse.Time)
		}
		// A Watch that ran its full time measures the distance. Queues only ever add to that.
		if extra := n.network.elapsed() - asked - call.Wait; extra > 0 && (call.Wait == 0 || pulse.Outlook == call.Known) {
			roundTrip = min(roundTrip, extra)
		}
		n.network.setUp(n, pulse.Outlook, roundTrip)
		if pulse.Directory != checked && n.network.follow(n.life, l, pulse.Directory) {
			checked = pulse.Directory
		}
		call = protocol.Watch{Known: pulse.Outlook, Wait: watchWait}
	}
}

func (n *Node) noteServed() {
	if !n.served.Load() { // spares the cache line
		n.served.Store(true)
	}
}

func (n *Node) setTime(t entry.Time) { n.clock.Store(int64(t) - n.network.elapsed().Milliseconds()) }

// time returns the present ledger time, by this node's last word on it.
func (n *Node) time() entry.Time { return entry.Time(n.clock.Load()).Add(n.network.elapsed()) }

func (n *Node) openLinks() []*Link {
	if links := n.links.Load(); links != nil {
		return *links
	}
	return nil
}

func (n *Node) change(edit func([]*Link) []*Link) {
	network := n.network
	network.mu.Lock()
	defer network.mu.Unlock()
	links := edit(slices.Clone(n.openLinks()))
	n.links.Store(&links)
	if len(links) <= 1 {
		network.update()
	}
}

// remove tells whether the link was enlisted.
func (n *Node) remove(l *Link) (was bool) {
	n.change(func(links []*Link) []*Link {
		was = slices.Contains(links, l)
		return slices.DeleteFunc(links, func(other *Link) bool { return other == l })
	})
	return was
}
