package localnet_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// The flood is the clock here. It is five turns of the leader's reader for each of its connections, and a write
// that shared that reader would wait for a whole round of them. So at most about five could be saved before it ends.
func TestAFloodOfTinyCallsHoldsUpNoOtherMembersWrites(t *testing.T) {
	const connections, floodBytes, writes = 200, 5 * 64 << 10, 20
	call := protocol.Begin(nil, protocol.KindWrite, 1) // with no body, so the reader itself turns it down
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(call))), call...)
	calls := floodBytes / len(frame)
	flood := bytes.Repeat(frame, calls)

	for _, party := range []string{"an unknown key", "a member"} {
		t.Run(party, func(t *testing.T) {
			network := localnettest.Start(t, localnet.Options{Nodes: 3})
			key, honest := sig.GenerateKey(), localnettest.Client(t, network, "bank1")
			if party == "a member" {
				key = localnettest.Client(t, network, "bank2").Profile().WriterKey.(*sig.PrivateKey)
			}
			must(honest.Write(within(t), trade.PutRecord("before", 0, nil, false)))(t)
			leader := must(network.Leader(within(t)))(t)

			var flooding sync.WaitGroup
			var answered, ended atomic.Int64
			begin, begun := make(chan struct{}), make(chan struct{}, connections)
			t.Cleanup(flooding.Wait)
			for range connections {
				secured, _, err := transport.Dial(within(t), network.Address(leader), transport.ClientProtocol, key)
				check(t, err)
				conn := transport.NewConn(secured, protocol.MaxReplySize)
				t.Cleanup(func() { _ = conn.Close() })
				flooding.Go(func() {
					select {
					case <-begin:
						begun <- struct{}{}
						_, _ = secured.Write(flood) // the reader below sees a failure too
					case <-t.Context().Done():
					}
				})
				flooding.Go(func() {
					defer ended.Add(1)
					for _, err := conn.ReadFrame(); err == nil; _, err = conn.ReadFrame() {
						answered.Add(1)
					}
				})
			}
			close(begin)
			for range connections {
				<-begun
			}
			eventually(t, "the leader is at work on the flood", func() bool { return answered.Load() > 0 })

			all := int64(connections * calls)
			for i := range writes {
				must(honest.Write(within(t), trade.PutRecord(fmt.Sprint("during", i), 0, nil, false)))(t)
				if answered.Load() == all {
					t.Fatalf("all %d calls of the flood were answered before write %d of %d", all, i+1, writes)
				}
			}
			t.Logf("%d of the flood's %d calls were answered meanwhile", answered.Load(), all)
			if ended.Load() > 0 {
				t.Errorf("the leader closed %d of the flood's connections, so the test shows nothing", ended.Load())
			}
		})
	}
}
