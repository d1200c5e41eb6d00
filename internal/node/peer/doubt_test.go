package peer

import (
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
)

// silenced is n1, whose link to n2 has just been silent for long enough to be doubted. Its test makes the ticks.
type silenced struct {
	*Mesh
	old   *link
	heard diary
	dials sync.WaitGroup
}

func newSilenced(t *testing.T) *silenced {
	c, s := governancetest.New(1, 12, 3), new(silenced)
	s.Mesh, s.heard = meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	address, _ := listen(t, answer(two, two.Accept))
	s.Dial = map[string]string{"n2": address, "n3": "no address"}
	t.Cleanup(s.dials.Wait)
	forgotten, _ := net.Pipe()
	s.old = newLink(t.Context(), forgotten, greeting{Report: two.Report, Instance: two.instance})
	s.old.began = time.Now().Add(-time.Hour)
	s.old.frames.Add(1)
	s.add(s.old)
	s.heard.await(t, "n2 up")
	for range 1 + doubtTicks {
		if s.old.doubt.raised {
			t.Fatal("a link is doubted between two pings")
		}
		s.watchLinks(false)
	}
	return s
}

func TestASilentLinkIsReplacedBeforeItIsDropped(t *testing.T) {
	s := newSilenced(t)
	s.startDials(t.Context(), &s.dials)
	s.heard.await(t, "n2 up")
	if s.linkTo("n2") == s.old || s.old.ctx.Err() != nil {
		t.Error("the second link has not taken over beside the first")
	}
}

func TestALinkThatSpeaksAgainInTimeIsKept(t *testing.T) {
	s := newSilenced(t)
	s.old.frames.Add(1) // after the last tick
	s.startDials(t.Context(), &s.dials)
	time.Sleep(2 * tick)
	s.watchLinks(false)
	s.startDials(t.Context(), &s.dials)
	if s.linkTo("n2") != s.old {
		t.Fatal("it has been replaced")
	}
	s.dials.Wait()
}
