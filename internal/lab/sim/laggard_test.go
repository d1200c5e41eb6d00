package sim

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/node/consensus"
)

// In these stories commit needs a follower that missed some of it, since another has failed.

func TestNewLeaderTakesNoVoterForFarBehindBeforeItsFirstAck(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.longHistory()
		missed := s.block(sentTo(2), hasEntries)
		for range 5 {
			s.save(1)
		}
		s.restore(3, emptyImage())
		s.settle()
		missed.lifted = true
		s.block(kind(consensus.KindAck))
		s.elect(1)
		s.runFor(20 * ms)
		s.expect(s.node(2).tip == s.node(1).tip, "n2 has %d entries of %d", s.node(2).status.Size, s.node(1).status.Size)
	}, farBehindAt40)
}

// Each read comes back through the leader's queue of inputs, which takes 50 ms under a backlog.
func TestOneReadFillsALaggardsWindow(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		missed := s.block(sentTo(2), hasEntries)
		for range 40 {
			s.offer(s.node(1), s.newRequest(50))
			s.runFor(5 * ms)
		}
		s.kill(3)
		sent := s.record(sentTo(2), hasEntries)
		before := s.counts["fetches from the ledger"]
		missed.lifted = true
		s.save(1)
		reads := s.counts["fetches from the ledger"] - before
		s.expect(reads == 1, "the leader read %d times for n2", reads)
		read := sent.caught
		if read[0].Size > read[1].Size { // the new write, which left before n2 said what it lacks
			s.expect(len(read[0].Entries) < 200, "the new write came with %d entries", len(read[0].Entries))
			read = read[1:]
		}
		first, third := len(slices.Concat(read[0].Entries...)), len(slices.Concat(read[2].Entries...))
		s.expect(first <= 12<<10 && third > first, "messages should begin small and grow, but have %d and %d bytes", first, third)
	})
}

func TestOneReadIsNoLargerThanALaggardsWindow(t *testing.T) {
	const window = 40 << 10
	storyAtBothVersions(t, 3, func(s *stage) {
		missed := s.block(sentTo(2), hasEntries)
		for range 100 {
			s.offer(s.node(1), s.newRequest(50))
			s.runFor(5 * ms)
		}
		s.runFor(50 * ms)
		sent := s.record(sentTo(2), hasEntries)
		missed.lifted = true
		for range 1000 {
			if s.runFor(ms / 10); len(sent.caught) > 0 {
				break
			}
		}
		s.block(sentBy(2), kind(consensus.KindAck))
		s.runFor(50 * ms)
		bytes := 0
		for _, l := range sent.caught {
			for _, e := range l.Entries {
				bytes += len(e)
			}
		}
		s.expect(bytes >= window && bytes < 3*window, "%d bytes left for a window of %d", bytes, window)
	}, func(w *weather) { w.limits.WindowBytes = window })
}

// Heartbeats get lost on a full path, and a second copy of the entries would only fill it further.
func TestALaggardThatAloneDoubtsItsLeaderDoesNotForage(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(sentBy(1), sentTo(3))
		for range 100 {
			s.offer(s.node(1), s.newRequest(10))
			s.runFor(5 * ms)
		}
		s.expect(s.node(3).status.Size < 100, "n3 has fetched %d entries", s.node(3).status.Size)
		s.recover()
	}, func(w *weather) { w.limits.WindowBytes = 64 << 10 })
}
