package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// exchange sends one frame to a real node, and returns what the node makes of each write, in words.
func exchange(t *testing.T, conn *transport.Conn, frame []byte) string {
	t.Helper()
	conn.Send(protocol.Raw(frame).Append)
	for {
		data, err := conn.ReadFrame()
		if err != nil {
			t.Fatalf("no answer: %v", err)
		}
		switch answer := must(protocol.ParseFrame(data)); answer.Kind {
		case protocol.KindFailure:
			failure := must(protocol.ParseFailure(answer.Body))
			return failure.Code.String() + ": " + failure.Reason
		case protocol.KindReply:
			var words []string
			for _, result := range must(protocol.ParseWriteReply(answer.Body)).Results {
				words = append(words, [...]string{"saved", "duplicate", "denied", "denied", "unknown"}[result.Outcome]+" "+result.Rule)
			}
			return strings.Join(words, ", ")
		}
	}
}

func TestRealNodesRefuseBadRequestsAndSaveNothingWithoutAMajority(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	c, leader := localnettest.Client(t, network, "bank1"), must(network.Leader(t.Context()))
	profile, ledger := c.Profile(), network.Genesis.ID()
	dial := func(key sig.Signer) *transport.Conn {
		secured, _, err := transport.Dial(t.Context(), network.Address(leader), transport.ClientProtocol, key)
		if err != nil {
			t.Fatal(err)
		}
		conn := transport.NewConn(secured, protocol.MaxReplySize)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	// frame signs a write of one record, with changes before and after the signing.
	frame := func(before, after func(*entry.Request)) []byte {
		q := &entry.Request{Member: profile.Name, Key: profile.WriterKeyNumber, Expiry: entry.TimeOf(time.Now().Add(time.Minute)), Bodies: [][]byte{record(-1).Body()}}
		before(q)
		q.Sign(ledger, profile.WriterKey.(*sig.PrivateKey))
		after(q)
		return q.Append(protocol.Begin(nil, protocol.KindWrite, 1))
	}
	same := func(*entry.Request) {}

	// Good writes go on all the while.
	var others sync.WaitGroup
	others.Go(func() {
		for i := range 100 {
			if _, err := c.Write(t.Context(), record(i)); err != nil {
				t.Error(err)
			}
		}
	})
	conn := dial(profile.WriterKey)
	for _, bad := range []struct {
		frame []byte
		want  string
	}{
		{frame(same, same)[:40], "invalid: malformed request"},
		{append(frame(same, same), 0), "malformed request"},
		{protocol.Begin(nil, 0x7f, 1), "invalid: calls of kind"},
		{frame(func(q *entry.Request) { q.Bodies = nil }, same), "1 to 1000"},
		{frame(func(q *entry.Request) { q.Bodies = slices.Repeat(q.Bodies, 1001) }, same), "1 to 1000"},
		{frame(func(q *entry.Request) { q.Bodies[0] = make([]byte, 70_000) }, same), "the limit is 65000"},
		{frame(func(q *entry.Request) { q.Expiry = 1 }, same), "denied expired"},
		{frame(func(q *entry.Request) { q.Key = 77 }, same), "key"},
		{frame(func(q *entry.Request) { q.Member = "bank2" }, same), "not signed by"},
		{frame(same, func(q *entry.Request) { q.Signature[3]++ }), "not signed by"},
		{frame(same, func(q *entry.Request) { q.Expiry++ }), "not signed by"},
		{frame(same, func(q *entry.Request) { q.Sign(entry.ID{1}, profile.WriterKey.(*sig.PrivateKey)) }), "not signed by"},
		{frame(func(q *entry.Request) { q.Bodies = [][]byte{record(-2).Body(), {1, 200}, record(-3).Body()} }, same), "saved , denied malformed, saved "},
		{append(frame(same, same), make([]byte, protocol.MaxCallSize)...), "invalid: frame too large"},
	} {
		if got := exchange(t, conn, bad.frame); !strings.Contains(got, bad.want) {
			t.Errorf("got %q, want %q", got, bad.want)
		}
	}
	if got := exchange(t, dial(sig.GenerateKey()), frame(same, same)); !strings.HasPrefix(got, "forbidden") {
		t.Errorf("a stranger got %q", got)
	}
	others.Wait()
	if rows := must(c.Get(t.Context(), client.Read{}, trade.RecordKey(record(-1).Document))); rows.Values[0] != nil {
		t.Error("a bad request was saved")
	}

	followers := slices.DeleteFunc(network.Nodes(), func(name string) bool { return name == leader })
	if err := network.Kill(followers...); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	_, err := c.Write(ctx, record(-4))
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Result == client.Refused {
		t.Fatalf("with no majority: %v", err)
	}
	if err := network.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	if saved, _ := save(t, c, record(-4)); saved.Duplicate && !failure.MayBeSaved {
		t.Errorf("the write was saved after %q", failure)
	}
}
