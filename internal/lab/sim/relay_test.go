package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// In these stories n1 leads, with n2 and n3 beside it. n4 to n7 are 80 ms away, and commit needs one of them.

var farNodes = []int{4, 5, 6, 7}

func twoRegions(s *stage) {
	place(s, []int{0, 0, 0, 1, 1, 1, 1}, func(int, int) time.Duration { return 40 * ms })
	s.block(kind(consensus.KindTakeLead)) // the far region would lead better
	s.runFor(11 * time.Second)
}

func relayed(l letter) bool { return l.Origin != "" }

// crossings starts to count. The result returns how often each new entry has crossed to the far region since.
func (s *stage) crossings() func() float64 {
	crossed, before := 0, s.node(s.leader()).status.Size
	s.tamper(func(l letter) { crossed += len(l.Entries) }, sentBy(1, 2, 3), sentTo(farNodes...))
	return func() float64 { return float64(crossed) / float64(s.node(s.leader()).status.Size-before) }
}

// longestLag watches for how long a node's commit point stands still.
func (s *stage) longestLag(n int) func() time.Duration {
	var longest time.Duration
	commit, at := s.node(n).status.Commit, s.now
	s.repeat(ms, func() bool {
		if now := s.node(n).status.Commit; now != commit {
			commit, at = now, s.now
		}
		longest = max(longest, s.now-at)
		return true
	})
	return func() time.Duration { return longest }
}

// steadyRelay is for a story of its own, since the leader would soon pass the lead to the larger region.
func steadyRelay(t *testing.T, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	story(t, 7, func(s *stage) {
		s.tamper(func(l letter) { l.Reach = 0 }, kind(consensus.KindAck))
		twoRegions(s)
		script(s)
	}, changes...)
}

// Heartbeats and reads' rounds go directly, and so overtake the entries.
func TestEntriesCrossOnceAndNoneIsRejected(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		crossings := s.crossings()
		rejections := s.record(kind(consensus.KindAck), func(l letter) bool { return l.Epoch > 0 })
		s.load(2 * ms)
		for range 500 {
			s.read(s.node(1))
			s.runFor(ms)
		}
		s.expect(crossings() <= 1 && len(rejections.caught) == 0, "%.2f crossings, %d rejections", crossings(), len(rejections.caught))
	}, func(w *weather) { w.delay = 2 * ms })
}

func TestRegionOutlastsItsRelay(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault func(s *stage)
		limit time.Duration
	}{
		{"it dies", func(s *stage) { s.kill(4) }, 100 * ms},
		{"it goes silent", func(s *stage) { s.isolate(4) }, 250 * ms},
		{"it passes nothing on", func(s *stage) { s.block(sentBy(4), relayed) }, 350 * ms},
		{"it gets no entries", func(s *stage) { s.block(sentBy(1), sentTo(4), func(l letter) bool { return l.InStream() }) }, 700 * ms},
		{"its disk stalls", func(s *stage) { s.machine(4).syncDelay = time.Hour }, 30 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			steadyRelay(t, func(s *stage) {
				s.load(10 * ms)
				s.runFor(200 * ms)
				lag := s.longestLag(7)
				c.fault(s)
				s.runFor(time.Second)
				crossings := s.crossings()
				s.runFor(time.Second)
				t.Logf("n7 waited %v", lag())
				s.expect(lag() <= c.limit && s.counts["elections"] == 1, "n7 waited %v, after %d elections", lag(), s.counts["elections"]-1)
				s.expect(crossings() < 1.1, "each entry then crosses %.2f times", crossings())
			})
		})
	}
}

func TestFollowerThatNoRelayReachesIsFedDirectly(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.block(sentTo(7), relayed)
		request := s.save(1)
		s.runFor(time.Second)
		s.expect(s.committedAt(7, request), "n7 has the write")
	})
}

func TestRegionThatWasCutOffCatchesUpOnOneCopy(t *testing.T) {
	story(t, 7, func(s *stage) {
		place(s, []int{0, 0, 0, 0, 1, 1, 1}, func(int, int) time.Duration { return 40 * ms })
		s.runFor(11 * time.Second)
		s.isolate(5, 6, 7)
		for range 100 {
			s.offer(s.node(1), s.newRequest(20))
			s.runFor(10 * ms)
		}
		crossed, lacked := 0, int(s.node(1).status.Size-s.node(5).status.Size)
		s.tamper(func(l letter) { crossed += len(l.Entries) }, sentBy(1), sentTo(5, 6, 7))
		s.recover()
		s.expect(crossed < lacked*3/2, "%d entries crossed for %d", crossed, lacked)
	}, func(w *weather) { w.limits.WindowBytes = 32 << 10 })
}

func TestNewLeaderRelaysFromItsFirstMessage(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.kill(1)
		s.elect(2)
		crossings := s.crossings()
		s.save(2)
		s.expect(crossings() <= 1, "%.2f crossings", crossings())
	})
}

func TestLateEntriesDoNotBringALostLeaderBack(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		late := s.block(sentTo(7), hasEntries)
		s.save(1)
		s.kill(1)
		s.until("n7 loses its leader", func() bool { return s.node(7).status.Leader == "" })
		s.release(late)
		s.runFor(ms)
		s.expect(len(late.caught) > 0 && s.node(7).status.Leader == "", "n7 takes %q for the leader", s.node(7).status.Leader)
	})
}

func TestFollowerRefusesNothingOnARelaysWord(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		p := s.node(7)
		forged := replica.Message{
			Kind: consensus.KindAppend, Term: p.status.Term, Origin: "n1", Size: p.status.Size, Tree: p.ledger.Root(),
			Commit: p.status.Size + 10, Entries: [][]byte{{byte(entry.KindRoot), 1, 2, 3}},
		}
		refusals := s.record(kind(consensus.KindAck), func(l letter) bool { return l.Refusal != consensus.NotRefused })
		s.forge(4, 7, forged)
		forged.Tree[0]++
		s.forge(4, 7, forged)
		s.recover()
		s.expect(len(refusals.caught) == 0, "n7 has refused an entry")
	})
}

// The relay has entered a later term by the time that an append reaches it.
func TestRelayPassesAnAppendOnUnderItsLeadersTerm(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		late := s.block(sentBy(1), hasEntries)
		s.write(1)
		s.runFor(ms)
		s.isolate(1)
		s.elect(2)
		s.settle()
		passed := s.record(relayed, func(l letter) bool { return l.Origin == "n1" })
		s.release(late)
		s.settle()
		s.expect(len(passed.caught) > 0, "it is passed on")
	})
}

// The leader hears none of the signatures that certify the transition, but only the certificate.
func TestHandoverRestsOnAFollowersCertificate(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.tamper(withoutSignatures, sentBy(farNodes...), sentTo(1))
		s.decide(1, 1, 2, 4, 5, 6)
		s.awaitSet(1, 2, 4, 5, 6)
	})
}

// All entries share one pipe, which a burst fills for seconds, and the acks come in lumps. Sending again would only add to it.
func TestNarrowPipeCausesNoStormOfResends(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		const byteTime = 6 * time.Microsecond
		crossings := s.crossings()
		var free time.Duration
		s.block(sentBy(1), sentTo(farNodes...), func(l letter) bool {
			if l.InStream() {
				free = max(free, s.now) + byteTime*time.Duration(len(l.Append(nil)))
				s.deliver(free-s.now+40*ms, l)
			}
			return l.InStream()
		})
		s.block(sentBy(farNodes...), kind(consensus.KindAck), func(l letter) bool {
			lump := time.Duration(l.from) * 40 * ms
			s.deliver(lump-s.now%lump+40*ms, l)
			return true
		})
		var burst []*entry.Request
		for range 30 {
			burst = append(burst, s.newRequest(500))
		}
		_, err := s.propose(s.node(1), burst...)
		must(err)
		s.until("the burst commits", func() bool { return s.node(7).status.Commit == s.node(1).status.Size })
		t.Logf("%.2f crossings", crossings())
		s.expect(crossings() < 1.3 && s.counts["elections"] == 1, "%.2f crossings, %d elections", crossings(), s.counts["elections"]-1)
	})
}

func TestTardyRelayIsLeftAndNothingIsSentTwice(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.load(10 * ms)
		crossings := s.crossings()
		starve := func(times int) {
			for range times {
				s.pause(s.machine(4), 15*ms)
				s.runFor(23 * ms)
			}
		}
		starve(100)
		passed := s.record(sentBy(4), relayed)
		starve(20)
		s.expect(len(passed.caught) == 0 && crossings() <= 1, "n4 still relays %d messages, with %.2f crossings", len(passed.caught), crossings())
	})
}

func TestLeaderFeedsItsNeighboursItselfButInASurge(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		passed := s.record(sentTo(2, 3), relayed)
		s.load(50 * ms)
		s.runFor(time.Second)
		s.expect(len(passed.caught) == 0, "%d messages went through a neighbour", len(passed.caught))
		s.load(ms)
		s.runFor(time.Second)
		s.expect(len(passed.caught) > 0, "in a surge the neighbours share a relay")
	}, func(w *weather) { w.limits.SurgeRate = 50 << 10 })
}

// A delay that has lasted passes for that voter's round trip, so that its answers are never tardy, while its neighbour's are.
func TestAVoterThatHasLongBeenSlowDoesNotReplaceATardyRelay(t *testing.T) {
	story(t, 6, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 40 * ms })
		s.load(20 * ms)
		for range 30 {
			s.lengthen(20*ms, nodes(6))
			s.runFor(100 * ms)
		}
		s.runFor(12 * time.Second)
		passed := s.record(sentBy(6), relayed)
		for range 150 {
			s.pause(s.machine(3), 15*ms)
			s.runFor(23 * ms)
		}
		s.expect(len(passed.caught) == 0, "n6 has relayed %d messages", len(passed.caught))
	})
}
