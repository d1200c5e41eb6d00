package localnettest

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/localnet"
)

// KillLeaderDuring freezes the leader, starts the racers so that their writes are in flight to it, lets it
// run for a moment, and kills it. So it dies holding writes that it may or may not have passed on. It is started again
// once the racers have returned.
func KillLeaderDuring(t testing.TB, network *localnet.Network, leader string, moment time.Duration, racers int, race func(racer int)) {
	t.Helper()
	err := network.Pause(leader)
	var running sync.WaitGroup
	for racer := range racers {
		running.Go(func() { race(racer) })
	}
	time.Sleep(30 * time.Millisecond)
	if moment > 0 {
		err = errors.Join(err, network.Resume(leader))
		time.Sleep(moment)
	}
	err = errors.Join(err, network.Kill(leader))
	running.Wait()
	if err = errors.Join(err, network.Up(t.Context())); err != nil {
		t.Fatal(err)
	}
}
