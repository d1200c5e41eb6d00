package sim

import (
	"testing"

	"tidewater.example/tidewater/entry"
)

// beginTransitionEarly has n1 turn liar, and begin the transition from four voters to eight while the new nodes are down.
// Then it leaves, and those start. The result tells whether writes go on.
func (s *stage) beginTransitionEarly(before ...[]byte) bool {
	s.kill(5, 6, 7, 8)
	s.decide(1, 1, 2, 3, 4, 5, 6, 7, 8)
	s.settle()
	log := s.turnLiar()()
	must(log.add(append(before, entry.Transition(*log.state.Roster().Target))...))
	s.tellStory(log, 0, 2, 3, 4)
	s.kill(1)
	s.restart(5, 6, 7, 8)
	s.free = true
	return s.writesWithin(patience / 2)
}

func TestALiarThatBeginsATransitionEarly(t *testing.T) {
	t.Run("to nodes that have never counted", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			s.expect(s.beginTransitionEarly(), "writes go on")
		})
	})
	t.Run("with forged enlistments", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			var enlistments []entry.Signer
			for _, name := range nodes(1, 5, 6, 7, 8).names() {
				enlistments = append(enlistments, entry.Signer{Node: name, Signature: s.consortium.Node("n1").Key.Sign(entry.EnlistmentMessage(s.consortium.Genesis.ID()))})
			}
			s.expect(s.beginTransitionEarly(entry.Enlistments(enlistments)), "writes go on")
		})
	})
	t.Run("and the members recover", func(t *testing.T) {
		story(t, 4, func(s *stage) {
			s.kill(5, 6, 7)
			s.decide(1, 3, 4, 5, 6, 7)
			s.settle()
			log := s.turnLiar()()
			must(log.add(entry.Transition(*log.state.Roster().Target)))
			s.tellStory(log, 1, 2, 3, 4)
			s.free = true
			s.expect(s.orderRecovery(nodes(2, 3, 4), 3) && s.writesWithin(promisedWait), "writes go on")
		}, func(w *weather) { w.machines = 7 })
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

func TestAFalseLeaderCannotGrowAFollowersTailWithoutBound(t *testing.T) {
	const limit = 1000
	story(t, 4, func(s *stage) {
		log := s.turnLiar()()
		for range 200 {
			log.write()
		}
		for range 3 { // A restart gives it no more room.
			log.tell(s.node(2), 2)
			s.runFor(5 * ms)
			bytes := 0
			for r := s.node(2).tip; r.kind == entry.KindWrite; r = r.parent {
				bytes += len(r.data)
			}
			s.expect(limit < bytes && bytes < 3*limit, "n2 holds few unsigned writes, and has %d bytes", bytes)
			s.restart(2)
		}
		s.kill(1)
		s.free = true
		s.expect(s.writesWithin(promisedWait), "writes go on without the liar")
	}, func(w *weather) { w.limits.UncommittedBytes = limit })
}
