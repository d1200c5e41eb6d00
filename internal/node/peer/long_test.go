package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// A farPair is n1 and n2, with a proxy between them that delays what n1 sends.
type farPair struct {
	one, two *Mesh
	heard    diary // by n1
	got      *counter
	kill     func()      // n2's connections
	near     atomic.Bool // ends the delay
	refusing atomic.Bool // strands
	mu       sync.Mutex
	wires    []*wire // in the order of their dialling
}

// A wire is one connection through the proxy. A stalled one passes nothing more from n1.
type wire struct {
	net.Conn
	stalled atomic.Bool
}

// counter is a Handler that wants each lane's frames to be those of numbered, from 0 on.
type counter struct {
	t       *testing.T
	next    [3]atomic.Uint32
	changes atomic.Int32
	held    sync.Mutex // stops the Replicate lane
}

// numbered returns a frame that compression cannot shrink.
func numbered(n uint32) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], n)
	filling := make([]byte, n*n%5000)
	_, _ = rand.NewChaCha8(seed).Read(filling)
	return append(seed[:4], filling...)
}

func (c *counter) Receive(_ string, lane Lane, frame []byte) error {
	if lane == Replicate {
		c.held.Lock()
		defer c.held.Unlock()
	}
	if want := c.next[lane].Add(1) - 1; !bytes.Equal(frame, numbered(want)) {
		c.t.Errorf("frame %d of lane %d is wrong", want, lane)
	}
	return nil
}
func (c *counter) LinkUp(string)   { c.changes.Add(1) }
func (c *counter) LinkDown(string) { c.changes.Add(1) }

func newFarPair(t *testing.T, prepare ...func(p *farPair, address, proxy string)) *farPair {
	c := governancetest.New(1, 12, 3)
	p := &farPair{got: &counter{t: t}}
	p.one, p.heard = meshOf(t, c, c.Node("n1"))
	p.two, _ = meshOf(t, c, c.Node("n2"))
	p.two.Handle(p.got)
	p.two.Dial = map[string]string{"n1": "no address", "n3": "no address"}
	address, kill := listen(t, answer(p.two, func(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
		if conn.ConnectionState().NegotiatedProtocol == transport.StrandProtocol {
			if !p.refusing.Load() {
				p.two.AcceptStrand(ctx, conn, key)
			}
		} else {
			p.two.Accept(ctx, conn, key)
		}
	}))
	proxy, _ := listen(t, func(ctx context.Context, near *net.TCPConn) { p.relay(ctx, &wire{Conn: near}, address) })
	p.kill = kill
	for _, prepare := range prepare {
		prepare(p, address, proxy)
	}
	var running sync.WaitGroup
	running.Go(func() { p.two.Run(t.Context()) })
	t.Cleanup(running.Wait)
	runAgainst(t, p.one, proxy)
	p.heard.await(t, "n2 up")
	return p
}

func (p *farPair) relay(ctx context.Context, near *wire, address string) {
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	defer context.AfterFunc(ctx, func() { _ = near.Close() })()
	p.mu.Lock()
	p.wires = append(p.wires, near)
	p.mu.Unlock()
	go func() {
		_, _ = io.Copy(near, far)
		_ = near.Close()
	}()
	inFlight := make(chan func(), 1<<12)
	defer close(inFlight)
	go func() {
		for arrive := range inFlight {
			arrive()
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		n, err := near.Read(buffer)
		if err != nil {
			return
		}
		if due, sent := time.Now().Add(2*leastStrands*tripPerStrand), bytes.Clone(buffer[:n]); !near.stalled.Load() {
			inFlight <- func() {
				if !p.near.Load() {
					time.Sleep(time.Until(due))
				}
				_, _ = far.Write(sent)
			}
		}
	}
}

func (p *farPair) strands() []*wire {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wires[1:]
}

func (p *farPair) braided() bool {
	l := p.one.linkTo("n2")
	return l != nil && l.braided()
}

func (p *farPair) send(n uint32, lanes ...Lane) {
	for _, lane := range lanes {
		p.one.Send("n2", lane, func(b []byte) []byte { return append(b, numbered(n)...) })
	}
}

func (p *farPair) await(t *testing.T, count uint32, lanes ...Lane) {
	t.Helper()
	for _, lane := range lanes {
		eventually(t, fmt.Sprintf("%d frames in lane %d", count, lane), func() bool { return p.got.next[lane].Load() == count })
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("never saw %s", what)
		}
	}
}

func TestALongLinkLosesNothingAsItsStrandsComeStallAndDie(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	p, n := newFarPair(t), uint32(0)
	more := func(count int) {
		for range count {
			p.send(n, Control, Replicate, Forward)
			n++
			time.Sleep(2 * time.Millisecond)
		}
	}
	eventually(t, "a braid", func() bool { more(5); return p.braided() })
	more(50)
	p.strands()[4].stalled.Store(true)
	more(50)
	for _, strand := range p.strands()[5:8] {
		_ = strand.Close()
	}
	more(50)
	p.await(t, n, Control, Replicate, Forward)
	if changes := p.got.changes.Load(); changes != 1 {
		t.Errorf("the link came or went %d times", changes)
	}
	p.kill()
	p.heard.await(t, "n2 down")
}

func TestASlowHandlerHoldsUpOnlyItsOwnLaneOfALongLink(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	p := newFarPair(t)
	eventually(t, "a braid", p.braided)
	p.got.held.Lock()
	release := sync.OnceFunc(p.got.held.Unlock)
	defer release()
	for n := range uint32(200) {
		p.send(n, Replicate, Control, Forward)
	}
	p.await(t, 200, Control, Forward)
	release()
	p.await(t, 200, Replicate)
}

func TestALinkWhoseStrandsAllStallIsDropped(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	p := newFarPair(t)
	eventually(t, "a braid", p.braided)
	eventually(t, "the link's end", func() bool {
		for _, strand := range p.strands() {
			strand.stalled.Store(true)
		}
		return p.got.changes.Load() > 1
	})
}

func TestALinkThatProvesShortGoesBackToOneConnection(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	p := newFarPair(t)
	eventually(t, "a braid", p.braided)
	p.near.Store(true)
	eventually(t, "one connection", func() bool {
		paths := p.one.Paths()
		return len(paths) == 1 && paths[0].Connections == 1
	})
	for len(p.heard) > 0 {
		if event := <-p.heard; event != "n2 up" {
			t.Errorf("n1 heard %q", event)
		}
	}
}

func TestABacklogWaitsForStrandsAndControlDoesNot(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	p := newFarPair(t)
	p.refusing.Store(true)
	backlog := func(from uint32) {
		eventually(t, "a long link", func() bool { l := p.one.linkTo("n2"); return l != nil && l.distance.long() })
		for n := range uint32(200) {
			p.send(from+n, Replicate)
		}
	}
	backlog(0)
	p.send(0, Control)
	p.await(t, 1, Control)
	passed := p.got.next[Replicate].Load()
	if passed > 100 {
		t.Errorf("a control frame waited behind %d entries", passed)
	}
	p.heard.await(t, "n2 down")
	backlog(passed) // no strands came, so the next link does without
	p.await(t, passed+200, Replicate)
}

func TestAStrandNeedsTheLinksSecretAndItsKey(t *testing.T) {
	t.Parallel()
	p := newFarPair(t)
	eventually(t, "the link at n2", func() bool { return p.two.linkTo("n1") != nil })
	id := p.one.linkTo("n2").id
	for name, test := range map[string]struct {
		key    *sig.PrivateKey
		id     [idSize]byte
		joined bool
	}{
		"the node":     {p.one.Key, id, true},
		"a copy of it": {p.one.Key, [idSize]byte{1}, false},
		"another key":  {p.two.Key, id, false},
	} {
		conn, _, err := transport.Dial(t.Context(), p.one.Dial["n2"], transport.StrandProtocol, test.key)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write(test.id[:])
		if _, err := conn.Read(make([]byte, 1)); (err == nil) != test.joined {
			t.Errorf("%s: got %v", name, err)
		}
		_ = conn.Close()
	}
}

func TestOnlyLastingCalmDelayPassesForDistance(t *testing.T) {
	var here, there distance
	now, traffic := time.Second, uint64(0)
	exchange := func(count int, trip time.Duration, bytes uint64) time.Duration {
		for range count {
			const offset = time.Hour // of the other clock
			_ = there.takePing(here.appendPing(nil, now), now+offset+trip/2, 0)
			now, traffic = now+tick, traffic+bytes
			_ = here.takePing(there.appendPing(nil, now+offset+trip/2), now+trip, traffic)
		}
		return here.roundTrip()
	}
	for _, step := range []struct {
		count      int
		trip, want time.Duration
		bytes      uint64
	}{
		{firstSamples, time.Millisecond, time.Millisecond, 0},
		{100, 50 * time.Millisecond, time.Millisecond, 2 * calmBytes},
		{keptSamples - 1, 50 * time.Millisecond, time.Millisecond, 0},
		{1, 50 * time.Millisecond, 50 * time.Millisecond, 0},
	} {
		if got := exchange(step.count, step.trip, step.bytes); got != step.want {
			t.Fatalf("%+v: got %v", step, got)
		}
	}
}
