package floods

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

var (
	overload       = flag.Duration("overload", 0, "how long to offer twice the top rate; 0 skips that")
	overloadVoters = flag.Int("overload-voters", 3, "the size of that network")
)

const (
	// The top rate is measured while each member keeps probeWindow writes unanswered, after warmWrites have warmed the nodes up.
	warmWrites  = 300_000
	probeWindow = 2048
	// Half of the requests that are turned away must hear so within this time.
	atOnce = 100 * time.Millisecond
)

// The SDK would hold an overload back, so every member sends its requests itself, on a schedule that no answer changes.
func TestTwiceTheTopRate(t *testing.T) {
	if *overload == 0 {
		t.Skip("it is timed; see the package's comment")
	}
	for _, size := range []int{1, 64} {
		for name, kind := range map[string]protocol.Kind{"new": protocol.KindWrite, "old": protocol.KindOldWrite} {
			t.Run(fmt.Sprint(size, "/", name), func(t *testing.T) {
				s := &stage{Network: localnettest.Start(t, localnet.Options{Nodes: *overloadVoters, Settings: func(s *nodedir.Settings) { s.Threads = 3 }})}
				probe := func(writes int) float64 {
					return float64(writes) / slices.Max(s.offer(t, load{kind: protocol.KindWrite, size: size, writes: writes, window: probeWindow}).savedAt).Seconds()
				}
				top := probe(int(4 * probe(warmWrites)))
				c := localnettest.Client(t, s.Network, victim)
				term := must(c.Status(t.Context())).Term
				var longest time.Duration
				got := s.offer(t, load{kind: kind, size: size, writes: int(2 * top * overload.Seconds()), span: *overload, beside: func() {
					began := time.Now()
					if _, err := c.Write(t.Context(), create(fmt.Sprint("beside/", began.UnixNano()), nil)); kind == protocol.KindOldWrite && (err != nil || time.Since(began) > longestWait) {
						t.Errorf("a new write took %v: %v", time.Since(began), err)
					}
					longest = max(longest, time.Since(began))
				}})
				inTime, _ := slices.BinarySearch(slices.Sorted(slices.Values(got.savedAt)), *overload)
				rate, memory := float64(inTime*size)/overload.Seconds(), 0
				for _, node := range s.Nodes() {
					memory = max(memory, peakMemory(s.PID(node)))
				}
				t.Logf("the top rate is %.0f/s; at twice that, %.0f/s are saved in %d MB; receipts take %v, \"busy\" %v, and the SDK's writes up to %v",
					top, rate, memory/1e6, got.saved, got.busy, longest.Round(time.Millisecond))
				if slices.Sort(got.busy); len(got.busy) == 0 || got.busy[len(got.busy)/2] > atOnce {
					t.Error(`it says "busy" late, or never`)
				}
				if now := must(c.Status(t.Context())).Term; rate < 0.9*top || memory > mostMemory || now != term {
					t.Errorf("it saves too little, takes too much memory, or has gone from term %d to %d", term, now)
				}
			})
		}
	}
}

// load is what all members together offer.
type load struct {
	kind         protocol.Kind
	size, writes int           // in a request, and in all
	span         time.Duration // over which they are spread
	window       int           // writes that a member leaves unanswered; 0 for any number
	beside       func()        // is called again and again meanwhile; may be nil
}

type waits []time.Duration

func (w waits) String() string {
	if slices.Sort(w); len(w) == 0 {
		return "nothing"
	}
	return fmt.Sprintf("%v (p99 %v)", w[len(w)/2].Round(time.Millisecond), w[len(w)*99/100].Round(time.Millisecond))
}

// answers has a time for each request.
type answers struct {
	sync.Mutex
	saved, busy waits
	savedAt     []time.Duration
}

// offer signs a load, sends it, and returns once all of it is answered. The members spread over the nodes.
func (s *stage) offer(t *testing.T, l load) *answers {
	var signing, sending sync.WaitGroup
	var done atomic.Bool
	got, members, nodes := new(answers), s.Members(), s.Nodes()
	requests := make([][]protocol.Raw, len(members))
	conns := make([]*transport.Conn, len(members))
	for m, name := range members {
		f := s.flooder(t, name)
		conns[m] = must(f.dial(t.Context(), nodes[m%len(nodes)]))
		defer conns[m].Close()
		signing.Go(func() {
			for i := range l.writes / l.size / len(members) {
				request := f.request(l.size, func(j int) entry.Write { return create(fmt.Sprint(m, "/", l.writes, "/", i*l.size+j), nil) })
				requests[m] = append(requests[m], request.Append(nil))
			}
		})
	}
	signing.Wait()
	began := time.Now()
	for m := range members {
		sending.Go(func() {
			defer done.Store(true)
			if err := l.send(conns[m], requests[m], began, got); err != nil {
				t.Error(err)
			}
		})
	}
	for ; l.beside != nil && !done.Load(); time.Sleep(50 * time.Millisecond) {
		l.beside()
	}
	sending.Wait()
	return got
}

// send plays one member's part.
func (l load) send(conn *transport.Conn, requests []protocol.Raw, began time.Time, got *answers) error {
	due := func(i int) time.Duration { return l.span * time.Duration(i) / time.Duration(len(requests)) }
	open := make(chan struct{}, len(requests))
	if l.window > 0 {
		open = make(chan struct{}, l.window/l.size)
	}
	go func() {
		for i, request := range requests {
			time.Sleep(due(i) - time.Since(began))
			open <- struct{}{}
			send(conn, l.kind, uint64(i+1), request)
		}
	}()
	for left := len(requests); left > 0; {
		data, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		frame, now := must(protocol.ParseFrame(data)), time.Since(began)
		if frame.Call == 0 {
			continue
		}
		if err := got.note(frame, now, now-due(int(frame.Call-1))); err != nil {
			return err
		}
		<-open
		left--
	}
	return nil
}

func (a *answers) note(frame protocol.Frame, now, wait time.Duration) error {
	if frame.Kind == protocol.KindFailure {
		if failure := must(protocol.ParseFailure(frame.Body)); failure.Code != protocol.CodeBusy {
			return failure
		}
	} else if results := must(protocol.ParseWriteReply(frame.Body)).Results; slices.ContainsFunc(results, func(r protocol.Result) bool { return r.Outcome > protocol.Duplicate }) {
		frame.Kind = protocol.KindFailure // it was cut short, which is "busy" too
	}
	a.Lock()
	defer a.Unlock()
	if frame.Kind == protocol.KindFailure {
		a.busy = append(a.busy, wait)
	} else {
		a.saved, a.savedAt = append(a.saved, wait), append(a.savedAt, now)
	}
	return nil
}
