package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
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
