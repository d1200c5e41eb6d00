package sim

import (
	"io"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

// giveN2TheDiskOfN3 saves a write without n3, stops every node, and leaves the write on n1's disk alone.
func (s *stage) giveN2TheDiskOfN3() (saved *entry.Request) {
	for _, n := range []int{3, 2} {
		s.restart(n)
		s.recover()
		for i := 0; n == 3 && i < 10; i++ { // so that n3 has counted more syncs than n2 will
			s.save(1)
			s.settle()
		}
	}
	s.kill(3)
	saved = s.save(s.leader())
	s.kill(1, 2)
	s.machine(2).disk = s.machine(3).disk.clone()
	return saved
}

func TestAPeersDiskCountsAsAnOldOne(t *testing.T) {
	for name, unproven := range map[string]bool{"its stamp names its owner": false, "its stamp names no owner": true} {
		t.Run(name, func(t *testing.T) {
			storyAtBothVersions(t, 3, func(s *stage) {
				saved := s.giveN2TheDiskOfN3()
				s.machine(2).unproven = unproven
				s.restart(2, 3)
				s.runFor(5 * time.Second)
				s.expect(s.leader() == 0 && !s.node(2).status.Confirmed, "n2 and n3 elect nobody")
				s.restart(1)
				s.recover(saved)
			})
		})
	}
}

func TestDisksOfUnprovenOwnersResumeOnTheBestLog(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		saved := s.giveN2TheDiskOfN3()
		for _, m := range s.machines {
			m.unproven = true
		}
		s.restart(1, 2, 3)
		s.recover(saved)
	})
}

func TestAnEmptyDiskVouchesForNoOther(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.giveN2TheDiskOfN3()
		s.machine(1).disk, s.machine(2).unproven = emptyImage(), true
		s.restart(1, 2, 3)
		s.runFor(5 * time.Second)
		s.expect(s.leader() == 0 && !s.node(2).status.Confirmed, "no disk holds the last write, so nobody is elected")
	})
}

func TestFourUnprovenDisksOfFiveResumeBesideAnEmptyOne(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		saved := s.save(1)
		s.kill(1, 2, 3, 4, 5)
		for n := 2; n <= 5; n++ {
			s.machine(n).unproven = true
		}
		s.machine(1).disk = emptyImage()
		s.restart(1, 2, 3, 4, 5)
		s.recover(saved)
	})
}

func TestAnUnprovenDiskElectsNoLogWorseThanTheBestThatItHasSeen(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		saved := s.giveN2TheDiskOfN3()
		s.machine(2).unproven = true
		s.free = false
		s.restart(1, 2, 3)
		s.until("n2 has heard both", func() bool { return s.node(3).stamped && len(s.node(2).Health(time.Second).Unheard) == 0 })
		s.isolate(1)
		s.expect(!s.wins(3), "n3, which lacks the write, loses")
		s.recover(saved)
	})
}

// upgradeMovedDisks stops every machine at a random moment, and leaves none able to tell that its disk is its
// own. One may have been given another's.
func upgradeMovedDisks(w *world) {
	w.weather.plan, w.weather.spoil = w.weather.plan[:1], 0
	w.after(w.upTo(w.weather.length), func() {
		for _, m := range w.machines {
			w.crashFor(m, w.upTo(w.weather.outage))
			m.unproven, m.hurt = true, true
		}
		founders := w.weather.plan[0]
		w.machines[w.pick(founders)].disk = w.machines[w.pick(founders)].disk.clone()
		w.count("upgrades")
	})
}

func TestUnprovenDisks(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result { return run(seed, trace, upgradeMovedDisks) }, "upgrades", "votes before the stamp", "progress demanded")
}

// The leader's last entry and its signature are still on their way when it comes back with a peer's disk.
func TestAnUnprovenDiskIsNotConfirmedWhileItsSignatureIsOnItsWay(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		late := s.block(sentBy(1), kind(consensus.KindAppend, consensus.KindSignatures))
		s.write(1)
		s.runFor(20 * ms)
		s.kill(1)
		s.machine(1).disk, s.machine(1).unproven = s.machine(3).disk.clone(), true
		s.restart(1)
		s.until("n1 is confirmed", func() bool { return s.node(1).status.Confirmed })
		size := s.node(2).status.Size
		s.release(late)
		s.settle()
		s.expect(s.node(2).status.Size == size, "n2 takes nothing more from the start that n1 has forgotten")
		s.recover()
	})
}

// n2's own disk knows nothing of the vote that it gave from a peer's.
func TestAVoteFromAnUnprovenDiskBindsTheDiskThatComesBack(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		peers := s.machine(3).disk.clone()
		saved := s.save(1)
		s.settle()
		s.kill(1, 2, 3)
		own := s.machine(2).disk
		s.machine(2).disk, s.machine(2).unproven = peers, true
		s.restart(1, 2, 3)
		s.runFor(5 * time.Second)
		s.block(sentBy(1), sentTo(3))
		s.block(sentBy(1), kind(consensus.KindAppend))
		s.elect(1)
		s.isolate(1)
		rival := s.block(sentBy(3), kind(consensus.KindAskVote))
		s.stand(3)
		s.settle()
		s.expect(len(rival.caught) > 0 && s.node(3).status.Term == s.machine(2).votedUnstampedIn, "n3 stands in the term of that vote")
		s.machine(2).unproven = false
		s.restore(2, own)
		s.until("n2 counts", func() bool { return s.node(2).stamped })
		s.release(rival)
		s.settle()
		s.free = true
		s.until("n2 and n3 elect one of themselves", func() bool { return s.node(2).status.Leads || s.node(3).status.Leads })
		s.recover(saved, s.save(s.leader()))
	})
}

// The same, but the disk is that of a peer which still lags when it stands.
func TestAVoteFromALaggardsDiskBindsTheDiskThatComesBack(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.isolate(3)
		saved := s.save(1)
		s.kill(1, 2, 3)
		s.heal()
		own := s.machine(2).disk
		s.machine(2).disk, s.machine(2).unproven = s.machine(3).disk.clone(), true
		s.restart(1, 2, 3)
		s.runFor(5 * time.Second)
		s.block(sentBy(1), sentTo(3))
		s.block(sentBy(1), kind(consensus.KindAppend))
		s.elect(1)
		s.machine(2).unproven = false
		s.restore(2, own)
		s.isolate(1)
		s.free = true
		s.until("n2 and n3 elect one of themselves", func() bool { return s.node(2).status.Leads || s.node(3).status.Leads })
		s.recover(saved, s.save(2))
	})
}
