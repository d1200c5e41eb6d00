package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
)

// dialsOfOneNode counts how often a client with no node in reach dials n1, before its first dial times out.
func dialsOfOneNode(t *testing.T, dial func(context.Context) (net.Conn, error)) (count int64) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		var dials atomic.Int64
		c := must(client.New(f.profile(""), f.Genesis, client.Options{Dial: func(ctx context.Context, node, _ string) (net.Conn, error) {
			if node == "n1" {
				dials.Add(1)
			}
			return dial(ctx)
		}}))
		defer c.Close()
		time.Sleep(2900 * time.Millisecond)
		count = dials.Load()
	})
	return count
}

func TestHandshakesDoNotPileUpAtAPausedNode(t *testing.T) {
	dials := dialsOfOneNode(t, func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }() // as its system does
		return near, nil
	})
	if dials != 2 { // the second is for the case that the first was lost on the way back
		t.Errorf("it finds %d handshakes of one client when it wakes", dials)
	}
}

func TestADialThatGetsNoAnswerIsRepeated(t *testing.T) {
	dials := dialsOfOneNode(t, func(ctx context.Context) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if dials != 6 {
		t.Errorf("it was dialled %d times", dials)
	}
}
