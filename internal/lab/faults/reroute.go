package faults

import (
	"time"

	"tidewater.example/tidewater/internal/lab/faults/proxy"
)

// reroute makes the routes between all voters longer, and then shorter, though not as short as they were. They lose nothing and
// stay within what counts as connected, so no wait is excused. In every other round their delay jitters too.
func reroute(l *local, round int) {
	const ms = time.Millisecond
	jitter := time.Duration(1-round%2) * 10 * ms
	lift := func() {}
	for _, route := range []struct{ delay, hold time.Duration }{
		{6 * ms, 3 * outlast}, // links that began short must first find that they are long
		{tolerableDelay - jitter, 2 * outlast},
		{30 * ms, outlast},
	} {
		half := proxy.Condition{Delay: route.delay / 2, Jitter: jitter / 2} // each pair gets it twice, once for each end
		lift()
		lift = l.impose("reroute", l.voters, l.voters, half, half)
		time.Sleep(route.hold)
	}
	lift()
}
