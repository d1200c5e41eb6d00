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

func TestALinkWhoseLaneStandsStillIsReplacedInTime(t *testing.T) {
	s := newSilenced(t)
	conn, _ := net.Pipe()
	theirs := newLink(t.Context(), conn, greeting{})
	near, far := net.Pipe()
	for l, strand := range map[*link]net.Conn{s.old: deafStrand{near}, theirs: far} {
		go func() { _ = l.braid.Run(longTrip) }()
		go l.braid.Carry(strand)
	}
	s.old.braid.Send(int(Replicate), func(b []byte) []byte { return append(b, "an entry"...) })
	eventually(t, "a stuck lane", func() bool { return s.old.braid.Room(int(Replicate)) == 0 })
	for ticks := range 1 + s.old.stuckTicks() { // the first ends the silence
		s.old.frames.Add(1)
		s.old.silence.Store(0)
		if s.watchLinks(false); s.old.doubt.raised != (ticks == s.old.stuckTicks()) {
			t.Fatalf("doubted after %d ticks: %t", ticks, s.old.doubt.raised)
		}
	}
	s.startDials(t.Context(), &s.dials)
	if s.heard.await(t, "n2 up"); s.linkTo("n2") == s.old {
		t.Error("the second link has not taken over")
	}
}

// The first connection has died before it could say that the lanes move, so nothing that the braid brings is delivered.
func TestABraidThatDeliversNothingKeepsNoLinkUp(t *testing.T) {
	s := newSilenced(t)
	conn, _ := net.Pipe()
	theirs := newLink(t.Context(), conn, greeting{})
	var sent uint64
	theirs.braid.Mail(func(payload []byte) uint64 {
		sent++
		s.old.braid.ReceiveDatagram(sent, payload)
		return sent
	})
	theirs.braid.ReceiveDatagram(1, nil)
	go func() { _ = theirs.braid.Run(longTrip) }()
	for range silentTicks {
		before := s.old.braid.ReceivedBytes()
		eventually(t, "a report", func() bool { return s.old.braid.ReceivedBytes() > before })
		s.watchLinks(false)
	}
	if s.old.ctx.Err() == nil {
		t.Error("the link is kept")
	}
}
