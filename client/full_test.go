package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

func TestAnOutageThatFillsTheClient(t *testing.T) {
	scenario(t, client.Options{Timeout: 90 * time.Second}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		synctest.Wait()
		old, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		large := []entry.Write{{Op: 1, Payload: make([]byte, 60_000)}}
		for range 2300 {
			c.Submit(old, large, func(int, *client.Saved, error) {})
		}
		f.drainAt(20, func(entry.Write) {})
		time.AfterFunc(30*time.Second, func() { f.elect("n2") })
		save(t, c, record(1)) // its caller waits for the outage to end
		time.Sleep(30 * time.Second)
	})
}
