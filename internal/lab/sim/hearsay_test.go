package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

// startBesideALiar restarts n2, so that the first clock which it hears of is the false one of n4.
func (s *stage) startBesideALiar(clock entry.Time) {
	s.save(1)
	s.settle()
	s.faulty = nodes(4)
	s.kill(4)
	s.isolate(2, 4)
	s.restart(2)
	s.forge(4, 2, consensus.Message{Kind: consensus.KindPing, Clock: clock})
}

func TestOneFalseClockPutsNoNodeInATermThatTheOthersIgnore(t *testing.T) {
	storyOfBothDatings(t, 4, func(s *stage) {
		s.startBesideALiar(1 << 47)
		s.forge(4, 2, consensus.Message{Kind: consensus.KindOutdated, Term: 1 << 46})
		s.settle()
		s.recover()
	})
}

func TestOneFalseClockLetsNoFalseDatePass(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		nextYear := epoch.Add(365 * 24 * time.Hour)
		s.startBesideALiar(nextYear)
		log := s.newTale(3, entriesOf(s.node(2).tip))
		built, _ := log.state.Build(log.state.PrepareRequest(s.newRequest(1)), nextYear)
		log.note(built)
		log.tell(s.node(2), 2)
		s.runFor(5 * ms)
		s.expect(s.node(2).status.Leader == "n4" && !s.holdsTale(2, log), "n2 follows n4, and refuses its write")
	})
}

// grantRead begins a read at n2, which n4 answers at once with that size.
func (s *stage) grantRead(term, size uint64) {
	asks := s.block(sentBy(2), kind(consensus.KindAskRead))
	s.read(s.node(2))
	ask := asks.caught[0]
	s.forge(4, 2, consensus.Message{Kind: consensus.KindReadIndex, Term: term, Nonce: ask.Nonce, Ticket: ask.Ticket, Size: size})
	s.runFor(5 * ms)
	asks.lifted = true
}

func TestOnlyTheLeaderAnswersARead(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.block(sentTo(2), kind(consensus.KindAppend), hasEntries)
		s.save(1)
		s.grantRead(1, 1) // the checker fails on a stale answer
		s.expect(len(s.node(2).reads) == 1, "the read waits")
	})
}

func TestAFalseLeadersAnswerHoldsUpNoLaterRead(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.faulty = nodes(4)
		s.isolate(2)
		s.elect(3)
		term := s.node(3).status.Term
		s.forge(4, 2, consensus.Message{Kind: consensus.KindAppend, Term: term})
		s.runFor(5 * ms)
		s.grantRead(term, 1<<40)
		s.heal()
		s.until("n2 follows the true leader of that term", func() bool { return s.node(2).status.Leader == "n3" })
		s.expect(s.answers(2), "n2 answers a later read")
	})
}

// The operator of n1 also runs n5, which is no voter, and claims the lead with that.
func TestALiarWithTwoNodesIsNoSecondHolderOfAFalseDate(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.save(1)
		s.settle()
		tenYears := epoch.Add(10 * 365 * 24 * time.Hour)
		late := s.turnLiar()().writeAt(tenYears)
		late.name = "n5"
		for term := uint64(2); term < 70; term++ {
			s.forge(1, 2, consensus.Message{Kind: consensus.KindPong, Traits: consensus.Said | consensus.Proved, LogTime: tenYears})
			late.tell(s.node(2), term)
			s.runFor(100 * ms)
		}
		s.expect(!s.holdsTale(2, late), "n2 refuses the write")
	})
}

// Clients sign their expiries by that time.
func TestALeadersWordMovesTheTimeThatANodeTellsOnlySoFar(t *testing.T) {
	storyOfBothDatings(t, 4, func(s *stage) {
		s.save(1)
		s.turnLiar()
		s.forge(1, 2, consensus.Message{Kind: consensus.KindPing, Clock: epoch, Size: uint64(epoch.Add(365 * 24 * time.Hour))})
		s.runFor(ms)
		told := s.node(2).Time(s.clockOf(s.node(2)))
		s.expect(told <= epoch.Add(s.now+70*time.Minute), "n2 tells the time as %v", told)
	})
}
