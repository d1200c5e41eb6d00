package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/consensus"
)

// n1 leads from a snapshot, and lacks what n3 needs. Nothing commits without n3, and n2 could feed it.
func TestALeaderPassesTheLeadWhenItsHoleBlocksCommit(t *testing.T) { holeBlocksCommit(t, false) }

func TestALeaderWithAHolePassesTheLeadToVotersThatGaveWay(t *testing.T) { holeBlocksCommit(t, true) }

func holeBlocksCommit(t *testing.T, reluctant bool) {
	storyAtBothVersions(t, 5, func(s *stage) {
		if reluctant {
			s.tamper(func(l letter) { l.Reluctant = true }, kind(consensus.KindAck))
		}
		s.withholdHistory = true
		s.kill(1)
		s.elect(2)
		s.settle()
		s.isolate(3)
		for range 30 {
			s.save(2)
		}
		s.input(s.node(2), s.node(2).AskSnapshot)
		s.settle()
		size := s.node(2).disk.store.Snapshots()[0]
		base, err := s.node(2).ledger.Base(size)
		must(err)
		s.install(s.machine(1), s.machine(2), base)
		s.until("n1 counts", func() bool { return s.node(1).stamped && s.node(1).tip == s.held })

		s.kill(4, 5)
		s.block(kind(consensus.KindAppend), sentBy(2), func(l letter) bool { return l.Term == 2 })
		s.machine(3).process.fetching = true // no snapshot reaches n3 either
		s.heal()
		s.elect(1)
		s.free = true
		s.expect(s.writesWithin(promisedWait), "n1, n2 and n3 commit a write")
	})
}

// Every guard against a fork has failed: n1 and n2 were restored together with their counters.
func TestANodeThatHoldsAnotherHistoryDoesNotPassForAFollower(t *testing.T) {
	storyAtBothVersions(t, 3, func(s *stage) {
		s.stops = map[int]error{}
		past, backups := s.checker, []machine{*s.machine(1), *s.machine(2)}
		for i := range backups {
			backups[i].disk, backups[i].platform = backups[i].disk.clone(), backups[i].platform.CrashClone(vfs.CrashCloneCfg{})
		}
		for range 5 {
			s.save(1)
		}
		s.settle()
		s.isolate(3)
		s.kill(1, 2)
		for i, backup := range backups {
			s.machines[i].disk, s.machines[i].platform = backup.disk, backup.platform
		}
		s.checker = past // it would only report the fork
		s.restart(1, 2)
		s.elect(2)
		s.save(2)
		s.heal()
		s.runFor(time.Second)
		s.expect(s.stops[2] != nil && strings.Contains(s.stops[2].Error(), "forked"), "n3 stops, and says why: %v", s.stops)
	})
}

// n2 has the best log, and no certificate with which to cover the old mark of n4. Its hole keeps it from proving that mark.
func TestACandidateThatHasJustComeFromASnapshotBorrowsACertificate(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.withholdHistory = true
		s.isolate(2)
		for range 20 {
			s.save(1)
		}
		s.settle()
		s.isolate(2, 4)
		for range 40 {
			s.save(1)
		}
		s.input(s.node(1), s.node(1).AskSnapshot)
		s.runFor(time.Second)
		base, err := s.node(1).ledger.Base(s.machine(1).disk.store.Snapshots()[0])
		must(err)
		s.install(s.machine(2), s.machine(1), base)
		s.block(sentBy(1), sentTo(3, 4), kind(consensus.KindAppend))
		s.block(sentBy(2, 5), kind(consensus.KindAck), func(l letter) bool { return len(l.Signatures) > 0 })
		s.isolate(4)
		s.write(1)
		s.runFor(200 * ms)
		s.expect(s.node(2).status.Size > s.node(3).status.Size && s.node(2).status.Commit == base.End(), "n2 is ahead, and has committed only its snapshot")
		s.kill(1, 5)
		s.recover()
	}, func(w *weather) { w.machines = 5 })
}
