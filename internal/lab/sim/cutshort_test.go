package sim

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
)

// damage flips a bit in the last copy of some bytes in a stopped machine's log.
func (w *world) damage(m *machine, text []byte) {
	m.rotten, m.wasHurt, m.hurt = true, m.hurt, true
	w.flip(m, func(data []byte) int { return bytes.LastIndex(data, text) })
}

// cutShort has n1 sync a write that no certificate covers, with those that it reaches. It then stops all three,
// and damages that write at n1 and n2.
func (s *stage) cutShort() (last *entry.Request) {
	s.tamper(withoutSignatures)
	last = s.write(1)
	s.settle()
	s.kill(1, 2, 3)
	s.damage(s.machine(1), last.Bodies[0])
	s.damage(s.machine(2), last.Bodies[0])
	s.filters = nil
	s.heal()
	s.free = true
	return last
}

func TestWritesResumeAfterAMajoritysLastFramesAreDamaged(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		saved := s.save(1)
		last := s.cutShort()
		s.restart(1, 2, 3)
		s.recover(saved, last)
	})
}

func TestNobodyLeadsIfOnlyTheDamagedFramesHeldAWrite(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.save(1)
		s.settle()
		s.isolate(3)
		s.cutShort()
		s.restart(1, 2, 3)
		s.runFor(5 * time.Second)
		s.expect(s.leader() == 0, "a client may hold a receipt for the write, so nobody is elected without it")
	})
}

// A machine that is copied while it runs has a disk just behind its counter, and neither knows of later writes.
func TestADiskThatIsCutShortWaitsForEveryVoter(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		m := s.machine(2)
		disk := m.disk.clone()
		s.save(1)
		s.settle()
		s.kill(2)
		counter := m.platform.CrashClone(vfs.CrashCloneCfg{})
		s.restart(2)
		s.recover()
		s.isolate(3)
		saved := s.save(s.leader())
		s.kill(1, 2)
		m.disk, m.platform = disk, counter
		s.heal()
		s.restart(2)
		s.runFor(5 * time.Second)
		s.expect(s.node(2).compares && s.leader() == 0, "n2 and n3 elect nobody")
		s.restart(1)
		s.recover(saved)
	})
}

// cutAllShort stops every machine now and then, and damages the last entry at most of them.
func cutAllShort(w *world) {
	w.weather.spoil = 0
	for range 3 {
		w.after(w.upTo(w.weather.length), func() {
			for _, m := range w.machines {
				if m.process == nil || w.calm {
					continue
				}
				w.crashFor(m, w.upTo(w.weather.outage))
				if l := m.openCopy(); l.Whole() && l.Size() > 1 && w.chance(0.6) {
					last, err := l.Entry(l.Size() - 1)
					must(err)
					w.damage(m, last[len(last)-16:])
					w.count("last frames damaged")
				}
			}
		})
	}
}

func TestDisksThatAreCutShort(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result { return run(seed, trace, cutAllShort) }, "last frames damaged", "votes before the stamp")
}

func TestWritesResumeOnCopiesThatAreAFewSyncsOld(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.save(1)
		disks := []image{s.machine(1).disk.clone(), s.machine(2).disk.clone()}
		saved := s.save(1)
		s.settle()
		s.kill(1, 2, 3)
		s.machine(1).disk, s.machine(2).disk = disks[0], disks[1]
		s.restart(1, 2, 3)
		s.recover(saved)
	})
}

// n3 is elected by votes that the whole disks of n1 and n2 know nothing of, and puts an entry of that term in its log.
func TestAVoteFromADiskThatIsCutShortBindsTheDiskThatComesBack(t *testing.T) {
	story(t, 3, func(s *stage) {
		short := []image{s.machine(1).disk.clone(), s.machine(2).disk.clone()}
		first := s.save(1)
		s.settle()
		s.kill(1, 2, 3)
		whole := []image{s.machine(1).disk, s.machine(2).disk}
		s.restore(1, short[0])
		s.restore(2, short[1])
		s.restart(3)
		s.runFor(5 * time.Second)
		s.block(kind(consensus.KindAppend))
		s.elect(3)
		s.settle()
		s.kill(3)
		s.restore(1, whole[0])
		s.restore(2, whole[1])
		s.recover(first)
		second := s.save(s.leader())
		s.kill(s.leader())
		s.restart(3)
		s.recover(first, second)
	})
}

// putWholeDisksBack stops every machine now and then, and starts most on a copy that is a little old. Each of those
// gets its whole disk back at a random moment, unless it has stamped the copy by then.
func putWholeDisksBack(w *world) {
	w.weather.spoil = 0
	for range 3 {
		w.after(w.upTo(w.weather.length), func() {
			copies := map[*process]image{}
			for _, m := range w.machines {
				if m.process != nil && !m.hurt && w.chance(0.7) {
					copies[m.process] = m.disk.clone()
				}
			}
			w.after(w.upTo(20*ms), func() {
				for _, m := range w.machines {
					if p := m.process; p != nil && !w.calm {
						w.crashFor(m, w.upTo(100*ms))
						if short, ok := copies[p]; ok {
							w.runOnCopy(m, short)
						}
					}
				}
			})
		})
	}
}

func (w *world) runOnCopy(m *machine, short image) {
	whole, before := m.disk, m.votedUnstampedIn
	m.disk, m.hurt = short, true
	giveUp := w.now + w.upTo(10*time.Second)
	var watch func()
	watch = func() {
		switch voted := m.votedUnstampedIn > before; {
		case !m.hurt || m.disk != short || m.process != nil && m.process.status.Confirmed:
		case voted || w.now > giveUp || w.calm:
			w.crashFor(m, w.upTo(100*ms))
			if m.disk, m.hurt = whole, false; voted {
				w.count("disks put back after a vote")
			}
		default:
			w.after(w.upTo(ms), watch)
		}
	}
	watch()
}

func TestWholeDisksThatArePutBack(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result { return run(seed, trace, putWholeDisksBack) }, "disks put back after a vote", "progress demanded")
}

// A new term would begin their catching up anew, and the count of failed loads that sends them for a snapshot.
func TestALeaderWaitsForTheVotersThatElectedItFromDisksThatAreCutShort(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.save(1)
		last := s.cutShort()
		slow := s.block(hasEntries)
		s.restart(1, 2, 3)
		s.until("n3 leads", func() bool { return s.leader() == 3 })
		term := s.node(3).status.Term
		s.runFor(3 * time.Second)
		s.expect(s.leader() == 3 && s.node(3).status.Term == term, "n3 still leads term %d", term)
		s.release(slow)
		s.recover(last)
	})
}

// What n1 and n2 have lost includes a change of voters, so they wait to hear from the one that has left. A node
// learns that from its directory, and fetches a snapshot.
func TestDisksThatAreCutShortOfAChangeOfVotersResumeWithoutTheRetiree(t *testing.T) {
	story(t, 3, func(s *stage) {
		short := []image{s.machine(1).disk.clone(), s.machine(2).disk.clone()}
		s.restart(4)
		s.decide(1, 1, 2, 4)
		s.awaitSet(1, 2, 4)
		saved := s.save(s.leader())
		s.settle()
		s.kill(1, 2, 3, 4)
		s.machine(1).disk, s.machine(2).disk = short[0], short[1]
		s.restart(1, 2, 4)
		s.runFor(2 * time.Second)
		for _, n := range []int{1, 2} {
			s.expect(slices.Contains(s.node(n).Health(time.Second).Unheard, "n3"), "n%d waits for n3", n)
			s.expect(s.takeState(s.node(n), s.node(4)) && s.node(n).compares, "n%d has a snapshot, and is still cut short", n)
		}
		s.recover(saved)
	})
}

// snapshotsBesideComparisons gives one to any node that compares logs and has no leader, whomever it waits for.
func snapshotsBesideComparisons(w *world) {
	w.repeat(100*ms, func() bool {
		for id := range w.machines {
			if p := w.running(id); p != nil && p.compares && !p.status.Confirmed && p.status.Leader == "" && w.chance(0.5) &&
				slices.ContainsFunc(w.sources(p), func(source *process) bool { return w.takeState(p, source) }) {
				w.count("snapshots beside a comparison")
			}
		}
		return !w.calm
	})
}

func TestDisksThatAreCutShortAndTakeSnapshots(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		return run(seed, trace, []func(*world){cutAllShort, putWholeDisksBack}[seed%2], snapshotsBesideComparisons)
	}, "snapshots beside a comparison", "votes before the stamp")
}

func TestADamagedDiskVotesByItsMarkWithoutTheOtherVoters(t *testing.T) {
	story(t, 3, func(s *stage) {
		saved := s.save(1)
		last := s.cutShort()
		s.restart(2, 3)
		s.recover(saved, last)
	})
}
