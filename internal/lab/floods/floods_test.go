package floods

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

var (
	duration = flag.Duration("floods", 0, "how long to flood with each input; 0 skips the floods")
	untimed  = flag.Bool("floods.untimed", false, "excuse waits and elections, but no failed call, crash or excess of memory")
)

const (
	longestWait = 2 * time.Second
	mostMemory  = 2e9

	// Six full connections are more reads than a node keeps open.
	connectionsPerNode = 6
	openCalls          = 4096
)

func TestFloods(t *testing.T) {
	if *duration == 0 {
		t.Skip("the floods are timed and take minutes; see the package's comment")
	}
	s, calls := newStage(t, 3000), documentedCalls(t)
	for _, party := range []string{member, leaver, auditor, stranger} {
		for _, in := range inputs {
			t.Run(fmt.Sprint(party, "/", calls[in.kind], "/", in.name), func(t *testing.T) {
				f := s.flooder(t, party)
				s.beside(t, func(ctx context.Context) string { return f.flood(ctx, in, manner{}) })
			})
		}
	}
	for name, manner := range map[string]manner{"unread replies": {deaf: true}, "callers that go": {life: 50 * time.Millisecond}} {
		for _, in := range inputs {
			t.Run(fmt.Sprint(name, "/", calls[in.kind], "/", in.name), func(t *testing.T) {
				f := s.flooder(t, member)
				s.beside(t, func(ctx context.Context) string { return f.flood(ctx, in, manner) })
			})
		}
	}
	t.Run("every connection", func(t *testing.T) {
		f := s.flooder(t, auditor)
		held := f.fill(t, "n1")
		s.beside(t, func(ctx context.Context) string {
			for ctx.Err() == nil {
				if conn, err := f.dial(ctx, "n1"); err == nil {
					_ = conn.Close()
				}
			}
			return fmt.Sprint(held, " connections")
		})
	})
}

// manner is how a flooder treats its connections.
type manner struct {
	deaf bool          // it reads nothing
	life time.Duration // after which it closes each and dials again, if not 0
}

// flood keeps connections to every node full of calls until ctx ends, and tells how they were answered.
func (f *flooder) flood(ctx context.Context, in input, how manner) string {
	random, bodies := rand.New(rand.NewPCG(1, 1)), []protocol.Raw{}
	for bytes := 0; len(bodies) < openCalls && bytes < 8<<20; bytes += len(bodies[len(bodies)-1]) {
		bodies = append(bodies, in.body(f, random).Append(nil))
	}
	var flooding sync.WaitGroup
	var replies, failures atomic.Int64
	for _, node := range f.Nodes() {
		for range connectionsPerNode {
			flooding.Go(func() {
				for ctx.Err() == nil {
					conn, err := f.dial(ctx, node)
					if err != nil {
						continue
					}
					closeConn := func() { _ = conn.Close() }
					if context.AfterFunc(ctx, closeConn); how.life > 0 {
						time.AfterFunc(how.life, closeConn)
					}
					open, ended := make(chan struct{}, openCalls), make(chan struct{})
					flooding.Go(func() {
						if !how.deaf {
							countAnswers(conn, open, &replies, &failures)
							close(ended)
						}
					})
					keepFull(ctx, conn, in.kind, bodies, open, ended)
					closeConn()
				}
			})
		}
	}
	flooding.Wait()
	return fmt.Sprintf("%d replies and %d failures", replies.Load(), failures.Load())
}

func keepFull(ctx context.Context, conn *transport.Conn, kind protocol.Kind, bodies []protocol.Raw, open chan<- struct{}, ended <-chan struct{}) {
	for call := rand.Uint64N(openCalls) + 1; conn.AwaitRoom(1 << 20); call++ {
		select {
		case open <- struct{}{}:
			send(conn, kind, call, bodies[call%uint64(len(bodies))])
		case <-ended:
			return
		case <-ctx.Done():
			return
		}
	}
}

func countAnswers(conn *transport.Conn, open <-chan struct{}, replies, failures *atomic.Int64) {
	for data, err := conn.ReadFrame(); err == nil; data, err = conn.ReadFrame() {
		switch frame := must(protocol.ParseFrame(data)); {
		case frame.Call == 0:
			continue
		case frame.Kind == protocol.KindFailure:
			failures.Add(1)
		default:
			replies.Add(1)
		}
		<-open
	}
}

// fill opens connections to a node until that turns one away, and keeps them until the test ends.
func (f *flooder) fill(t *testing.T, node string) int64 {
	var held atomic.Int64
	var dialling sync.WaitGroup
	for range 8 {
		dialling.Go(func() {
			for {
				conn := must(f.dial(t.Context(), node))
				t.Cleanup(func() { _ = conn.Close() })
				send(conn, protocol.KindWatch, 1, &protocol.Watch{})
				if data, err := conn.ReadFrame(); err != nil || protocol.Kind(data[0]) != protocol.KindReply {
					return
				}
				held.Add(1)
			}
		})
	}
	dialling.Wait()
	return held.Load()
}

// beside runs a flood, and checks what another member gets meanwhile.
func (s *stage) beside(t *testing.T, flood func(context.Context) string) {
	c, random := localnettest.Client(t, s.Network, victim), rand.New(rand.NewPCG(2, 2))
	term := must(c.Status(t.Context())).Term
	ctx, stop := context.WithTimeout(t.Context(), *duration)
	defer stop()
	outcome := make(chan string)
	go func() { outcome <- flood(ctx) }()

	var longest time.Duration
	timed := func(what string, do func() error) {
		began := time.Now()
		if err := do(); err != nil || time.Since(began) > longestWait && !*untimed {
			t.Errorf("another member's %s took %v: %v", what, time.Since(began), err)
		}
		longest = max(longest, time.Since(began))
	}
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		key, node := fmt.Sprint("beside/", time.Now().UnixNano()), s.Nodes()[random.IntN(len(s.Nodes()))]
		for _, what := range []string{"write", "repeat"} {
			timed(what, func() error { return second(c.Write(t.Context(), create(key, nil))) })
		}
		timed("read", func() error { return second(c.Get(t.Context(), client.Read{}, trade.RecordKey(key))) })
		timed("old receipt", func() error { return second(c.Receipt(t.Context(), s.old(random))) })
		timed("page on a new connection to "+node, func() error {
			fresh := must(s.Connect(victim))
			defer fresh.Close()
			return second(fresh.Entries(t.Context(), client.Query{From: s.old(random), Limit: 1, Node: node}))
		})
	}
	answers, memory := <-outcome, 0
	if now := must(c.Status(t.Context())).Term; now != term && !*untimed {
		t.Errorf("the term went from %d to %d", term, now)
	}
	for _, node := range s.Nodes() {
		memory = max(memory, peakMemory(s.PID(node)))
	}
	if memory > mostMemory {
		t.Errorf("a node has taken %d MB", memory/1e6)
	}
	t.Logf("%s; the longest wait was %v, and the most memory %d MB", answers, longest.Round(time.Millisecond), memory/1e6)
}

func second[T any](_ T, err error) error { return err }

// peakMemory returns the most that a process has had resident since the last call. It needs Linux.
func peakMemory(pid int) int {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0) // if this fails the peak only stays higher
	return must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))) << 10
}
