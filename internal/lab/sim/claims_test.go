package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/merkle"
)

// The leader dates entries 20 hours ahead. The followers must refuse them, whatever commit point it claims.
func TestAClaimedCommitPointLetsNoFalseDatePass(t *testing.T) {
	for name, claims := range map[string]bool{"control": false, "claimed": true} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, 3, func(s *stage) {
				s.save(1)
				s.machine(1).skew = 20 * time.Hour
				s.tamper(func(l letter) {
					if l.Clock != 0 {
						l.Clock = l.Clock.Add(20 * time.Hour)
					}
				}, sentTo(1))
				s.tamper(func(l letter) {
					if n := uint64(len(l.Entries)); claims && n > 0 { // all but a root entry that follows a write
						l.Commit = l.Size + max(n-1, 1)
					}
				}, sentBy(1), kind(consensus.KindAppend))
				s.runFor(400 * ms)
				s.write(1)
				s.runFor(time.Second)
				view := s.node(2).state.View()
				defer view.Release()
				if ahead := time.Duration(view.Time()-epoch.Add(s.now)) * ms; ahead > 10*time.Minute {
					t.Errorf("n2, whose clock is right, has committed a time %v ahead", ahead)
				}
			}, longWrong)
		})
	}
}

func TestVotersGiveUpALeaderThatKeepsSendingAFalseDate(t *testing.T) {
	effort.Medium(t)
	storyAtVersion5(t, 5, func(s *stage) {
		s.free = true
		s.machine(1).skew = 20 * time.Hour
		s.tamper(func(l letter) { // it believes every clock to agree with its own, and ignores their refusals
			if l.Refusal = consensus.NotRefused; l.Clock != 0 {
				l.Clock = l.Clock.Add(20 * time.Hour)
			}
		}, sentTo(1))
		s.block(sentBy(1), kind(consensus.KindResign, consensus.KindAskPreVote))
		term := s.node(1).status.Term
		s.repeat(20*ms, func() bool { // it never falls silent
			for n := 2; n <= 5; n++ {
				s.forge(1, n, consensus.Message{Kind: consensus.KindAppend, Term: term})
			}
			return true
		})
		s.runFor(400 * ms)
		s.write(1)
		s.expect(s.runUntil(promisedWait, func() bool { return s.leader() > 1 }), "another node leads")
		s.save(s.leader())
	}, longWrong)
}

// spoilWrite breaks the signature of the write that begins an append.
func spoilWrite(l letter) {
	l.Entries = slices.Clone(l.Entries)
	l.Entries[0] = slices.Clone(l.Entries[0])
	l.Entries[0][len(l.Entries[0])-1] ^= 1
}

func TestALeadersBareWordStopsNoFollower(t *testing.T) {
	for name, lie := range map[string]func(letter){
		"an invalid entry is committed": func(l letter) { spoilWrite(l); l.Commit = l.Size + 100 },
		"the committed log is another":  func(l letter) { l.Size, l.Tree, l.Entries = l.Size-1, merkle.Hash{1}, nil },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.save(1)
				s.settle()
				s.isolate(2)
				s.restart(2)
				s.tamper(lie, sentTo(2), carries(entry.KindWrite))
				s.tamper(func(l letter) { l.Size = 0 }, sentTo(2), func(l letter) bool { return l.Probe })
				s.heal()
				write := s.save(1)
				s.runFor(time.Second) // the checker fails on a node that stops
				s.expect(s.node(2).Health(time.Second).Refusing, "n2 refuses")
				s.recover(write)
			})
		})
	}
}

func TestAFollowerStopsOnACertifiedEntryThatItRefuses(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.stops = map[int]error{}
		s.isolate(3)
		s.save(1)
		s.settle()
		held := s.node(1).ledger
		size := s.node(3).tip.size
		entries, err := held.Read(size, held.Size(), 1<<20)
		must(err)
		forged := letter{Message: &consensus.Message{Entries: entries}}
		spoilWrite(forged)
		tree, err := merkle.EdgeAt(held, size)
		must(err)
		before := tree.Root()
		for _, e := range forged.Entries {
			tree.Append(merkle.LeafHash(e))
		}
		certificate := s.certificate(entry.Checkpoint{Size: tree.Size(), Root: tree.Root(), Set: s.node(1).status.Certificate.Set}, nodes(1, 2))
		s.forge(1, 3, consensus.Message{
			Kind: consensus.KindAppend, Term: s.node(1).status.Term, Size: size, Tree: before, Entries: forged.Entries, Certificate: certificate,
		})
		s.settle()
		s.expect(s.stops[2] != nil && strings.Contains(s.stops[2].Error(), "have committed"), "n3 stops, and says why: %v", s.stops)
	})
}

func TestNoNodeCanUseUpTheTerms(t *testing.T) {
	storyAtVersion5(t, 3, func(s *stage) {
		for _, term := range []uint64{math.MaxInt64 - 1, uint64(epoch)} {
			s.forge(3, 1, consensus.Message{Kind: consensus.KindOutdated, Term: term})
			s.forge(3, 2, consensus.Message{Kind: consensus.KindOutdated, Term: term})
			s.settle()
			s.recover()
		}
		s.expect(s.held.term > uint64(epoch), "the highest term that it can force is followed by others")
	})
}

// A relay could otherwise have the leader's next root entry refused by most voters, which stops the leader.
func TestWritesThatARelaySlipsInAreNotBlamedOnTheLeader(t *testing.T) {
	story(t, 5, func(s *stage) {
		before := s.node(1).status
		built, _ := s.node(5).state.Build(s.node(5).state.PrepareRequest(s.newRequest(1)), s.node(5).state.Time())
		s.kill(5)
		for _, n := range []int{2, 3, 4} {
			s.forge(5, n, consensus.Message{
				Kind: consensus.KindAppend, Term: before.Term, Origin: "n1", Number: 1, Size: before.Size, Tree: before.SealedRoot, Entries: built.Entries,
			})
		}
		s.runFor(5 * ms)
		s.expect(s.node(2).tip.size == before.Size+1, "n2 takes the write")
		s.save(1)
		s.expect(s.counts["elections"] == 1, "n1 still leads")
	})
}

func TestALeaderCannotCutAUnitInTwo(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(sentBy(2, 3))
		s.block(sentTo(3))
		before, request := s.node(1).status, s.newRequest(3)
		s.offer(s.node(1), request)
		s.runFor(5 * ms)
		s.kill(1)
		s.restart(2) // it no longer knows how much of its log is the leader's
		held := s.node(2).tip
		tree, err := s.node(2).ledger.RootAt(before.Size + 1)
		must(err)
		built, _ := s.node(3).state.Build(s.node(3).state.PrepareRequest(s.newRequest(1)), s.node(2).state.Time())
		s.kill(3)
		s.forge(1, 2, consensus.Message{Kind: consensus.KindAppend, Term: before.Term, Size: before.Size + 1, Tree: tree, Entries: built.Entries})
		s.settle()
		s.expect(s.node(2).tip == held && s.node(2).Health(time.Second).Refusing, "n2 refuses, and keeps its log")
	})
}

// It wins none of the terms that it claims, and keeps the others from electing anyone. It may also keep n2, whose clock is
// a second off, from speaking against the date.
func TestALiarsFalseDateIsNotTakenForAnInheritedOne(t *testing.T) {
	effort.Medium(t)
	for name, test := range map[string]struct {
		voters int
		skew   time.Duration
		toN2   func(s *stage, late, other *tale, term uint64)
	}{
		"four voters":   {4, 0, func(s *stage, late, _ *tale, term uint64) { late.tell(s.node(2), term) }},
		"twelve voters": {12, 0, func(s *stage, late, _ *tale, term uint64) { late.tell(s.node(2), term) }},
		"the log of n2 is ahead of its clock": {4, -time.Second, func(s *stage, _, other *tale, term uint64) {
			other.writeAt(epoch.Add(s.now+10*time.Minute-50*ms)).tell(s.node(2), term)
		}},
		"n2 is in a term that the others ignore": {4, time.Second, func(s *stage, _, _ *tale, _ uint64) {
			s.forge(1, 2, consensus.Message{Kind: consensus.KindOutdated, Term: uint64(epoch.Add(s.now + 990*ms))})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			storyOfBothDatings(t, test.voters, func(s *stage) {
				s.machine(2).skew = test.skew
				s.save(1)
				s.runFor(3 * time.Second)
				log := s.turnLiar()
				late, other := log().writeAt(epoch.Add(10*365*24*time.Hour)), log()
				for range 80 { // so that a log with these would win
					late.write()
				}
				s.free = true
				for term := uint64(2); term < 70; term++ {
					test.toN2(s, late, other, term)
					for n := 3; n <= test.voters; n++ {
						late.tell(s.node(n), term)
					}
					s.runFor(100 * ms)
				}
				s.kill(1)
				s.recover()
				s.expect(s.node(3).state.Time() <= epoch.Add(s.now+11*time.Minute), "ledger time is %v", s.node(3).state.Time())
			}, func(w *weather) { w.machines = test.voters })
		})
	}
}

// Three clocks of four were wrong when the write was saved, and the voter that refused it is needed.
func TestASavedEntryWithALateDateIsTakenInAnEvenSet(t *testing.T) {
	storyAtVersion5(t, 4, func(s *stage) {
		s.isolate(4)
		for n := 1; n <= 3; n++ {
			s.machine(n).skew = time.Hour
		}
		s.runFor(3 * time.Second)
		s.tamper(withoutSignatures)
		s.tamper(withoutCertificate)
		late := s.write(1)
		s.settle()
		s.kill(1, 2, 3)
		s.machine(2).skew, s.machine(3).skew = 0, 0
		s.restart(2, 3)
		s.recover(late)
		s.expect(s.node(4).state.Time() > epoch.Add(s.now+50*time.Minute), "n4 has taken the late date")
	}, longWrong)
}

func TestALiarThatPassesForARelayLeavesNoFollowerBehind(t *testing.T) {
	for name, epoch := range map[string]uint64{"by writes past the leader's log": 0, "by a high epoch": 1 << 60} {
		t.Run(name, func(t *testing.T) {
			story(t, 8, func(s *stage) {
				before, junk := s.node(1).status, s.newTale(3, entriesOf(s.node(1).tip))
				for range 200 {
					junk.write()
				}
				s.faulty = nodes(4)
				s.kill(4)
				m := consensus.Message{
					Kind: consensus.KindAppend, Term: before.Term, Origin: "n1", Number: 1, Epoch: epoch,
					Size: before.Size, Tree: before.SealedRoot, Entries: junk.entries[before.Size:],
				}
				if epoch > 0 {
					m.Tree = merkle.Hash{} // so it is rejected
				}
				s.forge(4, 2, m)
				s.runFor(5 * ms)
				s.recover()
				sent := s.record(sentTo(2), hasEntries)
				s.load(10 * ms)
				s.runFor(200 * ms)
				s.expect(s.counts["elections"] == 1 && sent.caught[0].Epoch == sent.caught[len(sent.caught)-1].Epoch, "n1 still leads, and sends nothing again")
			})
		})
	}
}

// The follower then keeps appends that come too soon, though the leader uses no relay and takes it to reject those.
func TestALiarThatPassesForARelayHidesNoLossFromTheLeader(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.faulty = nodes(4)
		s.kill(4)
		before := s.node(1).status
		s.forge(4, 2, consensus.Message{Kind: consensus.KindAppend, Term: before.Term, Origin: "n1", Number: 1, Size: before.Size, Tree: before.SealedRoot})
		longestWait := s.load(10 * ms)
		lost := s.block(sentTo(2), hasEntries)
		s.runFor(15 * ms)
		lost.lifted = true
		s.runFor(time.Second)
		s.expect(len(lost.caught) > 0 && longestWait() < 300*ms, "a write waited %v", longestWait())
	})
}
