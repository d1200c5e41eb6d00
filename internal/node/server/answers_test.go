package server

import (
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

func TestOnlyARefusalCoversACopyThatHadNoVerdict(t *testing.T) {
	empty := must(ledger.Open(vfs.NewMem(), "ledger", ledger.Options{}))
	defer empty.Close()
	a, people := &answerer{Server: serverOf(empty)}, governancetest.New(1, 12, 3)
	a.ledger, a.Pipeline.State = a.Pipeline.Ledger, state.NewInMemory(people.Genesis, state.NewMemoryStore())
	must(0, a.Pipeline.State.Apply(must(a.Pipeline.State.PrepareEntries([][]byte{people.Genesis.Entry()}, true))[0], nil))
	a.Pipeline.State.Commit(1)
	request := people.Request("bank1", 1, trade.Transfer("shipper1/B", 0, trade.Party{Member: "bank2"})) // only an issue builds on version 0
	for name, test := range map[string]struct {
		why        intake.Why
		mayBeSaved bool
		want       protocol.Outcome
	}{
		"not now":                     {intake.NotNow, false, protocol.NotNow},
		"lost, then not now":          {intake.NotNow, true, protocol.Unknown},
		"refused":                     {intake.Refused, false, protocol.Refused},
		"lost, then refused":          {intake.Refused, true, protocol.Refused},
		"used by an entry not stored": {intake.Earlier, false, protocol.Unknown},
	} {
		c := connect(t, a.Server)
		b := &batch{session: c.session, calls: []writeCall{{writes: 1}}, committed: &pipeline.Committed{Size: 9, Certificate: new(entry.Certificate)}}
		b.Requests, b.MayBeSaved = [][]byte{request.Append(nil)}, test.mayBeSaved
		b.Verdict = intake.Verdict{Fate: intake.Judged, Before: 1, Exceptions: []intake.Exception{{Why: test.why, Position: 5}}}
		if a.answer(b); b.held != nil {
			a.carryOut(b.held.begin()[0])
		}
		if code, results := c.answer(); code != 0 || results[0].Outcome != test.want {
			t.Errorf("%s gives %+v, %v; want the outcome %v", name, results, code, test.want)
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
