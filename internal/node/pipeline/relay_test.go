package pipeline

import (
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestAppendsThatWaitAreBoundedInBytes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const links, each, bytes = 3, 1000, 512 << 10
		q, stopped, taken := new(passedOn), make(chan struct{}), 0
		defer close(stopped)
		q.open()
		for range links {
			go func() {
				for range each {
					q.addMessage(stopped, bytes, func() { taken++ })
				}
			}()
		}
		if synctest.Wait(); len(q.queue)*bytes > maxPassedBytes+links*bytes {
			t.Errorf("%d MiB wait", len(q.queue)*bytes>>20)
		}
		go q.run(stopped)
		if synctest.Wait(); taken != links*each {
			t.Errorf("only %d were taken", taken)
		}
	})
}
