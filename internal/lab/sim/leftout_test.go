package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
)

func TestLeadMovesSoThatAVoterWhereSomeoneWaitsIsNotLeftOut(t *testing.T) {
	for _, voters := range []int{3, 7} {
		for name, cut := range map[string]func(*stage){
			"both ways":     func(s *stage) { s.keepApart(1, 2) },
			"to the leader": func(s *stage) { s.block(sentBy(2), sentTo(1)) },
			"from it":       func(s *stage) { s.block(sentBy(1), sentTo(2)) },
		} {
			t.Run(fmt.Sprint(voters, " voters, cut ", name), func(t *testing.T) {
				story(t, voters, func(s *stage) {
					s.free = true
					s.runFor(3 * time.Second)
					longestWait := s.load(10 * ms)
					cut(s)
					left := s.node(2)
					s.read(left)
					s.expect(s.runUntil(promisedWait, func() bool { return len(left.reads) == 0 }), "n2 answers a read")
					s.runFor(3 * time.Second)
					s.expect(s.counts["elections"] == 2 && longestWait() < 50*ms, "%d elections, and a write waited %v", s.counts["elections"], longestWait())
				})
			})
		}
	}
}

func TestLeadStaysIfEveryHeirWouldLeaveAnotherVoterOut(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		s.runFor(3 * time.Second)
		s.keepApart(1, 2)
		s.keepApart(3, 4, 5)
		s.read(s.node(2))
		s.runFor(10 * time.Second)
		s.expect(s.counts["elections"] == 1, "%d elections", s.counts["elections"])
		known.Bug(t, "own-node-cut-from-leader", func() error {
			if len(s.node(2).reads) > 0 {
				return errors.New("n2 has answered no read for 10 s")
			}
			return nil
		})
	})
}

func TestLeadStaysIfAVoterWouldFollowNoLeader(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		s.runFor(3 * time.Second)
		s.block(sentBy(2), kind(consensus.KindAck))
		s.block(sentBy(2), kind(consensus.KindAskRead))
		s.read(s.node(2))
		s.runFor(10 * time.Second)
		s.expect(s.counts["elections"] == 1, "%d elections", s.counts["elections"])
	})
}

// n1 is the nearest to a majority by far.
func TestLeadDoesNotGoBackForDistanceToANodeThatLeavesAVoterOut(t *testing.T) {
	story(t, 5, func(s *stage) {
		place(s, []int{0, 1, 2, 3, 4}, func(a, _ int) time.Duration { return time.Duration(20+20*min(a, 1)) * ms })
		s.free = true
		s.runFor(10 * time.Second)
		s.keepApart(1, 2)
		s.read(s.node(2))
		s.runFor(time.Minute)
		s.expect(s.leader() > 2 && s.counts["elections"] == 2, "n%d leads, after %d elections", s.leader(), s.counts["elections"])
	})
}
