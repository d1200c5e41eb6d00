package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// An append at position 0 passes for a heartbeat, so whoever shares it with an unheard follower would never get its entries.
func TestLeaderStepsBackNoFurtherThanTheGenesisForAnUnheardFollower(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.block(sentBy(7), kind(consensus.KindAck))
		s.block(sentTo(4), hasEntries)
		s.elect(2)
		s.load(10 * ms)
		s.runFor(20 * ms)
		sent := s.record(sentBy(2), hasEntries)
		s.kill(4) // the relay, so the leader steps back for all that wait behind it
		s.runFor(time.Second)
		first := s.held.size
		for _, l := range sent.caught {
			first = min(first, l.Size)
		}
		s.expect(first == 1, "the leader steps back to position %d", first)
		s.expect(s.writesWithin(promisedWait), "writes commit")
	})
}

// The first leader knows too few clocks to date its first entry, since a voter dies just after its vote.
func TestTheFirstRealDateOfALedgerIsNoLeap(t *testing.T) {
	storyFromGenesis(t, 5, func(s *stage) {
		s.kill(4, 5)
		unread := s.block(sentBy(3), sentTo(1), kind(consensus.KindPing, consensus.KindPong))
		late := s.block(sentBy(3), kind(consensus.KindVote))
		s.stand(1)
		s.until("n3 has voted", func() bool { return len(late.caught) > 0 })
		s.runFor(5 * ms)
		s.kill(2)
		s.runFor(5 * ms)
		s.release(late)
		s.until("n1 leads", func() bool { return s.leader() == 1 && s.node(1).status.Size > 1 })
		s.expect(s.node(1).state.Time() < epoch/2, "the first root entry is undated")
		s.restart(2, 4, 5)
		s.free, unread.lifted = true, true
		s.expect(s.writesWithin(promisedWait), "the ledger takes writes")
		s.expectLedgerTime(0)
	})
}

// The first leader's tail is all that the ledger has, and only one of the two voters that come back holds it.
func TestANewLedgerWhoseClocksAllFallBackBeforeItsFirstCommit(t *testing.T) {
	storyFromGenesis(t, 3, func(s *stage) {
		s.block(sentBy(1), sentTo(3), hasEntries)
		s.block(sentTo(1), kind(consensus.KindAck, consensus.KindReading))
		s.tamper(withoutSignatures)
		s.stand(1)
		s.runFor(100 * ms)
		s.expect(s.node(2).status.Size > s.node(3).status.Size && s.held.size == 1, "n2 alone has a tail")
		s.kill(1, 2, 3)
		s.setClocks(-20 * year)
		s.filters, s.free = nil, true
		s.restart(2)
		s.restart(3)
		s.load(50 * ms)
		s.expect(s.runUntil(promisedWait, func() bool { return s.held.size > 1 && s.held.writtenAt > 0 }), "a write commits")
	})
}
