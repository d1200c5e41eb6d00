package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

func TestWritesKeepToOneConnectionUntilItIsBusy(t *testing.T) {
	for writes, shared := range map[int]bool{40: false, 400: true} {
		scenario(t, client.Options{MaxBatch: 1, Connections: 5}, func(t *testing.T, f *fakes, c *client.Client) {
			save(t, c, record(-1))
			time.Sleep(time.Second) // until all are open
			used := map[*fakeConn]bool{}
			f.change(func() { f.onWrite = func(call *fakeCall, _ *entry.Request) { used[call.fakeConn] = true } })
			for i := range writes {
				c.Submit(t.Context(), []entry.Write{record(i)}, func(int, *client.Saved, error) {})
				time.Sleep(8 * time.Millisecond / time.Duration(writes))
			}
			time.Sleep(10 * time.Millisecond)
			f.change(func() {
				if len(used) == 0 || len(used) > 2 != shared { // a turn may end meanwhile
					t.Errorf("%d writes took %d connections", writes, len(used))
				}
			})
		})
	}
}
