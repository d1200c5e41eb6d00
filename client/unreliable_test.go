package client_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// longestDelay of a copy is more than a request lives.
const longestDelay = 40 * time.Second

// unreliable makes fake nodes judge writes with the real state machine, and do to each request whatever docs/forwarding.md
// allows. It is guarded by fakes.mu.
type unreliable struct {
	*fakes
	random  *rand.Rand
	machine *state.Machine
	filler  *state.Request // uses up a step of a turn
	made    map[string]madeEntry
	judged  []judgedCopy
	settled map[protocol.RequestID]uint64 // the last term in which a copy left no write open
}

// madeEntry is how a body came into the ledger.
type madeEntry struct {
	position uint64
	time     entry.Time
	request  *entry.Request
}

type judgedCopy struct {
	fate    string
	request *entry.Request
	results []protocol.Result
}

func newUnreliable(f *fakes, random *rand.Rand) *unreliable {
	u := &unreliable{fakes: f, random: random, machine: state.NewInMemory(f.Genesis, state.NewMemoryStore()), made: map[string]madeEntry{}}
	f.change(func() {
		u.settled = map[protocol.RequestID]uint64{}
		f.entries, f.tree, f.onWrite = nil, merkle.Tree{}, u.take
		must(0, u.machine.Apply(must(u.machine.PrepareEntries([][]byte{f.Genesis.Entry()}, false))[0], &f.tree))
		u.machine.Commit(f.append(f.Genesis.Entry()) + 1)
		f.ledgerTime = u.machine.Settled()
		u.filler = u.machine.PrepareRequest(&entry.Request{Member: "nobody", Bodies: [][]byte{{0}}})
	})
	return u
}

// openShipper returns the client of a member that may issue bills.
func (u *unreliable) openShipper(options client.Options) *client.Client {
	options.Dial = u.dial
	profile := &client.Profile{Name: "shipper1", WriterKey: u.Member("shipper1").Writer, WriterKeyNumber: governance.FirstWriterKey}
	c := must(client.New(profile, u.Genesis, options))
	u.t.Cleanup(func() {
		_ = c.Close()
		time.Sleep(time.Minute) // lets delayed frames run out
	})
	return c
}

// upset may soon move the lead, and kill or pause the old leader for a while.
func (u *unreliable) upset() {
	u.mu.Lock()
	defer u.mu.Unlock()
	fault, heir := u.random.IntN(12), []string{"n1", "n2", "n3"}[u.random.IntN(3)]
	if fault > 2 {
		return
	}
	time.AfterFunc(u.upTo(200*time.Millisecond), func() {
		u.change(func() {
			clear(u.dead)
			clear(u.paused)
			if old := u.leader; old != heir {
				u.dead[old], u.paused[old] = fault == 1, fault == 2
				time.AfterFunc(time.Second, func() { u.change(func() { u.dead[old], u.paused[old] = false, false }) })
			}
			u.term, u.leader = u.term+1, heir
		})
	})
}

func (u *unreliable) upTo(most time.Duration) time.Duration {
	return time.Duration(u.random.Int64N(int64(most)))
}

// later runs a step after a delay, which is mostly short.
func (u *unreliable) later(step func()) {
	most := 60 * time.Millisecond
	switch n := u.random.IntN(100); {
	case n == 0:
		most = longestDelay
	case n < 10:
		most = time.Second
	}
	time.AfterFunc(u.upTo(most), func() { u.change(step) })
}

// take decides what becomes of a request at its entry node.
func (u *unreliable) take(call *fakeCall, q *entry.Request) {
	lose := func() { call.fail(protocol.CodeUnknown) }
	if u.random.IntN(8) == 0 {
		lose = func() { _ = call.Close() }
	}
	answer := func(doubtful bool) {
		reply, certificate := u.judgeBadly(q, call.after, "answered", doubtful), u.certify(u.set)
		u.later(func() { call.answer(reply, certificate) })
	}
	u.later(func() {
		switch u.random.IntN(12) {
		case 0:
			call.fail(protocol.CodeBusy)
		case 1:
			lose()
		case 2, 3, 4:
			u.judgeBadly(q, call.after, "reply lost", false)
			u.later(lose)
		case 5:
			lose()
			u.later(func() { u.later(func() { u.judgeBadly(q, call.after, "stray", false) }) })
		case 6: // the node gets no verdict, and forwards it again
			u.judgeBadly(q, call.after, "verdict lost", false)
			u.later(func() { answer(true) })
		case 7:
			answer(true)
			u.later(func() { u.judgeBadly(q, call.after, "stray", false) })
		default:
			answer(false)
		}
	})
}

// turn returns one that ends after so many writes.
func (u *unreliable) turn(writes int) *state.Turn {
	const steps = 8
	var clock time.Duration
	turn := state.BeginTurn(func() time.Duration {
		clock += state.MaxTurnWork / steps
		return clock
	})
	for range steps - writes {
		u.machine.BuildFor(u, &turn, u.filler, u.now())
	}
	return &turn
}

// judgeBadly is judge by a leader whose turn may end early, and an entry node that may fail to read earlier entries.
func (u *unreliable) judgeBadly(q *entry.Request, after protocol.RequestIDs, fate string, doubtful bool) *protocol.WriteReply {
	var turn *state.Turn
	if u.random.IntN(4) == 0 {
		turn = u.turn(u.random.IntN(5))
	}
	if slices.ContainsFunc(after, func(id protocol.RequestID) bool { return u.settled[id] != u.term }) {
		cut := slices.Repeat([]protocol.Result{u.result(nil, state.Outcome{Denial: state.CutShort}, doubtful)}, len(q.Bodies))
		return &protocol.WriteReply{Size: u.tree.Size(), Time: u.now(), Results: cut}
	}
	reply := u.judge(q, turn, doubtful)
	if !slices.ContainsFunc(reply.Results, func(r protocol.Result) bool { return r.Outcome > protocol.Refused || r.Rule == "expired" }) {
		u.settled[protocol.IDOf(&q.Signature, after)] = u.term
	}
	unread := []string{"", "", "", "", "", protocol.RuleRepeatWaits, "no-history", "reply-full"}[u.random.IntN(8)]
	for i, result := range reply.Results {
		if (result.Outcome == protocol.Duplicate || result.Rule == trade.RuleConflict) && unread != "" && u.random.IntN(2) == 0 {
			reply.Results[i] = protocol.Result{Outcome: protocol.Unknown, Rule: unread}
		}
	}
	u.judged = append(u.judged, judgedCopy{fate, q, reply.Results})
	return reply
}

// judge runs one copy at the leader, commits its entries, and returns the reply that an entry node would make.
func (u *unreliable) judge(q *entry.Request, turn *state.Turn, doubtful bool) *protocol.WriteReply {
	reply := &protocol.WriteReply{Size: u.tree.Size(), Time: u.now()}
	request := u.machine.PrepareRequest(q)
	request.Fences = true
	unit, outcomes := u.machine.BuildFor(u, turn, request, reply.Time)
	if unit != nil {
		for _, e := range unit.Entries {
			u.append(e)
		}
		if u.machine.Roster().Has(governance.Guards) {
			u.ledgerTime = u.machine.Time()
		}
		reply.Proof = must(merkle.ProveRange(&u.tree, reply.Size, u.tree.Size(), u.tree.Size()))
	}
	for i, outcome := range outcomes {
		if outcome.IsNew() {
			u.made[string(q.Bodies[i])] = madeEntry{outcome.Position, reply.Time, q}
		}
		reply.Results = append(reply.Results, u.result(q.Bodies[i], outcome, doubtful))
	}
	return reply
}

// result words an outcome as package server does. doubtful says that the node has passed on another copy.
func (u *unreliable) result(body []byte, outcome state.Outcome, doubtful bool) protocol.Result {
	switch denial := outcome.Denial; {
	case denial == state.CutShort && !doubtful:
		return protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleCutShort}
	case denial != nil && denial.Final:
		return protocol.Result{Outcome: protocol.Refused, Rule: denial.Rule, Reason: denial.Reason}
	case denial != nil && doubtful:
		return protocol.Result{Outcome: protocol.Unknown, Rule: denial.Rule, Reason: denial.Reason}
	case denial != nil:
		return protocol.Result{Outcome: protocol.NotNow, Rule: denial.Rule, Reason: denial.Reason}
	}
	header, same := bytes.CutSuffix(u.entries[outcome.Position], body)
	switch {
	case !same:
		return protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict}
	case outcome.Earlier:
		return protocol.Result{Outcome: protocol.Duplicate, Position: outcome.Position, Header: header, Path: u.path(outcome.Position)}
	}
	return protocol.Result{Position: outcome.Position, Header: header}
}

// These make it a state.Leader.

func (*unreliable) Elapsed() time.Duration             { return 0 }
func (*unreliable) CheckVote(*governance.Roster) error { return nil }
func (*unreliable) AskRoot()                           {}
func (*unreliable) AskTime(_, _ entry.Time) bool       { return false }
func (*unreliable) High() entry.Time                   { return 0 }
func (*unreliable) Entries() state.Entries             { return nil }
