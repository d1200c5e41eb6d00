package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
)

// The links to a node are open for a moment after the vote that shuts it out.
func TestNoTransitionCountsOnNodesThatAreShutOut(t *testing.T) {
	story(t, 5, func(s *stage) {
		leader := s.node(1)
		greet := func(code string) {
			release := leader.release
			release.Code = code
			s.input(leader, func(replica.Now) {
				leader.Greeted("n4", release)
				leader.Greeted("n5", release)
			})
		}
		greet("dropped")
		s.decide(1, 1, 4, 5)
		s.runFor(2 * time.Second)
		s.expect(len(s.transitions) == 0 && s.writesWithin(promisedWait), "the old set goes on alone")
		greet(leader.release.Code)
		s.awaitSet(1, 4, 5)
	})
}
