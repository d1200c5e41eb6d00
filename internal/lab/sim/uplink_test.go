package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
)

// These stories are about what a leader must not waste while a backlog drains.

func TestLeadersNeighboursShareOneCopy(t *testing.T) {
	effort.Medium(t)
	steadyRelay(t, func(s *stage) {
		s.load(2 * ms)
		s.runFor(500 * ms) // until the surge is noticed
		s.expectOneCopyFrom(s.node(1).status.Sealed)
		s.expectN3OutlivesItsRelay()
	}, surgesEasily)
}

func TestLeadersNeighboursShareOneCopyLongAfterACrowdedLink(t *testing.T) {
	effort.Medium(t)
	steadyRelay(t, func(s *stage) {
		s.narrowTo(crowded, farNodes...)
		s.runFor(time.Second)
		s.narrowTo(wide, farNodes...)
		s.runFor(10 * time.Second)
		s.expectOneCopyFromTheFirstWrite()
		s.expectN3OutlivesItsRelay()
	})
}

// No link says that it is crowded, and there is no surge.
func TestLeadersNeighboursShareOneCopyLongAfterAllAnsweredLate(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		for range 20 {
			queued := s.block(sentBy(1), sentTo(2, 3))
			s.write(1)
			s.runFor(120 * ms)
			s.release(queued)
			s.runFor(5 * ms)
		}
		s.runFor(10 * time.Second)
		s.expectOneCopyFromTheFirstWrite()
		s.expectN3OutlivesItsRelay()
	})
}

func (s *stage) expectOneCopyFromTheFirstWrite() {
	before := s.node(1).status.Size
	s.load(2 * ms)
	s.expectOneCopyFrom(before)
}

func (s *stage) expectOneCopyFrom(position uint64) {
	sent := 0
	s.tamper(func(l letter) { sent += len(l.Entries) }, sentBy(1), sentTo(2, 3), func(l letter) bool { return !relayed(l) })
	s.runFor(time.Second)
	copies := float64(sent) / float64(s.node(1).status.Size-position)
	s.expect(copies <= 1 && s.node(3).status.Size > position, "the leader sent its neighbours %.2f copies", copies)
}

func (s *stage) expectN3OutlivesItsRelay() {
	lag := s.longestLag(3)
	s.kill(2)
	s.runFor(time.Second)
	s.expect(lag() <= 100*ms, "n3 waited %v when its relay died", lag())
}

func TestNewLeaderOpensAFarWindowAsItsLinkWarms(t *testing.T) {
	effort.Medium(t)
	const window = 256 << 10
	steadyRelay(t, func(s *stage) {
		s.kill(1)
		s.runFor(200 * ms)
		unheard, sent := s.block(sentBy(7), kind(consensus.KindAck)), 0
		s.tamper(func(l letter) {
			for _, e := range l.Entries {
				sent += len(e)
			}
		}, sentTo(7))
		s.elect(2)
		s.load(ms / 4)
		s.runFor(time.Second)
		s.expect(sent > 0 && sent < window/2, "n7 was sent %d bytes before it had acknowledged any", sent)
		size := s.node(2).status.Size
		s.release(unheard)
		s.until("n7 catches up", func() bool { return s.node(7).status.Commit > size })
	}, func(w *weather) { w.limits.WindowBytes = window })
}

func TestPreVoteSaysWhereAFarVotersStreamBegins(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.load(2 * ms)
		s.runFor(100 * ms)
		missed := s.block(sentTo(7), func(l letter) bool { return len(l.Entries) > 0 })
		s.runFor(60 * ms)
		s.kill(1)
		s.runFor(60 * ms)
		missed.lifted = true
		s.block(sentBy(7), kind(consensus.KindVote))
		s.block(sentBy(farNodes...), kind(consensus.KindAskPreVote))
		rejections := s.record(sentBy(7), kind(consensus.KindAck), func(l letter) bool { return l.Term > 1 && l.Epoch > 0 })
		s.free = true
		s.until("a leader", func() bool { return s.leader() != 0 })
		size := s.node(s.leader()).status.Size
		s.until("n7 catches up", func() bool { return s.node(7).status.Commit > size })
		s.expect(len(missed.caught) > 0 && len(rejections.caught) == 0, "n7 rejected appends %d times", len(rejections.caught))
	})
}

func TestRestartedVoterSoonHasARelayAgain(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.load(2 * ms)
		s.kill(7)
		s.runFor(50 * ms)
		s.restart(7)
		s.runFor(600 * ms)
		direct := s.record(sentTo(7), func(l letter) bool { return len(l.Entries) > 0 && !relayed(l) })
		s.runFor(200 * ms)
		s.expect(len(direct.caught) == 0, "the leader still sent n7 %d appends itself", len(direct.caught))
	})
}
