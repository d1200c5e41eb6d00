package join

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

// regions is a Peers in which the nodes whose names say so are 160 ms away.
type regions struct{ comings }

func (r regions) Dial(ctx context.Context, name string) (net.Conn, error) {
	if strings.HasPrefix(name, "far") {
		time.Sleep(3 * 160 * time.Millisecond)
	}
	return r.comings.Dial(ctx, name)
}

func TestFarSourcesGiveOnlyWhatTheNearOnesDoNot(t *testing.T) {
	const jobs = 100
	for nearGives, wantFar := range map[int]int32{jobs: 0, 60: 40, 0: jobs} {
		bubble.Run(t, func(t *testing.T) {
			n := &Node{Peers: regions{func() []string { return []string{"far1", "near1", "far2", "near2"} }}}
			var fromFar atomic.Int32
			suits := func(l *link, job int) (int, error) {
				if job < nearGives || strings.HasPrefix(l.name, "far") {
					return job, nil
				}
				return jobs, nil
			}
			result := n.shareAmong(t.Context(), n.sources(0, nobodyBanned), 2, jobs, suits, func(l *link, _ int) error {
				if time.Sleep(time.Second); strings.HasPrefix(l.name, "far") {
					fromFar.Add(1)
				}
				return nil
			})
			if result.done != jobs || fromFar.Load() != wantFar {
				t.Errorf("where the near sources have %d jobs, %d are done, and %d by far ones", nearGives, result.done, fromFar.Load())
			}
		})
	}
}
