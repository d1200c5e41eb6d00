package intake

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func (s *stage) acceptOld(line string, batches int) {
	s.t.Helper()
	for range batches {
		b := newBatch(line, 1024)
		if b.Old = true; !s.Accept(s.now, b) {
			s.t.Fatalf("the desk turns away an old batch of %s", line)
		}
	}
}

func TestANewWritePassesItsMembersOldOnes(t *testing.T) {
	s := newStage(t)
	s.acceptOld("bank1", 12)
	s.accept("bank1", 1)
	if s.room = 1; s.expect(1).Send[0].Old {
		t.Fatal("on a narrow link the old writes go first")
	}
	s.room = 1 << 20
	s.expect(maxOldWindow(0) / 1024)
	s.now += time.Second
	s.accept("bank1", 1)
	s.expect(1)
}

func TestTheWindowForOldWritesFollowsTheirVerdicts(t *testing.T) {
	s := newStage(t)
	s.status.ChosenTrip = 40 * time.Millisecond
	judge := func(after time.Duration, sent []Forward) {
		s.now += after
		for _, f := range slices.Clone(sent) {
			s.answer(f.ID, Judged, Point{Term: 1, Size: 90})
		}
	}
	first := maxOldWindow(s.status.ChosenTrip)/1024 + 1
	s.acceptOld("bank1", first)
	s.accept("bank1", 1)
	judge(time.Second, s.expect(first+1).Send) // new writes are as late, as on a cold link
	s.accept("bank1", 1)
	judge(s.status.ChosenTrip, s.expect(1).Send)
	s.acceptOld("bank1", first)
	judge(2*s.status.ChosenTrip+lateOldVerdict, s.expect(first).Send)
	s.status.ChosenTrip -= 10 * time.Millisecond // which must not narrow it further
	s.acceptOld("bank1", first)
	judge(s.status.ChosenTrip, s.expect(first / 2).Send[:1])
	s.expect(3)
}

func TestOldRequestsBecomeNewOnceANewOneFollowsThem(t *testing.T) {
	s := newStage(t)
	var last protocol.RequestIDs
	accept := func(old bool) {
		request := entry.Request{Member: "bank1", Bodies: [][]byte{{1}}}
		b := newBatch("bank1", 1024)
		if b.Old, b.Requests = old, [][]byte{request.Append(nil)}; last != nil {
			b.After = []protocol.RequestIDs{last}
		}
		last = protocol.RequestIDs{protocol.IDOf(&request.Signature, last)}
		s.Accept(s.now, b)
	}
	ahead := maxOldWindow(0)/1024 - 1
	s.acceptOld("bank1", ahead)
	accept(true)
	s.acceptOld("bank1", 1)
	accept(true)
	atLeader := s.expect(ahead + 1).Send[ahead].ID
	accept(false)
	m, err := Decode((&Message{Forwards: s.expect(2).Send}).Append(nil))
	if err != nil || m.Forwards[0].Old || !slices.Equal(m.Forwards[0].Hurries, []uint64{atLeader}) || m.Forwards[1].Hurries != nil {
		t.Errorf("the leader gets %+v (error: %v)", m, err)
	}
}
