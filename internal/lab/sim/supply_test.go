package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// In these stories n1 leads, with n2 and n3 beside it. n4 to n7 are 80 ms away, and so is the joiner n8.

func withFarSpare(t *testing.T, script func(s *stage)) {
	t.Helper()
	story(t, 7, func(s *stage) {
		s.tamper(func(l letter) { l.Reach = 0 }, kind(consensus.KindAck))
		place(s, []int{0, 0, 0, 1, 1, 1, 1, 1}, func(int, int) time.Duration { return 40 * ms })
		twoRegions(s)
		script(s)
	})
}

// farJoiner has n8 follow without ever becoming a voter, since n9 never comes.
func farJoiner(t *testing.T, script func(s *stage)) {
	t.Helper()
	withFarSpare(t, func(s *stage) {
		s.isolate(9)
		s.decide(1, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		s.load(5 * ms)
		s.runFor(3 * time.Second)
		script(s)
	})
}

func TestFarJoinerIsFedByANeighbour(t *testing.T) {
	effort.Medium(t)
	farJoiner(t, func(s *stage) {
		crossed, lag := s.record(sentBy(1, 2, 3), sentTo(8), hasEntries), s.longestLag(8)
		s.runFor(2 * time.Second)
		s.expect(len(crossed.caught) == 0 && lag() < 30*ms, "%d appends crossed for n8, which waited %v", len(crossed.caught), lag())
	})
}

func TestJoinerOutlastsItsSupplier(t *testing.T) {
	effort.Long(t)
	for _, c := range []struct {
		name  string
		fault func(s *stage)
		limit time.Duration
	}{
		{"it dies", func(s *stage) { s.kill(7) }, 200 * ms},
		{"it goes silent", func(s *stage) { s.isolate(7, 9) }, 550 * ms},
		{"none answers", func(s *stage) { s.block(kind(consensus.KindAskEntries)) }, 900 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			farJoiner(t, func(s *stage) {
				asks, lag := s.record(sentTo(7), kind(consensus.KindAskEntries)), s.longestLag(8)
				s.runFor(100 * ms)
				c.fault(s)
				s.runFor(4 * time.Second)
				s.expect(len(asks.caught) > 0 && lag() <= c.limit, "n8 asked n7 %d times, and waited %v", len(asks.caught), lag())
			})
		})
	}
}

func TestSuppliedJoinerBecomesAVoterUnderLoad(t *testing.T) {
	withFarSpare(t, func(s *stage) {
		longestWait := s.load(5 * ms)
		s.decide(1, 1, 2, 3, 4, 5, 6, 8)
		s.awaitSet(1, 2, 3, 4, 5, 6, 8)
		s.runFor(300 * ms)
		signed := s.record(sentBy(8), func(l letter) bool { return len(l.Signatures) > 0 })
		s.runFor(100 * ms)
		s.expect(len(signed.caught) > 0 && longestWait() < 200*ms, "n8 signed %d times, and writes waited %v", len(signed.caught), longestWait())
	})
}

func TestVoterThatIsFarBehindCatchesUpFromANeighbour(t *testing.T) {
	effort.Long(t)
	steadyRelay(t, func(s *stage) {
		s.kill(5)
		for range 80 {
			s.offer(s.node(1), s.newRequest(500))
			s.runFor(20 * ms)
		}
		s.runFor(200 * ms)
		crossed := 0
		s.tamper(func(l letter) { crossed += len(l.Entries) }, sentBy(1), sentTo(5))
		s.restart(5)
		s.recover()
		s.expect(crossed < 10_000, "%d entries of 40,000 crossed for n5", crossed)
	}, func(w *weather) { w.limits.WindowBytes = 256 << 10 })
}

func TestLeadersNeighbourThatIsFarBehindSparesItsUplinkToo(t *testing.T) {
	effort.Long(t)
	steadyRelay(t, func(s *stage) {
		s.kill(3)
		for range 80 {
			s.offer(s.node(1), s.newRequest(500))
			s.runFor(20 * ms)
		}
		s.runFor(200 * ms)
		sent := 0
		s.tamper(func(l letter) { sent += len(l.Entries) }, sentBy(1), sentTo(3))
		s.distance[0][2], s.distance[2][0] = 4*ms, 4*ms // so that it is still behind at the next heartbeat
		s.restart(3)
		s.recover()
		s.expect(sent < 20_000, "the leader sent n3 %d entries of 40,000", sent)
	}, func(w *weather) { w.limits.WindowBytes = 16 << 10 })
}

// A follower puts off its sync until a root entry comes, and the leader sends no more until it has synced.
func TestJoinerWithNoNeighbourGetsPastARoundThatFillsItsFirstWindow(t *testing.T) {
	story(t, 3, func(s *stage) {
		place(s, []int{0, 0, 0, 1}, func(int, int) time.Duration { return 40 * ms })
		_, err := s.propose(s.node(1), s.newRequest(1000), s.newRequest(1000), s.newRequest(1000), s.newRequest(1000))
		must(err)
		s.runFor(100 * ms)
		s.decide(1, 1, 2, 3, 4)
		s.awaitSet(1, 2, 3, 4)
	})
}

// What waits in a joiner's lane still crosses the pipe after a neighbour has taken over again.
func TestLeaderFeedsAJoinerOnlyWhatItsLaneTakes(t *testing.T) {
	effort.Medium(t)
	farJoiner(t, func(s *stage) {
		s.narrowTo(replica.Width{Rate: 1.5e6 / 8}, 8)
		s.block(kind(consensus.KindAskEntries))
		crossing := s.block(sentBy(1), sentTo(8), hasEntries)
		s.runFor(1400 * ms)
		s.expect(len(crossing.caught) > 0 && len(crossing.caught) <= 2, "%d appends went into a full lane", len(crossing.caught))
	})
}

// On a slow link the leader's own stream needs more than a second to get anywhere.
func TestLeaderKeepsAJoinerLongerEachTimeThatASupplierFails(t *testing.T) {
	effort.Long(t)
	farJoiner(t, func(s *stage) {
		asks := s.block(kind(consensus.KindAskEntries))
		s.runFor(5500 * ms)
		before := len(asks.caught)
		s.runFor(2500 * ms)
		s.expect(len(asks.caught) == before, "n8 was sent to a supplier again soon after the third had failed")
	})
}
