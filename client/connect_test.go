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
	dials := dialsOfOneNode(t, func(context.Context) (net.Conn, error) { return swallow(), nil })
	if dials != 1 {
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

// swallow returns a connection that takes a handshake in and never answers, as a paused node's system does.
func swallow() net.Conn {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	return near
}

func TestAWaitingWriteAddsOneHandshakeAmongAllPausedNodes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		var dials atomic.Int64
		c := f.open("", client.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			return swallow(), nil
		}})
		c.Submit(t.Context(), records(1), func(int, *client.Saved, error) {})
		if time.Sleep(2900 * time.Millisecond); int(dials.Load()) != len(f.directory.Nodes)+1 {
			t.Errorf("%d nodes find %d handshakes of one client when they wake", len(f.directory.Nodes), dials.Load())
		}
	})
}

func TestHandshakesThatAreLostBeyondAProxyCostACallUnderASecond(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *client.Client){
		"write": func(t *testing.T, c *client.Client) { save(t, c, record(1)) },
		"read":  func(t *testing.T, c *client.Client) { must(c.Get(t.Context(), client.Read{})) },
	} {
		bubble.Run(t, func(t *testing.T) {
			f, began := newFakes(t), time.Now()
			call(t, f.open("", client.Options{Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
				if time.Since(began) < 100*time.Millisecond {
					return swallow(), nil
				}
				return f.dial(ctx, node, address)
			}}))
			if wait := time.Since(began); wait >= time.Second {
				t.Errorf("a %s waited %v", name, wait)
			}
		})
	}
}
