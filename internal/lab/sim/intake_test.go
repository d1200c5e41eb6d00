package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/intake"
)

// put has a client write the contested record at a node, building on a version.
func (s *stage) put(n int, version uint64) *call { return s.call(s.node(n), s.newPut(version)) }

func (s *stage) expectTold(c *call, want told) {
	s.until("a call is answered", func() bool { return c.told != nil })
	s.expect(c.told[0] == want, "the client is told %q, not %q", c.told[0], want)
}

// holdForwards keeps a node's forwarded writes on their way, until the result is called.
func (s *stage) holdForwards(n int) (release func()) {
	var held []func()
	s.delayForward = func(from int, m *intake.Message, arrive func()) bool {
		hold := from == n-1 && len(m.Forwards) > 0
		if hold {
			held = append(held, arrive)
		}
		return hold
	}
	return func() {
		s.delayForward = nil
		for _, arrive := range held {
			arrive()
		}
	}
}

func TestAnyNodeTakesWritesInOneRoundTrip(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 80*ms)
		for n := 1; n <= 7; n++ {
			began := s.now
			s.expectTold(s.put(n, s.top.version), toldSaved)
			s.expect(s.now-began < 85*ms, "a write at n%d took %v", n, s.now-began)
		}
	})
}

func TestNoCertificateLingersForTheClientOfANearFollower(t *testing.T) {
	story(t, 3, func(s *stage) {
		c := s.put(2, 0)
		s.until("n1 commits", func() bool { return s.held.version == 1 })
		s.runFor(s.weather.delay)
		s.expect(c.told != nil, "n2 has answered")
	})
}

func TestVerdictOnADoomedWriteIsNotReleased(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.block(sentBy(1), sentTo(3, 4, 5), hasEntries)
		c := s.call(s.node(2), s.newPut(0), s.newPut(0))
		s.runFor(20 * ms)
		s.expect(c.told == nil, "the first write may yet be dropped")
		s.isolate(1, 2)
		s.elect(3)
		for range 5 {
			s.save(3) // so that the ledger passes the size which the verdict names
		}
		s.kill(1)
		uncertified := s.tamper(withoutCertificate, sentTo(2))
		s.heal()
		s.until("n2 has the new log", func() bool { return s.node(2).tip == s.node(3).tip })
		uncertified.lifted = true
		s.expectTold(c, toldSaved)
	})
}

func TestDenialThatRestsOnAnUnsealedWriteWaitsForTheNextRootEntry(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(kind(consensus.KindAppend), hasEntries)
		c := s.call(s.node(2), s.newPut(0), s.newPut(0))
		s.runFor(200 * ms)
		s.expect(c.told == nil, "nothing of it has committed")
	})
}

func TestDeposedLeaderDeniesNothing(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.isolate(1, 2)
		s.elect(3)
		s.expectTold(s.put(3, 0), toldSaved)
		c := s.put(2, 1)
		s.runFor(50 * ms)
		s.expect(s.node(1).status.Leads && c.told == nil, "n1 still thinks that it leads, and that version 1 is to come")
		s.heal()
		s.expectTold(c, toldSaved)
	})
}

func TestVerdictWhoseRootEntryWasReplacedIsNotAwaitedOnAnIdleLedger(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.block(sentBy(1), hasEntries)
		s.offer(s.node(1), s.newRequest(20))
		c := s.put(2, 0)
		s.runFor(20 * ms)
		s.kill(1)
		s.elect(3)
		s.expectTold(c, toldSaved)
	})
}

func TestNotNowIsNotSaidWhileAnotherCopyIsOnItsWay(t *testing.T) {
	story(t, 3, func(s *stage) {
		release := s.holdForwards(2)
		c := s.put(2, 1)
		s.runFor(10 * ms)
		s.delayForward = nil
		s.linkUp(s.node(1), s.node(2)) // n2 sends a second copy
		s.expectTold(c, toldUnknown)
		s.expectTold(s.put(1, 0), toldSaved)
		release()
		s.until("the first copy is saved", func() bool { return s.top.version == 2 })
	})
}

func TestWriteThatIsGivenUpMayStillBeSaved(t *testing.T) {
	story(t, 3, func(s *stage) {
		release := s.holdForwards(2)
		c := s.put(2, 0)
		s.runFor(5 * time.Second)
		s.expectTold(c, toldUnknown)
		release()
		s.until("it is saved", func() bool { return s.top.version == 1 })
	})
}

func TestNoRefusalThatALeaderMadeUpIsTold(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.expectTold(s.put(2, 0), toldSaved)
		s.forgedVerdicts = true
		for _, madeUp := range []intake.Exception{{Why: intake.Refused, Rule: "made-up"}, {Why: intake.Earlier, Position: 1}, {Why: intake.Invalid}} {
			s.delayForward = func(from int, m *intake.Message, _ func()) bool {
				for _, f := range m.Forwards {
					status := &s.node(1).status
					s.forward(0, from, &intake.Message{
						At:       intake.Point{Term: status.Term, Size: status.Sealed, Root: status.SealedRoot},
						Verdicts: []intake.Verdict{{ID: f.ID, Before: status.Sealed, Exceptions: []intake.Exception{madeUp}}},
					})
				}
				return len(m.Forwards) > 0
			}
			s.expectTold(s.put(2, 1), toldUnknown)
		}
		s.delayForward = nil
	})
}

func TestALaterConflictIsToldToAClientThatTakesItsPosition(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.expectTold(s.call(s.node(1), s.newPut(0)), toldSaved)
		view := s.node(1).state.View()
		defer view.Release()
		for _, c := range []struct {
			takesLater bool
			judgedAt   uint64
			want       intake.Why
		}{{true, 1, intake.Earlier}, {false, 1, intake.Unreached}, {true, view.Size() + 1, intake.Unreached}} {
			b := &intake.Batch{TakesLater: c.takesLater, Verdict: intake.Verdict{Before: c.judgedAt}}
			e := b.Review(view.DryRun(), s.newPut(0), 0, intake.Exception{Why: intake.Refused, Rule: "not-holder"})
			s.expect(e.Why == c.want, "%+v gives %+v", c, e)
		}
	})
}
