package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
)

// The leader dies after each message that it sends for one write, from the first entry to the last
// certificate. What it had not sent by then is lost.
func TestLeaderDiesAtEveryPointOfAWrite(t *testing.T) {
	const messages = 3 * 4 // to each follower: the entries, the root entry, the certificate
	for sent := range messages + 1 {
		t.Run(fmt.Sprint(sent), func(t *testing.T) {
			storyAtBothVersions(t, 5, func(s *stage) {
				s.free = true
				left := sent
				s.block(sentBy(1), func(l letter) bool {
					if hasEntries(l) || l.Certificate != nil {
						left--
					}
					return left < 0
				})
				write := s.newRequest(3)
				_, err := s.propose(s.node(1), write)
				must(err)
				s.until("the point comes", func() bool { return left < 0 || left == 0 && sent == messages })
				s.crash(s.machine(1), true)
				s.recover()
				_, err = s.propose(s.node(s.leader()), write)
				must(err)
				s.restart(1)
				s.recover(write)
			}, oneUnitPerMessage)
		})
	}
}

func TestWinnerAdoptsTheUnsignedTail(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.block(sentBy(1), carries(entry.KindRoot))
		s.block(sentBy(1), sentTo(3, 4, 5), hasEntries)
		write := s.write(1)
		s.settle()
		s.kill(1)
		s.elect(2)
		s.recover(write)
	}, oneUnitPerMessage)
}

func TestBadSignatureIsLeftOutOfTheCertificate(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.tamper(func(l letter) {
			for i := range l.Signatures {
				l.Signatures[i].Signature[0] ^= 1
			}
		}, sentBy(2))
		s.isolate(3)
		write := s.write(1)
		s.settle()
		s.expect(!s.committedAt(1, write), "a bad signature commits nothing")
		s.heal()
		s.settle()
		s.expect(s.committedAt(1, write), "a good one does")
	})
}

func TestFollowerRefusesACertificateWithTooFewSigners(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.tamper(func(l letter) {
			if c := l.Certificate; c != nil {
				l.Certificate = &entry.Certificate{Checkpoint: c.Checkpoint, Signers: c.Signers[:1]}
			}
		})
		write := s.save(1)
		s.settle()
		s.expect(!s.committedAt(2, write), "one signer commits nothing")
		s.recover(write)
	})
}

func TestLeaderThatAMajorityRefusesStops(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.stops = map[int]error{}
		s.tamper(func(l letter) { // as if its apply had let a forged write through
			l.Entries = append([][]byte{append([]byte{}, l.Entries[0]...)}, l.Entries[1:]...)
			l.Entries[0][len(l.Entries[0])-1] ^= 1
		}, sentBy(1), carries(entry.KindWrite))
		size, write := s.held.size, s.write(1)
		s.settle()
		s.expect(len(s.stops) == 1 && s.stops[0] != nil, "the leader stops, and only the leader: %v", s.stops)
		s.expect(s.node(2).tip.size == size, "the entry is in no follower's log")
		s.recover()
		s.expect(copiesIn(s.held, write) == 0, "no winner adopts it")
	})
}

func TestLedgerTimeIsTheMedianAndNeverRunsBackward(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		for n, skew := range []time.Duration{24 * time.Hour, 3 * time.Minute, 2 * time.Minute, time.Minute, -24 * time.Hour} {
			s.machines[n].skew = skew
		}
		s.settle()
		s.save(1)
		first := s.node(1).state.Time()
		off := first - epoch.Add(s.now+2*time.Minute)
		s.expect(-20 < off && off <= 0, "the date is the middle clock's, but is %d ms off", off)
		s.settle()
		s.expect(s.node(5).tip == s.held, "the node whose clock is far behind keeps up")
		for _, m := range s.machines {
			m.skew = 0
		}
		s.settle()
		s.save(1)
		s.expect(s.node(1).state.Time() == first, "time stands still until the clocks reach it")
	}, longWrong)
}

func TestVoterWithASlowClockStillHelpsCommit(t *testing.T) {
	for _, founders := range []int{3, 7} {
		t.Run(fmt.Sprint(founders), func(t *testing.T) {
			clockStory(t, founders, func(s *stage) {
				s.free = true
				s.runFor(2 * time.Second)
				for n := founders; n > founders/2+1; n-- {
					s.kill(n)
				}
				s.machine(2).skew = -2 * time.Hour
				write := s.write(1)
				s.settle()
				s.expect(s.committedAt(1, write), "a bare majority commits after n2's clock has jumped")

				s.restart(2)
				write = s.write(1)
				s.expect(s.runUntil(time.Second, func() bool { return copiesIn(s.held, write) > 0 }), "and after n2 has started with it")
			})
		})
	}
}

func TestEntryDatedFarAheadNeverCounts(t *testing.T) {
	script := func(s *stage) {
		s.free = true
		s.tamper(func(l letter) { l.Clock = l.Clock.Add(1000 * time.Hour) }, sentTo(1))
		s.settle()
		write := s.write(1)
		s.until("another node leads", func() bool { return s.leader() > 1 })
		s.recover()
		s.expect(copiesIn(s.held, write) == 0 && s.node(2).state.Time() <= epoch.Add(s.now), "the date is gone for good")
	}
	t.Run("version 3", func(t *testing.T) { story(t, 3, script, longWrong, atVersion3) })
	t.Run("version 5", func(t *testing.T) { storyAtVersion5(t, 3, script, longWrong) })
}

func TestUncommittedLogIsBounded(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		blind := s.tamper(withoutSignatures)
		var err error
		for i := 0; err == nil && i < 100; i++ {
			_, err = s.propose(s.node(1), s.newRequest(1))
		}
		s.expect(errors.Is(err, replica.ErrBusy), "the leader says that it is busy, not %v", err)
		blind.lifted = true
		s.settle()
		s.save(1)
	}, func(w *weather) { w.limits.UncommittedBytes = 2000 })
}
