package sim

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
)

// beginTransitionEarly has n1 turn liar, and begin the transition from four voters to eight while the new nodes are down.
// Then it leaves, and those start. The result tells whether writes go on.
func (s *stage) beginTransitionEarly() bool {
	s.kill(5, 6, 7, 8)
	s.decide(1, 1, 2, 3, 4, 5, 6, 7, 8)
	s.settle()
	log := s.turnLiar()()
	must(log.add(entry.Transition(*log.state.Roster().Target)))
	s.tellStory(log, 0, 2, 3, 4)
	s.kill(1)
	s.restart(5, 6, 7, 8)
	s.free = true
	return s.writesWithin(patience / 2)
}

func TestALiarThatBeginsATransitionEarly(t *testing.T) {
	t.Run("to nodes that have never counted", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			known.Bug(t, "early-transition-halts", func() error {
				if s.beginTransitionEarly() {
					return nil
				}
				return errors.New("seven of eight nodes are up, and no write commits")
			})
		})
	})
	t.Run("to observers", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			action := s.consortium.ChangeNodes(nodes(5, 6, 7, 8).names(), nil)
			action.Nodes.Observe, action.Nodes.Add = action.Nodes.Add, nil
			s.expect(s.pass(s.node(1), action), "the observers are admitted")
			s.until("they count", func() bool { return s.node(5).stamped && s.node(6).stamped && s.node(7).stamped && s.node(8).stamped })
			s.expect(s.beginTransitionEarly(), "writes go on")
		})
	})
}

func TestKnownIssueAFalseLeaderGrowsAFollowersTailWithoutBound(t *testing.T) {
	const limit = 1000
	story(t, 4, func(s *stage) {
		log := s.turnLiar()()
		for range 200 {
			log.write()
		}
		log.tell(s.node(2), 2)
		s.runFor(5 * ms)
		known.Bug(t, "unbounded-tail", func() error {
			if s.holdsTale(2, log) {
				return fmt.Errorf("n2 holds 200 unsigned writes, where a leader may have %d bytes", limit)
			}
			return nil
		})
	}, func(w *weather) { w.limits.UncommittedBytes = limit })
}
