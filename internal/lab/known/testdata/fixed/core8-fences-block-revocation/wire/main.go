// A client of docs/wire.md under a writer key. Every 10 s it saves 30,000 small records, in fences that live for 58 s,
// or else in plain requests that live as long. It prints a line after each round.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	return v
}

func main() {
	c := must(client.Open(os.Args[1], client.Options{}))
	profile := c.Profile()
	secured, _, err := transport.Dial(context.Background(), os.Args[3], transport.ClientProtocol, profile.WriterKey)
	conn := transport.NewConn(must(secured, err), protocol.MaxReplySize)
	for call := uint64(0); ; time.Sleep(10 * time.Second) {
		saved := 0
		for range 150 {
			call++
			request := entry.Request{Member: profile.Name, Key: profile.WriterKeyNumber, Expiry: entry.Time(time.Now().UnixMilli()/100*100 + 58_000)}
			if os.Args[2] != "wait" {
				request.Expiry++ // the mark of a fence
			}
			for i := range 200 {
				request.Bodies = append(request.Bodies, trade.PutRecord(fmt.Sprint("r", call, "-", i), 0, []byte("v"), false).Body())
			}
			must(0, request.SignWith(c.Genesis().ID(), profile.WriterKey))
			conn.Send(func(b []byte) []byte { return request.Append(protocol.Begin(b, protocol.KindWrite, call)) })
			for {
				if frame := must(protocol.ParseFrame(must(conn.ReadFrame()))); frame.Call == call {
					reply, _ := protocol.ParseWriteReply(frame.Body)
					for _, result := range reply.Results {
						if frame.Kind == protocol.KindReply && result.Outcome == protocol.Saved {
							saved++
						}
					}
					break
				}
			}
		}
		fmt.Println(saved)
	}
}
