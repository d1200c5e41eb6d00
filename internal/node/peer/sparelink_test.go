package peer

import (
	"net"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
)

// The peer may have seen the two dials cross, and so have sent its verdicts on the link that this end takes for a spare.
func TestTheEndOfASpareLinkHasWritesSentAgain(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, heard := meshOf(t, c, c.Node("n1"))
	var links [2]*link
	for i := range links {
		near, _ := net.Pipe()
		links[i] = newLink(t.Context(), near, greeting{Report: c.Node("n2").Admission.Report})
		links[i].dialled, links[i].began = i == 0, time.Time{}.Add(time.Duration(i)*(crossingTime+time.Millisecond))
		m.add(links[i])
		heard.await(t, "n2 up")
	}
	if m.remove(links[0]); len(heard) == 0 {
		t.Fatal("the node is not told that frames may have been lost")
	}
	heard.await(t, "n2 up")

	// The peer learns of the end later, and may have answered those copies on the spare too.
	for _, reports := range []int{1, 0} {
		if err := (linkHandler{heard, m, links[1]}).Receive("n2", Control, []byte("beat")); err != nil || len(heard) != reports+1 {
			t.Fatalf("a frame came with %d reports, not %d: %v", len(heard)-1, reports, err)
		}
		for len(heard) > 0 {
			<-heard
		}
	}
}
