package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/replica"
)

// surgesEasily makes a surge of 100 writes a second.
func surgesEasily(w *weather) { w.limits.SurgeRate = 5000 }

// queueAt has every message wait within the given nodes before they take it.
func (s *stage) queueAt(wait time.Duration, numbers ...int) {
	s.block(sentTo(numbers...), func(l letter) bool {
		p := s.machines[l.to].process
		m, err := replica.Decode(l.Append(nil))
		must(err)
		m.Arrived = s.now + ms/10 - p.began
		s.after(wait, func() { s.input(p, func(now replica.Now) { p.Step(now, nameOf(l.from), m) }) })
		return true
	})
}

func (s *stage) expectN1LeadsAndIsNear() {
	s.expect(s.counts["elections"] == 1, "the lead moved %d times", s.counts["elections"]-1)
	s.expect(s.node(1).status.Reach < 10*ms, "n1 finds its majority %v away", s.node(1).status.Reach)
	trip := s.node(2).Peers()[0].RoundTrip
	s.expect(trip < 10*ms, "n2 finds n1 %v away", trip)
}

func TestALeadersOwnQueueIsNoDistance(t *testing.T) {
	for _, wait := range []time.Duration{30 * ms, 250 * ms} {
		t.Run(wait.String(), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, 0)
				s.queueAt(wait, 1)
				s.load(100 * ms)
				s.runFor(20 * time.Second)
				s.expectN1LeadsAndIsNear()
			})
		})
	}
}

func TestQueuesInTheLinksOfASurgeAreNoDistance(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 0)
		s.load(20 * ms)
		s.block(sentBy(1), func(l letter) bool { s.deliver(30*ms, l); return true })
		s.runFor(16 * time.Second)
		s.expectN1LeadsAndIsNear()
	}, surgesEasily)
}

func TestSyncsThatTrailALittleInASurgeMoveNoLead(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 0)
		s.load(20 * ms)
		s.runFor(time.Second)
		s.machine(1).syncDelay = 300 * ms
		s.runFor(3 * time.Second)
		s.expectN1LeadsAndIsNear()
		s.machine(1).syncDelay = time.Minute
		s.until("a disk that hangs still costs the lead", func() bool { return s.leader() > 1 })
	}, surgesEasily)
}

func storyOfASurge(t *testing.T, script func(s *stage)) {
	t.Helper()
	story(t, 7, func(s *stage) {
		s.load(2 * ms)
		s.runFor(500 * ms)
		script(s)
	}, surgesEasily)
}

func TestLeaderSendsThreeCopiesInASurge(t *testing.T) {
	storyOfASurge(t, func(s *stage) {
		sent, before := s.record(sentBy(1), hasEntries), s.node(1).status.Size
		s.runFor(100 * ms)
		var fed set
		for _, l := range sent.caught {
			fed |= setOf(l.to)
		}
		s.expect(fed == nodes(2, 3, 4), "the leader feeds %v", fed)
		s.expect(s.node(7).status.Commit > before, "n7 commits")
	})
}

func TestAStarvedRelayIsLeftInASurge(t *testing.T) {
	storyOfASurge(t, func(s *stage) {
		starve := func(times int) {
			for range times {
				s.pause(s.machine(2), 15*ms)
				s.runFor(23 * ms)
			}
		}
		starve(100)
		passed := s.record(sentBy(2), relayed)
		starve(20)
		s.expect(len(passed.caught) == 0, "n2 still relays %d messages", len(passed.caught))
	})
}

func TestOneSilentRelayCostsNoWaitInASurge(t *testing.T) {
	storyOfASurge(t, func(s *stage) {
		s.pause(s.machine(2), 5*time.Second)
		s.expectCommitsEvery(6 * ms)
		commit := s.node(1).status.Commit
		s.expect(s.runUntil(200*ms, func() bool { return s.node(5).status.Commit >= commit }), "the relay's follower catches up")
	})
}
