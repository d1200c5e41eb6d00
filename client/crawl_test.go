package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/known"
)

// The near node stays away. The first connection that takes a write to the far leader crawls, and any other would be quick.
func TestAWriteOnAConnectionThatCrawlsIsSentAgainOnAnother(t *testing.T) {
	const crawl = 4 * time.Second
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = 160*time.Millisecond, map[string]time.Duration{"n2": time.Millisecond}
		f.dead["n3"] = true
		c := f.open("", client.Options{Connections: 2})
		time.Sleep(5 * time.Second)
		save(t, c, record(0))
		var crawling *fakeConn
		f.change(func() {
			f.paused = map[string]bool{"n2": true}
			f.onWrite = func(call *fakeCall, request *entry.Request) {
				delay := time.Duration(0)
				if crawling == nil || crawling == call.fakeConn {
					crawling, delay = call.fakeConn, crawl
				}
				time.AfterFunc(delay, func() { f.change(func() { call.answer(f.save(request)) }) })
			}
		})
		_, wait := save(t, c, record(1))
		known.Bug(t, "far-connection-crawls", func() error { return known.Excess("the wait", wait, 2*time.Second, crawl+2*time.Second) })
		time.Sleep(crawl)
	})
}
