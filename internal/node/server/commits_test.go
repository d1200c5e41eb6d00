package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/wake"
)

func TestACommitWakesOnlyTheCallsThatWaitForIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var newest atomic.Pointer[pipeline.Committed]
		var looks, served, dropped atomic.Int64
		commit := func(size uint64, certificate *entry.Certificate) {
			if old := newest.Swap(&pipeline.Committed{Size: size, Certificate: certificate, Outdated: make(chan struct{})}); old != nil {
				close(old.Outdated)
			}
			synctest.Wait()
		}
		w := &commits{added: wake.New(), newest: func() *pipeline.Committed {
			looks.Add(1)
			return newest.Load()
		}}
		commit(0, nil)
		go w.follow(t.Context())
		callers, quit := context.WithCancel(t.Context())
		for i := range uint64(1000) {
			go func() {
				if c := w.await(callers, 1+i/2, time.Now().Add(time.Minute)); c == nil {
					dropped.Add(1)
				} else if served.Add(1); c.Size < 1+i/2 {
					t.Errorf("call %d got size %d", i, c.Size)
				}
			}()
		}
		if commit(1, nil); served.Load() != 0 {
			t.Error("a commit point without a certificate served calls")
		}
		for size := range int64(100) {
			looks.Store(0)
			if commit(uint64(1+size), new(entry.Certificate)); served.Load() != 2*(1+size) || looks.Load() > 3 {
				t.Fatalf("at size %d, %d calls are served and %d woke", 1+size, served.Load(), looks.Load())
			}
		}
		if began := time.Now(); w.await(t.Context(), 1<<40, began.Add(time.Second)) != nil || time.Since(began) != time.Second {
			t.Error("a call did not end at its deadline")
		}
		quit()
		if synctest.Wait(); dropped.Load() != 800 || len(w.awaited) != 0 {
			t.Errorf("%d calls of callers that have gone ended, and %d sizes are still awaited", dropped.Load(), len(w.awaited))
		}
	})
}
