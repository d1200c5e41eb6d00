package server

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

// clearanceAsker is a follower's server with one client. It is also the link to the leader.
type clearanceAsker struct {
	pipeline.Mesh
	*session
	t          *testing.T
	room       int
	sent       []intake.Forward
	clearances chan uint64 // the calls that have been answered
}

func (c *clearanceAsker) Unsent(string, peer.Lane) int { return 0 }
func (c *clearanceAsker) Room(string, peer.Lane) int   { return c.room }

func (c *clearanceAsker) Send(_ string, _ peer.Lane, build func([]byte) []byte) {
	c.sent = append(c.sent, must(intake.Decode(build(nil))).Forwards...)
}

func withClearanceAsker(t *testing.T, test func(*clearanceAsker)) {
	bubble.Run(t, func(t *testing.T) {
		empty := must(ledger.Open(vfs.NewMem(), "ledger", ledger.Options{Inline: true}))
		defer empty.Close()
		near, far := net.Pipe()
		node, client := transport.NewConn(near, protocol.MaxCallSize), transport.NewConn(far, protocol.MaxReplySize)
		defer node.Close()
		defer client.Close()
		s := serverOf(empty)
		c := &clearanceAsker{t: t, session: &session{Server: s, ctx: t.Context(), conn: &hub.Conn{Conn: node}}, room: 1 << 20, clearances: make(chan uint64, 16)}
		s.Name, s.Pipeline.Mesh, s.Pipeline.Clock.Began = "n2", c, time.Now()
		s.arrived = func() { s.workDesk(func(time.Duration) {}) }
		s.desk.status = replica.Status{Term: 1, Leader: "n1", Chosen: "n1", ChosenTerm: 1}
		go func() {
			for data, err := client.ReadFrame(); err == nil; data, err = client.ReadFrame() {
				if frame := must(protocol.ParseFrame(data)); frame.Kind == protocol.KindReply {
					c.clearances <- frame.Call
				}
			}
		}()
		test(c)
	})
}

// offer hands the desk a batch of so many writes, with a call for clearance.
func (c *clearanceAsker) offer(clearance uint64, writes int) {
	c.batch = &batch{session: c.session, clearances: []uint64{clearance}}
	c.batch.Line, c.batch.Writes, c.batch.Owner = "bank1", writes, c.batch
	c.moveWrites()
}

func (c *clearanceAsker) wait(d time.Duration) {
	time.Sleep(d)
	c.atDesk(func(time.Duration) {})
}

func (c *clearanceAsker) expect(when string, want ...uint64) {
	c.t.Helper()
	var got []uint64
	for synctest.Wait(); len(c.clearances) > 0; {
		got = append(got, <-c.clearances)
	}
	if !slices.Equal(got, want) {
		c.t.Errorf("%s, the calls %v got clearance, not %v", when, got, want)
	}
}

func TestClearanceComesOnceAsABatchLeavesForTheLeader(t *testing.T) {
	withClearanceAsker(t, func(c *clearanceAsker) {
		for clearance := range uint64(3) {
			c.offer(clearance+1, intake.MaxBatchWrites)
		}
		c.expect("while the leader has enough of this member's", 1, 2)
		c.hearVerdicts(c.desk.status.Chosen, &intake.Message{Verdicts: []intake.Verdict{{ID: c.sent[0].ID}}, At: intake.Point{Term: 1, Size: 9}})
		c.expect("at a verdict that has yet to commit", 3)
		c.Relinked("n1")
		if c.expect("as batches are sent again"); len(c.sent) != 5 {
			c.t.Errorf("%d copies have left", len(c.sent))
		}
	})
}

func TestABatchThatIsTurnedAwayGivesItsClearance(t *testing.T) {
	withClearanceAsker(t, func(c *clearanceAsker) {
		c.room = 0
		c.offer(1, 1)
		c.wait(400 * time.Millisecond)
		c.expect("while the link is full")
		c.offer(2, 1)
		c.expect("as its line is too old", 2)
		c.wait(2 * time.Second)
		c.expect("as it is given back", 1)
	})
}
