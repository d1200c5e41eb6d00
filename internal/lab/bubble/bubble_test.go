package bubble

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Under -race, with plain synctest.Test and more than one core, this crashes the process.
func TestTimersThatAreDueAtOnceAllFire(t *testing.T) {
	const goroutines, each = 8, 20_000
	Run(t, func(t *testing.T) {
		var fired atomic.Int64
		var all sync.WaitGroup
		for range goroutines {
			all.Go(func() {
				for range each {
					<-time.After(0)
					fired.Add(1)
				}
			})
		}
		all.Wait()
		if fired.Load() != goroutines*each {
			t.Errorf("%d timers fired, want %d", fired.Load(), goroutines*each)
		}
	})
}
