package intake

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

type client struct{ gone bool }

func (c *client) Gone() bool { return c.gone }

// stage is a desk at a follower of n1 in term 1. The root at each size of its ledger is {size}.
type stage struct {
	*Desk
	t      *testing.T
	now    time.Duration
	status replica.Status
	room   int
}

func newStage(t *testing.T) *stage {
	rootAt := func(size uint64) (merkle.Hash, error) { return merkle.Hash{byte(size)}, nil }
	s := &stage{Desk: NewDesk(7, rootAt), t: t, now: time.Minute, room: 1 << 30}
	s.follow("n1", 1)
	s.commit(1, 2)
	s.expect(0)
	return s
}

func (s *stage) follow(leader string, term uint64) {
	s.status.Leader, s.status.Chosen, s.status.Term, s.status.ChosenTerm = leader, leader, term, term
}

func (s *stage) commit(term, size uint64) {
	s.status.CommitTerm, s.status.Commit = term, size
	s.status.Certificate = &entry.Certificate{Checkpoint: entry.Checkpoint{Size: size, Root: merkle.Hash{byte(size)}}}
}

func newBatch(line string, writes int) *Batch {
	return &Batch{Forward: Forward{Line: line, Writes: writes, Requests: [][]byte{{1}}}, Owner: new(client)}
}

func (s *stage) accept(line string, writes int) *Batch {
	s.t.Helper()
	b := newBatch(line, writes)
	if !s.Accept(s.now, b) {
		s.t.Fatalf("the desk turns away a batch of %s", line)
	}
	return b
}

func (s *stage) answer(id uint64, fate Fate, at Point) {
	s.Hear(s.now, s.status.Chosen, &Message{Verdicts: []Verdict{{ID: id, Fate: fate}}, At: at})
}

// expect requires that so many copies leave, and that batches finish with these fates.
func (s *stage) expect(sent int, fates ...Fate) Effects {
	s.t.Helper()
	effects := s.Ready(s.now, &s.status, s.room)
	var got []Fate
	for _, b := range effects.Finished {
		got = append(got, b.Verdict.Fate)
		s.Done(b)
	}
	if len(effects.Send) != sent || !slices.Equal(got, fates) {
		s.t.Fatalf("%d copies leave and %v finish; want %d and %v", len(effects.Send), got, sent, fates)
	}
	return effects
}

func TestAVerdictWaitsForItsVeryRootEntry(t *testing.T) {
	for name, test := range map[string]struct {
		at         Point
		term, size uint64 // of the commit
		holds      bool
	}{
		"its own term":              {Point{1, 5, merkle.Hash{5}}, 1, 5, true},
		"adopted by a later term":   {Point{1, 5, merkle.Hash{5}}, 2, 9, true},
		"another entry at its size": {Point{1, 5, merkle.Hash{99}}, 2, 9, false},
		"a later term short of it":  {Point{1, 5, merkle.Hash{5}}, 2, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			b := s.accept("bank1", 1)
			s.expect(1)
			s.answer(b.ID, Judged, test.at)
			s.commit(1, 3)
			s.follow("n2", 2)
			s.expect(0)
			if s.commit(test.term, test.size); test.holds {
				s.expect(0, Judged)
			} else {
				s.expect(1)
			}
			if b.MayBeSaved == test.holds {
				t.Errorf("doubtful: %v", b.MayBeSaved)
			}
		})
	}
}

func TestOnlyTheNodeThatWasSentACopyMayJudgeIt(t *testing.T) {
	s := newStage(t)
	b, committed := s.accept("bank1", 1), Point{1, 2, merkle.Hash{2}}
	s.expect(1)
	for _, fate := range []Fate{Judged, Busy, NoLeader} {
		s.Hear(s.now, "n3", &Message{Verdicts: []Verdict{{ID: b.ID, Fate: fate}}, At: committed})
		s.now += 2 * retryAfter
		s.expect(0)
	}
	s.answer(b.ID, Judged, committed)
	s.expect(0, Judged)
}

func TestACopyWithNoVerdictIsSentAgainAndLeavesDoubt(t *testing.T) {
	for name, lose := range map[string]func(s *stage){
		"a new leader": func(s *stage) { s.follow("n2", 2) },
		"a candidate":  func(s *stage) { s.status.Leader, s.status.Chosen, s.status.ChosenTerm = "", "n2", 2 },
		"a new term":   func(s *stage) { s.follow("n1", 2) },
		"a new link":   func(s *stage) { s.Relinked(s.now, "n1") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			first, second := s.accept("bank1", 1), s.accept("bank1", 2)
			s.expect(2)
			old := first.ID
			lose(s)
			if again := s.expect(2).Send; again[0].Writes != 1 || again[0].ID == old {
				t.Fatalf("it sends %+v", again)
			}
			s.answer(old, Judged, Point{Term: 1, Size: 2})
			s.answer(second.ID, Busy, Point{})
			s.expect(0)
			s.now += batchTimeout + time.Millisecond
			s.expect(0, Unknown, Unknown)
		})
	}
}

func TestWhatNoLeaderHasTakenIsNotSaved(t *testing.T) {
	s := newStage(t)
	b := s.accept("bank1", 1)
	s.expect(1)
	s.answer(b.ID, Busy, Point{})
	s.expect(0)
	s.now += retryAfter
	s.expect(1)
	s.answer(b.ID, Busy, Point{})
	s.now += batchTimeout
	s.expect(0, Busy)

	s.follow("", 1)
	s.accept("bank1", 1)
	s.now += batchTimeout
	s.expect(0)
	s.now += time.Millisecond
	s.expect(0, NoLeader)
	if s.held != 0 {
		t.Errorf("the desk still holds %d", s.held)
	}
}

func TestWhatHasNotLeftGoesWithItsClient(t *testing.T) {
	s := newStage(t)
	s.room = 0
	s.accept("bank1", 1)
	s.accept("bank1", 1).Owner.(*client).gone = true
	s.expect(0)
	s.room = 1 << 20
	s.expect(1, Unknown)
}

func TestAFloodWaitsInItsOwnLine(t *testing.T) {
	s := newStage(t)
	for s.Accept(s.now, newBatch("bank1", 64)) {
	}
	s.expect(leastWindow / 64)
	s.accept("bank2", 1)
	s.expect(1)
	s.now += maxWaitingTime + time.Millisecond
	if s.Accept(s.now, newBatch("bank1", 1)) {
		t.Error("a line that has stood still takes more")
	}
	s.accept("bank1 governing", 1)
	s.expect(1)
}

// Batches are held until they are answered, which takes long if a member repeats old writes.
func TestOneMembersLinesLeaveRoomForTheOthers(t *testing.T) {
	s := newStage(t)
	fill := func(line string) (held int) {
		for b := newBatch(line, 1000); s.Accept(s.now, b); b = newBatch(line, 1000) {
			s.expect(1)
			s.answer(b.ID, Judged, Point{Term: 1, Size: 90})
			held += b.Writes
		}
		return held
	}
	for _, line := range []string{"bank1", "bank1 governing", "bank1 signed"} {
		fill(line)
	}
	if held := fill("bank2"); held < 10_000 || s.held > maxHeld {
		t.Errorf("another member may have %d writes, and the desk holds %d", held, s.held)
	}
}

func TestLinesTakeTurnsOnANarrowLink(t *testing.T) {
	s := newStage(t)
	s.room = 1
	for range 3 {
		s.accept("bank1", 1)
		s.accept("bank2", 1)
	}
	for range 3 {
		first := s.expect(1).Send[0].Line
		if s.expect(1).Send[0].Line == first {
			t.Fatalf("%s goes twice", first)
		}
	}
}

func TestALateVerdictStopsTheLine(t *testing.T) {
	s := newStage(t)
	s.status.ChosenTrip = 160 * time.Millisecond
	b := s.accept("bank1", minAllowance)
	s.expect(1)
	s.now += coldTrips*s.status.ChosenTrip + lateVerdict
	s.accept("bank1", 1)
	s.expect(0)
	s.answer(b.ID, Judged, Point{Term: 1, Size: 90})
	s.expect(1)
}

func TestADeskTellsWhenOnlyItsWritesGoUnanswered(t *testing.T) {
	s := newStage(t)
	b := s.accept("bank1", 1)
	s.expect(1)
	s.now += time.Second
	if s.expect(0); s.Unanswered() != 0 {
		t.Fatal("nothing commits, so the leader passes nobody over")
	}
	s.commit(1, 5)
	if s.expect(0); s.Unanswered() != time.Second {
		t.Fatalf("it says %v", s.Unanswered())
	}
	s.answer(b.ID, Judged, Point{Term: 1, Size: 9})
	if s.expect(0); s.Unanswered() != 0 {
		t.Fatal("the verdict has come")
	}
}

func FuzzDecode(f *testing.F) {
	sample := &Message{
		Forwards: []Forward{{ID: 1, Line: "bank1", Old: true, Writes: 2, Requests: [][]byte{{1}, {2, 3}}, Fences: true, After: []protocol.RequestIDs{nil, {{4}, {5}}},
			Settled: []uint16{0, 2}, SettledAt: Point{1, 2, merkle.Hash{3}}}},
		Verdicts: []Verdict{{ID: 2, Before: 3, Time: 4, Exceptions: []Exception{{1, Earlier, 5, "rule", "reason"}, {Write: 2, Why: Unreached}}}},
		At:       Point{6, 7, merkle.Hash{8}},
		Excerpt: &Excerpt{
			Certificate: &entry.Certificate{Signers: []entry.Signer{{Node: "n1"}}}, ids: []uint64{2},
			nodes: map[subtree]merkle.Hash{{0, 2}: {9}, {1, 0}: {10}}, entries: map[uint64][]byte{0: {1}, 5: {2}},
		},
	}
	if parsed, err := Decode(sample.Append(nil)); err != nil || !reflect.DeepEqual(parsed, sample) {
		f.Fatalf("the sample comes back as %+v: %v", parsed, err)
	}
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := Decode(b); err == nil && !bytes.Equal(m.Append(nil), b) {
			t.Fatalf("%x parses as %+v", b, m)
		}
	})
}

func TestAFalseVerdictHoldsUpNoOther(t *testing.T) {
	for name, term := range map[string]uint64{"of this term": 1, "of a term far ahead": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			misled, other := s.accept("bank1", 1), s.accept("bank2", 1)
			s.expect(2)
			s.answer(misled.ID, Judged, Point{Term: term, Size: 1 << 40})
			s.answer(other.ID, Judged, Point{1, 5, merkle.Hash{5}})
			s.commit(1, 6)
			s.expect(0, Judged)
			s.now += retryAfter
			s.follow("n2", 2)
			s.commit(2, 7)
			if s.expect(1); !misled.MayBeSaved {
				t.Error("the misled batch is sent again, and leaves no doubt")
			}
		})
	}
}

func TestAtThriceTheTopRateNoBatchWaitsLong(t *testing.T) {
	for _, times := range []int{2, 3} {
		s := newStage(t)
		var flying []uint64
		var longest time.Duration
		for range 2000 { // the leader judges 10,000 writes a second
			s.now += 5 * time.Millisecond
			for range times {
				s.Accept(s.now, newBatch("bank1", 50))
			}
			e := s.Ready(s.now, &s.status, s.room)
			for _, b := range e.Left {
				flying, longest = append(flying, b.ID), max(longest, s.now-b.offered)
			}
			for _, b := range e.Finished {
				s.Done(b)
			}
			s.answer(flying[0], Judged, Point{1, 2, merkle.Hash{2}})
			flying = flying[1:]
		}
		if longest > 2*maxWaitingTime {
			t.Errorf("at %d times the top rate, a batch has waited %v to leave", times, longest)
		}
	}
}

func TestAWindowGrowsWhileVerdictsAreQuickAndIsForgottenAfterAPause(t *testing.T) {
	s := newStage(t)
	leave := func() (copies []Forward) {
		for range 1000 {
			s.Accept(s.now, newBatch("bank1", 64))
		}
		for more := true; more; {
			effects := s.Ready(s.now, &s.status, s.room)
			copies, more = append(copies, effects.Send...), effects.More
		}
		for s.now += judgedSpan / 8; len(s.flying) > 0; {
			for id := range s.flying {
				s.answer(id, Judged, Point{Term: 1, Size: 90})
			}
		}
		return copies
	}
	for range 3 {
		leave()
	}
	if got := 64 * len(leave()); got < 3*leastWindow {
		t.Errorf("after three quick windows %d writes leave", got)
	}
	if s.now += judgedSpan; 64*len(leave()) != leastWindow {
		t.Error("after a pause the window is not the least")
	}
}
