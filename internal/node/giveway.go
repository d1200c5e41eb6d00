package node

import (
	"os"
	"os/signal"
	"syscall"

	"tidewater.example/tidewater/internal/node/replica"
)

// giveWayOnSignal lets the operator, who alone can signal the process, have a leader pass the lead and run on.
func (n *node) giveWayOnSignal() (stop func()) {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		for range asked {
			if s := n.current.Load(); s != nil && s.pipeline != nil {
				s.pipeline.GiveWay()
			} else {
				n.Log.Warn("asked to pass the lead, but cannot", "reason", replica.ErrNotLeader)
			}
		}
	}()
	return func() {
		signal.Stop(asked)
		close(asked)
	}
}
