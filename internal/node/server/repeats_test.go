package server

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// serverOf returns as much of a server as answers writes.
func serverOf(stored *ledger.Ledger) *Server {
	s := &Server{
		Config: Config{Pipeline: &pipeline.Pipeline{Config: pipeline.Config{Ledger: stored}}, Metrics: NewMetrics(prometheus.NewRegistry())},
		lanes:  newLanes(1), repeats: repeats{lines: map[reviewLine][]*review{}},
	}
	s.desk.start(s.Pipeline)
	s.desk.news.raise = func() {}
	s.answering = answering{idle: []*answerer{{Server: s}}, start: func() { s.workers.Go(s.answerWrites) }}
	return s
}

// slowArchive is a server whose ledger takes bundleTime to read each old bundle.
type slowArchive struct {
	*Server
	t     *testing.T
	reads atomic.Int64
	next  uint64 // a position in a bundle that has not been read
}

const bundleTime = 300 * time.Millisecond

var repeated = trade.AppendRecord("key", "ref", make([]byte, 200), false).Append(nil)

// withSlowArchive runs a test on a made-up clock. Every entry is bank1's copy of repeated.
func withSlowArchive(t *testing.T, test func(*testing.T, *slowArchive)) {
	bubble.Run(t, func(t *testing.T) {
		a, memory := &slowArchive{t: t}, vfs.NewMem()
		stored := must(ledger.Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt || a.Server == nil {
				return nil
			}
			if _, isBundle := pack.ParseHeader(must(disk.ReadFile(memory, op.Path))[op.Offset:]); isBundle {
				a.reads.Add(1)
				time.Sleep(bundleTime)
			}
			return nil
		})), "ledger", ledger.Tiny()))
		defer stored.Close()
		header := (&entry.Request{Member: "bank1", Key: 1, Bodies: [][]byte{repeated}}).Header(1, nil)
		for range 400 {
			e := append(header.Append(nil), repeated...)
			stored.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
			stored.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: stored.Size(), Root: stored.Root()}})
			if err := stored.Write(stored.Cut(platform.Stamp{})); err != nil {
				t.Fatal(err)
			}
		}
		a.Server = serverOf(stored)
		defer a.workers.Wait()
		test(t, a)
	})
}

type caller struct {
	*session
	far  *transport.Conn
	quit context.CancelFunc
}

func (a *slowArchive) connect() caller { return connect(a.t, a.Server) }

func connect(t *testing.T, s *Server) caller {
	near, far := net.Pipe()
	ctx, quit := context.WithCancel(t.Context())
	c := caller{&session{Server: s, ctx: ctx, conn: &hub.Conn{Conn: transport.NewConn(near, protocol.MaxCallSize)}}, transport.NewConn(far, protocol.MaxReplySize), quit}
	t.Cleanup(func() { _, _ = c.conn.Close(), c.far.Close() })
	return c
}

// repeat finishes a request whose writes have each met an entry in another old bundle.
func (a *slowArchive) repeat(c caller, line string, writes int, mayBeSaved bool) {
	a.finish(c, line, mayBeSaved, strings.Repeat("o", writes))
}

// finish finishes a batch of requests, which are numbered from 1. Each has a letter for each write: s is saved, r repeats a
// recent entry, and o one in an old bundle that has not been read.
func (a *slowArchive) finish(c caller, line string, mayBeSaved bool, requests ...string) {
	b, size := &batch{session: c.session}, a.Pipeline.Ledger.Size()
	b.Line, b.Owner, b.MayBeSaved, b.Verdict.Before = line, b, mayBeSaved, size
	for i, writes := range requests {
		request := entry.Request{Member: "bank1"}
		for _, write := range writes {
			switch write {
			case 's':
				b.Verdict.Before--
			case 'r':
				b.Verdict.Exceptions = append(b.Verdict.Exceptions, intake.Exception{Write: b.Writes, Why: intake.Earlier, Position: size - 1})
			case 'o':
				b.Verdict.Exceptions = append(b.Verdict.Exceptions, intake.Exception{Write: b.Writes, Why: intake.Earlier, Position: a.next})
				a.next += 1 << ledger.Tiny().BundleHeight
			}
			request.Bodies, b.Writes = append(request.Bodies, repeated), b.Writes+1
		}
		b.calls, b.Requests = append(b.calls, writeCall{uint64(i + 1), len(writes)}), append(b.Requests, request.Append(nil))
	}
	a.desk.Lock()
	defer a.desk.Unlock()
	if !a.desk.Accept(0, &b.Batch) {
		a.t.Fatal("the desk is full")
	}
	b.Verdict.Fate = intake.Judged
	a.answerLater([]*intake.Batch{&b.Batch}, &pipeline.Committed{Certificate: a.Pipeline.Ledger.Certificate()})
}

// answer returns the next answer, which is a failure or the results of a write.
func (c caller) answer() (protocol.Code, []protocol.Result) {
	for {
		switch frame := must(protocol.ParseFrame(must(c.far.ReadFrame()))); frame.Kind {
		case protocol.KindFailure:
			return must(protocol.ParseFailure(frame.Body)).Code, nil
		case protocol.KindReply:
			return 0, must(protocol.ParseWriteReply(frame.Body)).Results
		}
	}
}

func TestOneMembersRepeatsHoldUpNoOthers(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		flooder, other, began := a.connect(), a.connect(), time.Now()
		for range 20 {
			a.repeat(flooder, "bank2", 1, false)
		}
		a.repeat(other, "bank1", 1, false)
		if _, results := other.answer(); len(results) != 1 || results[0].Outcome != protocol.Duplicate || time.Since(began) != bundleTime {
			t.Errorf("the other member got %+v after %v", results, time.Since(began))
		}
		for i := range 20 {
			code, results := flooder.answer()
			if inTime := time.Duration(i)*bundleTime < turnWait; inTime && (code != 0 || results[0].Outcome != protocol.Duplicate) || !inTime && code != protocol.CodeBusy {
				t.Errorf("request %d of the flood got %v, %+v", i, code, results)
			}
		}
	})
}

func TestARequestOfRepeatsIsCutShort(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		c := a.connect()
		a.repeat(c, "bank1", 20, false)
		a.repeat(c, "bank1", 1, true)
		_, results := c.answer()
		if len(results) != 20 || results[0].Outcome != protocol.Duplicate || results[19].Outcome != protocol.Unknown || results[19].Rule != protocol.RuleRepeatWaits ||
			a.reads.Load() > int64(turnWait/bundleTime)+1 {
			t.Errorf("after %d reads the results are %+v", a.reads.Load(), results)
		}
		// "Busy" would promise that the request has made no entry, and an earlier copy of this one may have.
		if code, results := c.answer(); code != 0 || results[0].Outcome != protocol.Unknown {
			t.Errorf("a doubtful request got %v, %+v", code, results)
		}
	})
}

func TestNothingIsReadForACallerThatHasGone(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		c := a.connect()
		a.repeat(c, "bank1", 3, false)
		a.repeat(c, "bank1", 3, false)
		synctest.Wait()
		c.quit()
		if a.workers.Wait(); a.reads.Load() != 1 {
			t.Errorf("%d bundles were read", a.reads.Load())
		}
	})
}

func TestAReplyThatWaitsForTheDiskHoldsUpNoOther(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		c, began := a.connect(), time.Now()
		a.repeat(c, "bank1", 1, false)
		synctest.Wait()
		c.reply(2, protocol.Raw(nil), nil)
		if frame := must(protocol.ParseFrame(must(c.far.ReadFrame()))); a.reads.Load() != 1 || frame.Call != 2 || time.Since(began) > 0 {
			t.Error("the answer to a ping waits too")
		}
	})
}
