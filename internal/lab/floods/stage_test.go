package floods

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// The parties.
const (
	member   = "bank1"
	victim   = "bank2"
	carrier  = "shipper1"
	leaver   = "bank5"
	auditor  = "auditor1"
	stranger = "stranger"
)

// stage is a network whose old entries are as costly to read as they can be: each small one lies among large ones.
// The member and the leaver hold up to a full page of bills each.
type stage struct {
	*localnet.Network
	records    int    // of each size
	first, end uint64 // the positions of the older half
}

func largeKey(i int) string { return fmt.Sprint("large/", i) }
func smallKey(i int) string { return fmt.Sprint("small/", i) }

func create(key string, value []byte) entry.Write {
	return trade.Event{Op: trade.OpPutRecord, Document: key, Value: value}.Write()
}

func newStage(t *testing.T, records int) *stage {
	s := &stage{records: records, Network: localnettest.Start(t, localnet.Options{Nodes: 3, Settings: func(s *nodedir.Settings) { s.Threads = 2 }})}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	owner, issuer := localnettest.Client(t, s.Network, member), localnettest.Client(t, s.Network, carrier)
	s.first = must(owner.Write(ctx, create("first", nil))).Position
	const writers = 16
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for i := writer; i < records; i += writers {
				value := make([]byte, trade.MaxValueSize)
				_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value) // or a pack would compress it
				must(owner.Write(ctx, create(largeKey(i), value)))
				must(owner.Write(ctx, create(smallKey(i), nil)))
				if holder := []string{member, leaver}[i%2]; i < 2*protocol.MaxRows {
					terms := trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: holder}}
					must(issuer.Write(ctx, trade.IssueBill(must(trade.ID(carrier, fmt.Sprint(i))), 0, terms)))
				}
			}
		})
	}
	writing.Wait()
	s.end = (s.first + owner.Position()) / 2
	id := must(s.Pass(ctx, governance.Action{Members: governance.MemberChange{Remove: []string{leaver}}}))
	if err := s.AwaitApplied(ctx, id); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *stage) old(random *rand.Rand) uint64 { return s.first + random.Uint64N(s.end-s.first) }

// flooder is a party that makes the calls of docs/wire.md itself.
type flooder struct {
	*stage
	name    string
	key     *sig.PrivateKey
	outlook protocol.Outlook
	time    entry.Time
}

func (s *stage) flooder(t *testing.T, name string) *flooder {
	f := &flooder{stage: s, name: name, key: sig.GenerateKey()}
	if name != stranger {
		f.key = must(client.LoadProfile(s.Profile(name))).WriterKey.(*sig.PrivateKey)
	}
	conn := must(f.dial(t.Context(), "n1"))
	defer conn.Close()
	send(conn, protocol.KindWatch, 1, &protocol.Watch{})
	pulse := must(protocol.ParsePulse(must(protocol.ParseFrame(must(conn.ReadFrame()))).Body))
	f.outlook, f.time = pulse.Outlook, pulse.Time
	return f
}

func (f *flooder) dial(ctx context.Context, node string) (*transport.Conn, error) {
	secured, _, err := transport.Dial(ctx, f.Address(node), transport.ClientProtocol, f.key)
	if err != nil {
		return nil, err
	}
	return transport.NewConn(secured, protocol.MaxReplySize), nil
}

func send(conn *transport.Conn, kind protocol.Kind, call uint64, body protocol.Body) bool {
	return conn.Send(func(b []byte) []byte { return body.Append(protocol.Begin(b, kind, call)) })
}

func (f *flooder) request(writes int, write func(i int) entry.Write) *entry.Request {
	request := &entry.Request{Member: f.name, Key: governance.FirstWriterKey, Expiry: f.time.Add(time.Minute)}
	for i := range writes {
		request.Bodies = append(request.Bodies, write(i).Append(nil))
	}
	request.Sign(f.Genesis.ID(), f.key)
	return request
}

// ask makes one call, again while the node cannot take it, and returns its failure, which is zero for a reply. A call
// that waits counts as served if a ping behind it is answered first.
func (f *flooder) ask(t *testing.T, kind protocol.Kind, body protocol.Body, waits bool) (failure protocol.Failure) {
	conn := must(f.dial(t.Context(), must(f.Leader(t.Context()))))
	defer conn.Close()
	for range 20 {
		if send(conn, kind, 1, body); waits {
			send(conn, protocol.KindWatch, 2, &protocol.Watch{})
		}
		frame := protocol.Frame{Kind: protocol.KindCertificate}
		for frame.Kind == protocol.KindCertificate {
			frame = must(protocol.ParseFrame(must(conn.ReadFrame())))
		}
		if frame.Kind != protocol.KindFailure {
			return protocol.Failure{}
		}
		failure = *must(protocol.ParseFailure(frame.Body))
		if failure.Code != protocol.CodeBusy && failure.Code != protocol.CodeNoLeader && failure.Code != protocol.CodeUnknown {
			break
		}
	}
	return failure
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
