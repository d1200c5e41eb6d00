package node_test

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// caller is one connection, on which a test makes the calls of docs/wire.md.
type caller struct {
	*transport.Conn
	t       *testing.T
	write   func([]byte) (int, error)
	pending []byte
	calls   uint64
}

func dial(t *testing.T, address string, key *sig.PrivateKey) *caller {
	t.Helper()
	conn, _, err := transport.Dial(patient(t), address, transport.ClientProtocol, key)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	t.Cleanup(func() { _ = conn.NetConn().Close() })
	return &caller{Conn: transport.NewConn(conn, protocol.MaxReplySize), t: t, write: conn.Write}
}

// call adds so many calls to the next write, and returns the number of the last.
func (c *caller) call(times int, kind protocol.Kind, body protocol.Body) uint64 {
	for range times {
		c.calls++
		frame := body.Append(protocol.Begin(nil, kind, c.calls))
		c.pending = append(binary.BigEndian.AppendUint32(c.pending, uint32(len(frame))), frame...)
	}
	return c.calls
}

// await sends the calls so far. It returns the answer to one, and how many others were answered first.
func (c *caller) await(call uint64) (answer protocol.Frame, before int) {
	c.t.Helper()
	_, err := c.write(c.pending)
	for c.pending = nil; err == nil; before++ {
		var data []byte
		if data, err = c.ReadFrame(); err == nil {
			if answer, err = protocol.ParseFrame(data); answer.Call == call {
				return answer, before
			}
		}
	}
	c.t.Fatal(err)
	return answer, before
}

// ping returns the node's outlook, and how many other calls were answered first.
func (c *caller) ping() (protocol.Outlook, int) {
	answer, before := c.await(c.call(1, protocol.KindWatch, &protocol.Watch{}))
	pulse, err := protocol.ParsePulse(answer.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	return pulse.Outlook, before
}

func TestWhatCallsMayCostANode(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	address, key := network.Address("n1"), localnettest.Client(t, network, "bank1").Profile().WriterKey.(*sig.PrivateKey)
	far := &protocol.Entries{From: 1 << 40, Limit: 1, Wait: protocol.MaxWait}

	t.Run("a get waits for no other's session", func(t *testing.T) {
		c, keys := dial(t, address, key), [][]byte{[]byte("k")}
		c.call(20, protocol.KindGet, &protocol.Get{Freshness: protocol.Freshness{MinSize: 1 << 40}, Keys: keys})
		if answer, before := c.await(c.call(1, protocol.KindGet, &protocol.Get{Keys: keys})); answer.Kind != protocol.KindReply || before > 0 {
			t.Errorf("it got %q after %d others", answer.Body, before)
		}
	})
	t.Run("credit belongs to the next write", func(t *testing.T) {
		c := dial(t, address, key)
		first := c.call(1, protocol.KindClearance, protocol.Raw(nil))
		if _, before := c.ping(); before > 0 {
			t.Fatal("it came with no write")
		}
		second := c.call(1, protocol.KindClearance, protocol.Raw(nil))
		c.await(first)
		c.call(1, protocol.KindWrite, protocol.Raw("malformed"))
		c.await(second)
		c.ping()
		third := c.call(1, protocol.KindClearance, protocol.Raw(nil))
		c.call(1, protocol.KindWrite, &entry.Request{Member: "bank1", Bodies: [][]byte{trade.AppendRecord("key", "ref", nil, false).Body()}})
		if answer, before := c.await(third); answer.Kind != protocol.KindReply || before > 0 {
			t.Errorf("it got %q after %d others", answer.Body, before)
		}
	})
	t.Run("a connection that is full of reads keeps its watch", func(t *testing.T) {
		c := dial(t, address, key)
		outlook, _ := c.ping()
		c.call(4096, protocol.KindEntries, far)
		for range 2 {
			if answer, _ := c.await(c.call(1, protocol.KindWatch, &protocol.Watch{Known: outlook, Wait: time.Millisecond})); answer.Kind != protocol.KindReply {
				t.Errorf("it got %q", answer.Body)
			}
		}
	})
	t.Run("watches count as reads, and a caller that has gone holds none", func(t *testing.T) {
		const connections, each = 6, 4000
		kept := func(kind protocol.Kind) (open int) {
			for range connections {
				c := dial(t, address, key)
				defer c.Close()
				outlook, _ := c.ping()
				if kind == protocol.KindWatch {
					c.call(each, kind, &protocol.Watch{Known: outlook, Wait: protocol.MaxWait})
				} else {
					c.call(each, kind, far)
				}
				_, refused := c.ping()
				open += each - refused
			}
			return open
		}
		for _, kind := range []protocol.Kind{protocol.KindWatch, protocol.KindEntries} {
			if open := kept(kind); open > 20_000+connections {
				t.Errorf("%d calls of kind %d were kept", open, kind)
			}
			for began := time.Now(); metric(t, network, "n1", "go_goroutines") > 1000; time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > protocol.MaxWait*2/3 {
					t.Fatalf("the calls of kind %d outlive their connections", kind)
				}
			}
		}
	})
	t.Run("an idle connection keeps no request", func(t *testing.T) {
		const connections = 100
		live := func() float64 {
			get(t, network, "n1", "/debug/pprof/heap?gc=1")
			return metric(t, network, "n1", "go_memstats_heap_alloc_bytes")
		}
		request := &entry.Request{Member: "bank1"}
		for range 35 {
			request.Bodies = append(request.Bodies, trade.PutRecord("k", 0, make([]byte, 29_500), false).Append(nil))
		}
		for name, body := range map[string]protocol.Raw{"unsigned": request.Append(nil), "malformed": append(request.Append(nil), 0)} {
			before := live()
			for range connections {
				c := dial(t, address, key)
				c.await(c.call(1, protocol.KindWrite, body))
			}
			if each := (live() - before) / connections; each > float64(len(body))/2 {
				t.Errorf("after %s requests each connection keeps %.0f bytes", name, each)
			}
		}
	})
}

func metric(t *testing.T, network *localnet.Network, node, name string) float64 {
	t.Helper()
	_, metrics := get(t, network, node, "/metrics")
	found := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(metrics)
	if found == nil {
		t.Fatalf("%s reports no %s", node, name)
	}
	value, err := strconv.ParseFloat(found[1], 64)
	if err != nil {
		t.Fatal(err)
	}
	return value
}
