package server

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

func TestOnlyARefusalCoversACopyThatHadNoVerdict(t *testing.T) {
	empty := must(ledger.Open(vfs.NewMem(), "ledger", ledger.Options{}))
	defer empty.Close()
	a := &answerer{Server: &Server{Config: Config{
		Pipeline: &pipeline.Pipeline{Config: pipeline.Config{Ledger: empty}}, Metrics: NewMetrics(prometheus.NewRegistry()),
	}}}
	a.ledger = a.Pipeline.Ledger
	request := &entry.Request{Member: "bank1", Bodies: [][]byte{trade.AppendRecord("key", "ref", nil, false).Append(nil)}}
	for name, test := range map[string]struct {
		why      intake.Why
		doubtful bool
		want     protocol.Outcome
	}{
		"not now":                     {intake.NotNow, false, protocol.NotNow},
		"lost, then not now":          {intake.NotNow, true, protocol.Unknown},
		"refused":                     {intake.Refused, false, protocol.Refused},
		"lost, then refused":          {intake.Refused, true, protocol.Refused},
		"used by an entry not stored": {intake.Earlier, false, protocol.Unknown},
	} {
		b := &batch{calls: []writeCall{{writes: 1}}, committed: &pipeline.Committed{Size: 9}}
		b.Requests, b.Doubtful = [][]byte{request.Append(nil)}, test.doubtful
		if err := a.build(b, 0, 9, 0, []intake.Exception{{Why: test.why, Position: 5}}); err != nil || a.reply.Results[0].Outcome != test.want {
			t.Errorf("%s gives %+v, %v; want the outcome %v", name, a.reply.Results, err, test.want)
		}
	}
}

func TestOnlyABatchThatIsInNoLogFailsHarmlessly(t *testing.T) {
	near, far := net.Pipe()
	node, client := transport.NewConn(near, protocol.MaxCallSize), transport.NewConn(far, protocol.MaxReplySize)
	defer node.Close()
	defer client.Close()
	a := &answerer{Server: &Server{Config: Config{Metrics: NewMetrics(prometheus.NewRegistry())}}}
	for fate, harmless := range map[intake.Fate]bool{intake.Busy: true, intake.NoLeader: true, intake.Unknown: false} {
		b := &batch{session: &session{Server: a.Server, conn: &hub.Conn{Conn: node}}, calls: []writeCall{{number: 1, writes: 1}}}
		b.Verdict.Fate = fate
		a.answer(b)
		frame := must(protocol.ParseFrame(must(client.ReadFrame())))
		if failure := must(protocol.ParseFailure(frame.Body)); failure.Code.Harmless() != harmless {
			t.Errorf("the fate %v gives %v", fate, failure)
		}
	}
}

func TestAReplyThatWaitsForTheDiskHoldsUpNoOther(t *testing.T) {
	var slow atomic.Bool
	reading, resume := make(chan struct{}), make(chan struct{})
	stored := must(ledger.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && slow.Swap(false) {
			close(reading)
			<-resume
		}
		return nil
	})), "ledger", ledger.Tiny()))
	defer stored.Close()
	for range 100 {
		e := append([]byte{byte(entry.KindRoot)}, make([]byte, 200)...)
		stored.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
		stored.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: stored.Size(), Root: stored.Root()}})
		if err := stored.Write(stored.Cut(platform.Stamp{})); err != nil {
			t.Fatal(err)
		}
	}
	near, _ := net.Pipe()
	var wakes atomic.Int32
	conn := transport.NewFlushedConn(near, protocol.MaxCallSize, func() { wakes.Add(1) })
	defer conn.Close()
	a := &answerer{Server: &Server{Config: Config{
		Pipeline: &pipeline.Pipeline{Config: pipeline.Config{Ledger: stored}}, Metrics: NewMetrics(prometheus.NewRegistry()),
	}}}
	b := &batch{session: &session{Server: a.Server, conn: &hub.Conn{Conn: conn}}, calls: []writeCall{{number: 1, writes: 1}}}
	request := &entry.Request{Member: "bank1", Bodies: [][]byte{trade.AppendRecord("key", "ref", nil, false).Append(nil)}}
	b.Requests, b.committed = [][]byte{request.Append(nil)}, &pipeline.Committed{Certificate: stored.Certificate()}
	b.Verdict.Exceptions = []intake.Exception{{Why: intake.Earlier, Position: 1}}

	slow.Store(true)
	var answering sync.WaitGroup
	answering.Go(func() { a.answerChain(b, true) })
	<-reading
	if b.session.reply(2, protocol.Raw(nil), nil); wakes.Load() == 0 {
		t.Error("the answer to a ping waits too")
	}
	close(resume)
	answering.Wait()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
