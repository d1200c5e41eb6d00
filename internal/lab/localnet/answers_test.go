package localnet_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// Another copy of a write may be saved between its denial and the commit that lets the denial out.
func TestNotNowNamesAPositionBeforeAnyCopyWasSaved(t *testing.T) {
	c := localnettest.Client(t, localnettest.Start(t, localnet.Options{Nodes: 3}), "bank1")
	first, second := trade.PutRecord("key", 0, nil, false), trade.PutRecord("key", 1, nil, false)
	var saved [3]*client.Saved
	var errs [3]error
	var all sync.WaitGroup
	all.Add(3)
	c.Submit(within(t), []entry.Write{second, first, second}, func(i int, s *client.Saved, err error) {
		saved[i], errs[i] = s, err
		all.Done()
	})
	all.Wait()
	check(t, errs[2])
	if early, ok := errors.AsType[*client.Error](errs[0]); !ok || early.Result != client.NotNow || early.Position >= saved[2].Position {
		t.Fatalf("the write is saved at %d, and its first copy got %#v", saved[2].Position, errs[0])
	}
}

func TestMemberThatHasLeftCanPassItsBillsOnButNotFollowTheLedger(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	carrier, former := localnettest.Client(t, network, "shipper1"), localnettest.Client(t, network, "insurer3")
	issue := func(id, holder string) uint64 {
		return must(carrier.Write(within(t), trade.IssueBill(id, 0, trade.BillTerms{Holder: trade.Party{Member: holder}})))(t).Position
	}
	own := issue("shipper1/1", "insurer3")
	enact(t, network, governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}})
	others := issue("shipper1/2", "bank1")
	former.Observe(others)
	must(former.Get(within(t), linearizable, governance.RosterKey))(t)

	scan := func(prefix []byte) error { return failure(former.Scan(within(t), linearizable, prefix, nil, 0)) }
	for what, err := range map[string]error{
		"every entry":       failure(former.Entries(within(t), client.Query{})),
		"another's feed":    failure(former.Entries(within(t), client.Query{Member: "bank1"})),
		"another's receipt": failure(former.Receipt(within(t), others)),
		"a record":          failure(former.Get(within(t), linearizable, trade.RecordKey("key"))),
		"every bill":        scan(trade.BillKey("")),
		"another's list":    scan(trade.ListPrefix(trade.Held, "bank1")),
	} {
		if client.ResultOf(err) != client.Refused {
			t.Errorf("reading %s: %v", what, err)
		}
	}
	check(t, scan(trade.ListPrefix(trade.Held, "insurer3")))
	must(former.Entries(within(t), client.Query{Member: "insurer3"}))(t)
	must(former.Receipt(within(t), own))(t)
	// Another node can give it a receipt before this one has committed that position, so no refusal may rest on that.
	if _, err := former.Receipt(within(t), others+1000); client.ResultOf(err) != client.NotNow {
		t.Errorf("asking for a position that is not committed: %v", err)
	}
	must(former.Do(within(t), client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: "shipper1/1", Holder: trade.Party{Member: "bank1"}}}))(t)
}

func failure[T any](_ T, err error) error { return err }

// Anyone can make a key, and a node has only so many connections for its peers and members.
func TestUnknownKeysGetOnlyAFewConnections(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	leader, key, served := must(network.Leader(within(t)))(t), sig.GenerateKey(), 0
	for range 300 {
		secured, _, err := transport.Dial(within(t), network.Address(leader), transport.ClientProtocol, key)
		check(t, err)
		check(t, secured.SetDeadline(time.Now().Add(time.Minute)))
		conn := transport.NewConn(secured, protocol.MaxReplySize)
		t.Cleanup(func() { _ = conn.Close() })
		conn.Send(func(b []byte) []byte { return new(protocol.Watch).Append(protocol.Begin(b, protocol.KindWatch, 1)) })
		if _, err := conn.ReadFrame(); err == nil {
			served++
		}
	}
	if served != 256 {
		t.Errorf("%d connections were served", served)
	}
	must(localnettest.Client(t, network, "bank1").Write(within(t), trade.PutRecord("key", 0, nil, false)))(t)
}
