package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// The deciding vote may have come after the state that was read, and before the deadline.
func TestOnlyAReadThatSawEveryVoteInTimeCallsAProposalLapsed(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		roster, made := f.Genesis.Roster(), f.now()
		p := &governance.Proposal{Proposer: "bank1", Ref: "r", State: governance.Open, Epoch: roster.Epoch, Deadline: made.Add(time.Minute)}
		p.Hash = governance.ProposalHash(f.Genesis.ID(), p.Proposer, p.Ref, p.Motion)
		var dates bool
		f.change(func() {
			f.roundTrip = 100 * time.Millisecond
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet {
					call.reply(&protocol.GetReply{Size: f.tree.Size(), Time: made, Values: [][]byte{entry.MarshalCanonical(roster), entry.MarshalCanonical(p)}})
				}
				if call.Kind == protocol.KindDate && dates {
					made = f.now()
				}
				return call.Kind == protocol.KindGet
			}
		})
		expect := func(what string, read client.Read, want governance.State) {
			t.Helper()
			if got := must(c.Proposal(t.Context(), read, p.ID())).State; got != want {
				t.Errorf("%s calls it %s", what, got)
			}
		}
		save(t, c, record(1))
		time.Sleep(time.Duration(p.Deadline-f.now())*time.Millisecond - time.Millisecond)
		f.change(func() { f.roundTrip = 400 * time.Millisecond })
		expect("a read that is answered past the deadline", client.Read{}, governance.Open)
		time.Sleep(time.Second)
		expect("a stale read", client.Read{Stale: true}, governance.Open)
		expect("a read of a ledger that no entry dates past the deadline", client.Read{}, governance.Open)
		f.change(func() { dates = true })
		expect("a read that begins past the deadline", client.Read{}, governance.Lapsed)
	})
}
