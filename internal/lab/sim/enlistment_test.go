package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

// enlistTwo has the members vote to replace n3 and n4 with n5 and n6. Those enlist, and the leader does not hear it.
func (s *stage) enlistTwo() (enlistments []entry.Signer, withheld *filter) {
	withheld = s.block(kind(consensus.KindEnlistment), sentTo(1))
	s.decide(1, 1, 2, 5, 6)
	s.until("the joiners count", func() bool { return s.node(5).stamped && s.node(6).stamped })
	s.runFor(2 * time.Second)
	for _, name := range nodes(5, 6).names() {
		enlistments = append(enlistments, entry.Signer{Node: name, Signature: s.consortium.Node(name).Key.Sign(entry.EnlistmentMessage(s.consortium.Genesis.ID()))})
	}
	return enlistments, withheld
}

func TestALiarCannotBeginATransitionOnTheEnlistmentsOfWipedJoiners(t *testing.T) {
	for _, wiped := range [][]int{{5, 6}, {5}} {
		for _, then := range []string{"they run", "they are down", "a voter restarts", "it claims to have inherited the transition"} {
			t.Run(fmt.Sprint(wiped, " and ", then), func(t *testing.T) {
				story(t, 4, func(s *stage) {
					enlistments, _ := s.enlistTwo()
					log := s.turnLiar()()
					for _, n := range wiped {
						if s.restore(n, emptyImage()); then == "they are down" {
							s.kill(n)
						}
					}
					if s.runFor(4 * time.Second); then == "a voter restarts" {
						s.restart(2)
					}
					must(log.add(entry.Enlistments(enlistments)))
					must(log.add(entry.Transition(*log.state.Roster().Target)))
					if then == "it claims to have inherited the transition" {
						for _, n := range []int{2, 3, 4} {
							log.tell(s.node(n), log.last.Term+1)
						}
					} else {
						s.tellStory(log, 1, 2, 3, 4)
					}
					s.settle()
					s.kill(1)
					s.restart(wiped...)
					s.filters, s.free = nil, true
					s.expect(s.writesWithin(promisedWait), "writes go on")
					s.awaitSet(1, 2, 5, 6)
				})
			})
		}
	}
}

// Whoever has taken an honest transition when a joiner is wiped, the others must not hold out against it for good.
func TestDecliningATransitionHaltsNothing(t *testing.T) {
	for _, holders := range [][]int{nil, {2}, {3}, {2, 3}} {
		for _, down := range [][]int{nil, {4}} {
			t.Run(fmt.Sprint("held by ", holders, " with ", down, " down"), func(t *testing.T) {
				story(t, 4, func(s *stage) {
					_, withheld := s.enlistTwo()
					s.kill(down...)
					late := s.block(carries(entry.KindTransition), func(l letter) bool { return !sentTo(holders...)(l) })
					s.release(withheld)
					s.until("the transition has begun", func() bool { return len(late.caught) > 0 })
					s.runFor(5 * ms)
					s.restore(5, emptyImage())
					s.settle()
					s.filters, s.free = nil, true
					s.expect(s.writesWithin(promisedWait), "writes go on")
					s.awaitSet(1, 2, 5, 6)
				})
			})
		}
	}
}

func TestAVoterThatReachesNoJoinerTakesTheTransition(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.kill(4)
		s.block(sentBy(5, 6), sentTo(2))
		s.decide(1, 1, 3, 5, 6)
		s.restart(4)
		s.block(sentBy(4), kind(consensus.KindAck, consensus.KindSignatures)) // so n2 must sign
		s.awaitSet(1, 3, 5, 6)
	})
}
