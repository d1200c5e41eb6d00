package faults

import (
	"time"

	"tidewater.example/tidewater/internal/lab/faults/proxy"
)

// reroute makes the routes between all voters longer, and then shorter, though not as short as they were. They lose nothing and
// stay within what counts as connected, so no wait is excused, and no election. In every other round their delay jitters too.
// The links begin as long ones. Each round but the first is played again on links that began short.
func reroute(l *local, round int) {
	const ms = time.Millisecond
	jitter := time.Duration(1-round%2) * 10 * ms
	route := func(delay time.Duration) (lift func()) {
		half := proxy.Condition{Delay: delay / 2, Jitter: jitter / 2} // each pair gets it twice, once for each end
		return l.impose("reroute", l.voters, l.voters, half, half)
	}
	play := func(first time.Duration, later ...time.Duration) {
		lift := route(first)
		for _, name := range l.voters {
			l.links.Reset(name) // so that the links begin on that route
		}
		time.Sleep(2 * outlast)
		l.settle() // the resets have cost the leader its place
		l.withoutElection("a longer route", func() {
			for _, delay := range later {
				lift()
				lift = route(delay)
				time.Sleep(2 * outlast)
			}
		})
		lift()
	}
	play(6*ms, tolerableDelay-jitter, 30*ms)
	if round > 0 {
		play(0, 6*ms, 6*ms, tolerableDelay-jitter, 30*ms) // they need a while to find that they are long
	}
}
