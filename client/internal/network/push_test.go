package network

import (
	"net"
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

// Calls that were given up still fill the socket of a node that has stopped reading.
func TestACallerDoesNotWriteToASocketThatMayBeFull(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		near, far := net.Pipe()
		l := &Link{calls: map[uint64]openCall{}, buffered: true}
		l.conn = transport.NewFlushedConn(near, 0, func() { l.unflushed.Store(true) })
		defer l.conn.Close()
		number, _ := l.send(protocol.KindWrite, make(protocol.Raw, socketRoom), openCall{waiter: ignored{}})
		_, _ = far.Read(make([]byte, 2*socketRoom))
		l.forget(number)
		synctest.Wait()

		_, _ = l.queue(protocol.KindWrite, protocol.Raw("small"), openCall{waiter: ignored{}})
		pushed := make(chan struct{})
		go func() { l.Push(true); close(pushed) }()
		synctest.Wait()
		select {
		case <-pushed:
		default:
			t.Error("the caller waits for the node")
		}
	})
}
