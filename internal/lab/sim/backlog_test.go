package sim

import (
	"io"
	"testing"
)

// backlog hands each new leader the writes that have piled up since the last was elected, all at once.
func backlog(w *world) {
	var term uint64
	w.repeat(10*ms, func() bool {
		for _, p := range w.leaders() {
			if p.status.Term > term && !w.calm {
				term = p.status.Term
				w.count("backlogs")
				for range 4 {
					w.offer(p, w.newRequest(10))
				}
			}
		}
		return !w.calm
	})
}

func TestUnderBacklog(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		if seed/10%2 == 0 {
			return run(seed, trace, backlog)
		}
		return run(seed, trace, (*world).spread, backlog, harsher)
	}, append(hardCases, "backlogs", "writes turned away")...)
}
