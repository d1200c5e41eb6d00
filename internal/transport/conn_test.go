package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/internal/transport/poll"
)

func TestABacklogArrivesWholeAndInOrder(t *testing.T) {
	near, far := net.Pipe() // it buffers nothing, so all frames queue
	sender, receiver := NewConn(near, 0), NewConn(far, 2*keptChunkBytes)
	defer sender.Close()
	defer receiver.Close()
	source := rand.NewChaCha8([32]byte{})
	for range 3 { // later rounds use the chunks of earlier ones
		frames := make([][]byte, 200)
		for i := range frames {
			frames[i] = make([]byte, source.Uint64()%(2*keptChunkBytes>>(source.Uint64()%20)))
			_, _ = source.Read(frames[i])
			sender.Send(func(b []byte) []byte { return append(b, frames[i]...) })
		}
		for i, want := range frames {
			if got, err := receiver.ReadFrame(); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("frame %d has %d bytes, and should have %d: %v", i, len(got), len(want), err)
			}
		}
		if !sender.AwaitRoom(0) {
			t.Fatal("the connection has closed")
		}
	}
}

func TestPromptFramesNeverWaitForAReaderAndKeepTheirOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	raw, _ := near.(*net.TCPConn).SyscallConn()
	outlet := poll.NewOutlet(near, raw, func() { t.Error("the outlet has failed") })
	var sender *Conn
	var wakes atomic.Int32
	sender = NewOutletConn(overOutlet{near, outlet}, outlet, 0, func() { wakes.Add(1); go sender.FlushOnce() })
	receiver := NewConn(far, 1000)
	defer sender.Close()
	defer receiver.Close()

	frame := func(b []byte, i int) []byte { return fmt.Appendf(b, "%1000d", i) }
	const frames = 30_000 // far more than the kernel holds
	for i := range frames {
		sender.Promptly(2000, func() { sender.Send(func(b []byte) []byte { return frame(b, i) }) })
		if i == 0 && (wakes.Load() > 0 || sender.Unsent() > 0) {
			t.Fatal("the sender has not written the first frame itself")
		}
	}
	for i := range frames {
		if got, err := receiver.ReadFrame(); err != nil || !bytes.Equal(got, frame(nil, i)) {
			t.Fatalf("frame %d is %q: %v", i, bytes.TrimSpace(got), err)
		}
	}
}

type overOutlet struct {
	net.Conn
	outlet *poll.Outlet
}

func (c overOutlet) Write(b []byte) (int, error) { return c.outlet.Write(b) }
