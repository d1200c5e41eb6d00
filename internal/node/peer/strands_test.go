package peer

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
)

func TestANewVotersLinkDoesNotDialAllItsStrandsAtOnce(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	// Each link is tended first under one name, and then under that of a voter. The directory lacks "joiner".
	for first, want := range map[string]int32{"n2": mostAtFirst, "joiner": leastStrands} {
		m, _ := meshOf(t, c, c.Node("n1"))
		stuck, _ := listen(t, func(ctx context.Context, _ *net.TCPConn) { <-ctx.Done() })
		m.Dial = map[string]string{"n2": stuck}
		near, _ := net.Pipe()
		l := newLink(t.Context(), near, greeting{Report: c.Node("n2").Admission.Report})
		l.began, l.distance.samples = time.Now().Add(time.Hour), []time.Duration{mostAtFirst * tripPerStrand}
		l.dialAfter.Store(-int64(2 * time.Hour))
		l.far.Store(true)
		var running sync.WaitGroup
		for _, name := range []string{first, "n2"} {
			m.remotes = map[string]*remote{name: {links: []*link{l}}}
			m.tendStrands(&running, false)
			l.dialled = true
		}
		if got := l.dialing.Load(); got != want {
			t.Errorf("a link that began as one to %s dials %d strands", first, got)
		}
		l.close()
		running.Wait()
	}
}
