package node_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

// Each connection stays within its own limits, and together they would hold any amount of memory.
func TestManyConnectionsTogetherHoldOnlySoMuch(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	other := localnettest.Client(t, network, "bank2")
	roster, err := other.Roster(t.Context(), client.Read{})
	if err != nil {
		t.Fatal(err)
	}
	node, key := roster.Nodes[0], localnettest.Client(t, network, "bank1").Profile().WriterKey
	// flood sends the same on many connections, and counts those that the node answers or closes.
	flood := func(t *testing.T, connections int, data []byte, want int) {
		ended := make(chan struct{}, connections)
		for range connections {
			conn, _, err := transport.Dial(t.Context(), node.Address, transport.ClientProtocol, key)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.NetConn().Close() })
			_, _ = conn.Write(data) // the node may hang up meanwhile
			go func(conn *tls.Conn) {
				_, _ = io.ReadFull(conn, make([]byte, 1))
				ended <- struct{}{}
			}(conn)
		}
		for timeout := time.After(15 * time.Second); want > 0; want-- {
			select {
			case <-ended:
			case <-timeout:
				t.Fatalf("the node still holds %d connections too many", want)
			}
		}
		if _, err := other.Write(t.Context(), trade.AppendRecord("k", t.Name(), nil, false)); err != nil {
			t.Error(err)
		}
		if _, err := other.Entries(t.Context(), client.Query{Limit: 1, Node: node.Name}); err != nil {
			t.Error(err)
		}
	}
	frame := func(kind protocol.Kind, body protocol.Body) []byte {
		data := body.Append(protocol.Begin(nil, kind, 1))
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
	}
	t.Run("frames that never end", func(t *testing.T) {
		data := frame(protocol.KindWrite, make(protocol.Raw, 1<<20))
		flood(t, hub.MaxHeldBytes>>20+50, data[:len(data)/8], 30)
	})
	t.Run("reads that wait", func(t *testing.T) {
		flood(t, 6, bytes.Repeat(frame(protocol.KindEntries, &protocol.Entries{From: 1 << 40, Limit: 1, Wait: protocol.MaxWait}), 4000), 1)
	})
}
