package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/admission"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// testLeader is the server of the leader among three voters. Its work takes no time, so a turn counts only the bytes that it
// changes.
type testLeader struct {
	*Server
	t       *testing.T
	people  *governancetest.Consortium
	clock   pipeline.Clock
	voters  []*Server
	setBack time.Duration // of all wall clocks
}

// largeRecords is more than one turn can shrink.
const largeRecords = 100

// withLeader runs a test on a made-up clock. bank1 has largeRecords, and no debt.
func withLeader(t *testing.T, test func(*testing.T, *testLeader)) {
	bubble.Run(t, func(t *testing.T) {
		l := &testLeader{t: t, people: governancetest.New(1, 12, 3)}
		l.clock = pipeline.Clock{Began: time.Now(), Wall: func() time.Time { return time.Now().Add(-l.setBack) }}
		for _, name := range []string{"n1", "n2", "n3"} {
			l.start(name)
		}
		for l.Server == nil {
			l.tick()
			if i := slices.IndexFunc(l.voters, func(s *Server) bool { return s.Pipeline.Replica.Takes() == nil }); i >= 0 {
				l.Server = l.voters[i]
			}
		}
		for i := range largeRecords {
			l.ask("bank1", trade.PutRecord(fmt.Sprint(i), 0, make([]byte, trade.MaxValueSize), false))
		}
		if verdict, wait := l.ask("bank1", small("first")); len(verdict.Exceptions) > 0 || wait > 0 {
			t.Fatalf("after ordinary large writes, one waited %v and got %+v", wait, verdict)
		}
		test(t, l)
	})
}

func (l *testLeader) start(name string) {
	stored := must(ledger.Open(vfs.NewMem(), "ledger", ledger.Options{Inline: true}))
	l.t.Cleanup(func() { _ = stored.Close() })
	s := serverOf(stored)
	s.Name, s.queue, s.arrived = name, admission.NewQueue[forwarded](s.now, func() {}), func() {}
	s.Pipeline.State, s.Pipeline.Clock = state.NewInMemory(l.people.Genesis, state.NewMemoryStore()), l.clock
	s.Pipeline.Replica = must(replica.Open(replica.Config{
		Name: name, Key: l.people.Node(name).Key, Genesis: l.people.Genesis, Ledger: stored, State: s.Pipeline.State,
		Nonce: entry.Nonce{name[1]}, Seed: uint64(name[1]), Start: 1, Trusted: true,
	}, l.clock.Now()))
	for _, other := range l.voters {
		s.Pipeline.Replica.LinkUp(other.Name)
		other.Pipeline.Replica.LinkUp(name)
	}
	l.voters = append(l.voters, s)
}

// tick lets a millisecond pass, and returns the verdicts that then leave.
func (l *testLeader) tick() (verdicts []intake.Envelope) {
	time.Sleep(time.Millisecond)
	now := l.clock.Now()
	if now.Elapsed > time.Minute {
		l.t.Fatal("the voters do not get on")
	}
	for _, s := range l.voters {
		core := s.Pipeline.Replica
		effects := core.Ready(now)
		for _, e := range effects.Send {
			to := l.voters[slices.IndexFunc(l.voters, func(s *Server) bool { return s.Name == e.To })]
			to.Pipeline.Replica.Step(now, s.Name, must(replica.Decode(e.Message.Append(nil))))
		}
		for _, f := range effects.Fetch {
			core.Fetched(now, f, replica.Load(s.Pipeline.Ledger, f))
		}
		if effects.Sync != nil {
			must(0, s.Pipeline.Ledger.Write(effects.Sync))
			core.Synced(now, effects.Sync.Sequence)
		}
		status := core.Status()
		s.queue.Moved(status.Term, status.Commit, 0)
		verdicts = append(verdicts, s.judge.Ready(&status, effects.ReadsThrough)...)
	}
	return verdicts
}

// ask has a request judged, and also returns how long it waited in its line.
func (l *testLeader) ask(member string, writes ...entry.Write) (intake.Verdict, time.Duration) {
	request, began := l.people.Request(member, l.Pipeline.Replica.Date()+1000, writes...), l.now()
	l.enqueue(l.Name, []intake.Forward{{Line: member, Writes: len(writes), Requests: [][]byte{request.Append(nil)}}})
	tickets := l.takeWrites(nil)
	for ; tickets == nil; tickets = l.takeWrites(nil) {
		l.tick()
	}
	wait := l.now() - began
	tickets[0].Batch.prepared = []*state.Request{l.Pipeline.State.PrepareRequest(request)}
	l.hearInOrder(l.clock.Now(), &hearing{tickets: tickets, batch: state.NewBatch()})
	var out []intake.Envelope
	for len(out) == 0 || l.Pipeline.Replica.Status().Commit < l.Pipeline.Ledger.Size() {
		out = append(out, l.tick()...)
	}
	l.tick()
	return out[0].Message.Verdicts[0], wait
}

func small(ref string) entry.Write { return trade.AppendRecord("small", ref, nil, false) }

// shrinking returns writes of a few bytes, each of which replaces a large record.
func shrinking() (writes []entry.Write) {
	for i := range largeRecords {
		writes = append(writes, trade.PutRecord(fmt.Sprint(i), 1, nil, false))
	}
	return writes
}

func TestNoPaddingPaysForAWholeTurn(t *testing.T) {
	effort.Medium(t)
	const room = entry.MaxWrites - largeRecords
	malformed := slices.Repeat([]entry.Write{{Op: trade.OpTransfer, Document: "bank1/B", Payload: make([]byte, 400)}}, room)
	var valid []entry.Write
	for i := range room {
		valid = append(valid, trade.AppendRecord(fmt.Sprint("pad", i), fmt.Sprint("pad", i), make([]byte, 400), false))
	}
	// Of the turn's 40 ms, the 77 writes that shrink records pay for 2. Debt above 25 ms holds the line four times as long.
	for name, test := range map[string]struct {
		writes    []entry.Write
		leastHold time.Duration
	}{
		"none":      {shrinking(), 50 * time.Millisecond},
		"unreached": {slices.Concat(shrinking(), valid), 50 * time.Millisecond},
		"denied":    {slices.Concat(malformed, shrinking()), 50 * time.Millisecond},
		"saved":     {slices.Concat(valid, shrinking()), 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			withLeader(t, func(t *testing.T, l *testLeader) {
				began := l.now()
				verdict, _ := l.ask("bank1", test.writes...)
				if cut := verdict.Exceptions; len(cut) == 0 || cut[len(cut)-1].Why != intake.Unreached {
					t.Error("the request was not cut short")
				}
				if _, wait := l.ask("bank2", small("other")); wait > 0 {
					t.Errorf("another member waited %v", wait)
				}
				if _, wait := l.ask("bank1", small("next")); wait == 0 || l.now()-began < test.leastHold {
					t.Errorf("the next request waited only %v", wait)
				}
			})
		})
	}
}

func TestADebtOnlyDelaysWhileLedgerTimeStandsStill(t *testing.T) {
	withLeader(t, func(t *testing.T, l *testLeader) {
		l.setBack = time.Minute
		for range 3000 { // until the voters have heard each other's clocks
			l.tick()
		}
		costly, _ := l.ask("bank1", shrinking()...)
		repeat, wait := l.ask("bank1", shrinking()[0])
		if e := repeat.Exceptions; wait == 0 || wait > 100*time.Millisecond || len(e) != 1 || e[0].Why != intake.Earlier || e[0].Position != costly.Before {
			t.Errorf("a duplicate of position %d waited %v, and got %+v", costly.Before, wait, repeat)
		}
		next, wait := l.ask("bank1", small("next"))
		if next.Fate != intake.Judged || len(next.Exceptions) > 0 || wait > 0 || next.Time != costly.Time {
			t.Errorf("%d ms of ledger time later, a write waited %v and got %+v", next.Time-costly.Time, wait, next)
		}
	})
}

func TestRequestsThatFollowOthersWaitForSlowerWorkers(t *testing.T) {
	withLeader(t, func(t *testing.T, l *testLeader) {
		var hearings []*hearing
		var after protocol.RequestIDs
		for i := range 3 {
			request := l.people.Request("bank1", l.Pipeline.Replica.Date()+1000, small(fmt.Sprint("link", i)))
			l.enqueue(l.Name, []intake.Forward{{Line: "bank1", Writes: 1, Requests: [][]byte{request.Append(nil)}, After: []protocol.RequestIDs{after}}})
			h := &hearing{tickets: l.takeWrites(nil), batch: state.NewBatch()}
			h.tickets[0].Batch.prepared = []*state.Request{l.Pipeline.State.PrepareRequest(request)}
			hearings, after = append(hearings, h), protocol.RequestIDs{protocol.IDOf(&request.Signature, after)}
		}
		before := l.Pipeline.Ledger.Size()
		for _, h := range slices.Backward(hearings) {
			l.hearInOrder(l.clock.Now(), h)
		}
		if made := l.Pipeline.Ledger.Size() - before; made != 3 || len(l.adjourned.hearings) > 0 {
			t.Errorf("three requests made %d entries, and %d are still waiting", made, len(l.adjourned.hearings))
		}
	})
}
