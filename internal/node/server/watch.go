package server

import (
	"context"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/protocol"
)

// outlook is what clients are told of the network.
type outlook struct {
	protocol.Outlook
	current context.Context // ends when there is another
	outdate context.CancelFunc
}

// outlookOf names a leader only while this node can get writes to it, and can tell the time by which to sign them.
func (s *Server) outlookOf(standing *pipeline.Standing) protocol.Outlook {
	o := protocol.Outlook{Term: standing.Term, Leader: standing.Leader, Directory: standing.Directory}
	if !standing.Serves || !standing.KnowsTime || standing.Impaired || o.Leader == s.Name && (!standing.Leads || standing.Passing) {
		o.Leader = ""
	}
	// A node that was down at its retirement learns of that from a greeting, and its ledger never gets there.
	if proof := s.Directory(); proof != nil && proof.Root.Position >= s.Pipeline.Committed().Size {
		if root, err := entry.ParseRoot(proof.Root.Entry); err == nil {
			o.Directory = root.Directory
		}
	}
	return o
}

// announce makes an outlook the present one, and only then ends the Watch calls on the last.
func (s *Server) announce(o protocol.Outlook) {
	current, outdate := context.WithCancel(context.Background())
	if last := s.outlook.Swap(&outlook{o, current, outdate}); last != nil {
		last.outdate()
	}
}

// directoryPoll is how soon clients hear of a directory that has not come through the ledger.
const directoryPoll = 500 * time.Millisecond

// followOutlook announces every change until ctx ends.
func (s *Server) followOutlook(ctx context.Context) {
	for told := uint64(0); ctx.Err() == nil; {
		standing := s.Pipeline.Standing()
		resets, _ := protocol.SplitSettled(s.Pipeline.State.Settled()) // no client can write until it has heard of the last
		if o := s.outlookOf(standing); o != s.outlook.Load().Outlook || resets != told {
			told = resets
			s.announce(o)
		}
		select {
		case <-standing.Outdated:
		case <-time.After(directoryPoll):
		case <-ctx.Done():
		}
	}
}

func (c *session) pulse() *protocol.Pulse {
	pulse, hello := &protocol.Pulse{Outlook: c.outlook.Load().Outlook, Time: c.Pipeline.Time()}, c.hello.Load()
	if hello != nil && (hello.Crowding || hello.Trip) {
		pace := c.Pipeline.Mesh.Pace(pulse.Leader)
		pulse.Crowded = hello.Crowding && pace.Crowded && pace.Datagrams // on strands, a stall beyond a proxy looks the same
		if hello.Trip {
			pulse.Trip = pace.Trip
		}
	}
	if hello != nil && hello.Extras {
		pulse.Settled, pulse.Disputed = c.Pipeline.State.Settled(), c.Pipeline.Disputed()
	}
	return pulse
}

// watch waits without a goroutine, since every client keeps one such call open at every node. That one is never
// told "busy", or a flood of reads would cost clients their links. Any more count as reads.
func (c *session) watch(frame protocol.Frame) error {
	call, err := protocol.ParseWatch(frame.Body)
	if err != nil {
		return err
	}
	o, number := c.outlook.Load(), frame.Call
	if call.Wait == 0 || call.Known != o.Outlook {
		c.reply(number, c.pulse(), nil)
		return nil
	}
	over := func() { c.watching.Store(false) }
	if c.watching.Swap(true) {
		admitted, err := c.admit(1, 0)
		if err != nil {
			return err
		}
		over = admitted.end
	}
	waiting, end := context.WithTimeout(o.current, call.Wait)
	release := context.AfterFunc(c.ctx, end)
	context.AfterFunc(waiting, func() {
		release()
		over()
		c.reply(number, c.pulse(), nil)
	})
	return nil
}
