package sim

import (
	"testing"

	"tidewater.example/tidewater/internal/node/consensus"
)

// A leader that keeps old history in a bucket lacks what every joiner needs. Here it has a hole instead.
func TestANodeThatHasInstalledASnapshotIsNotSentForAnother(t *testing.T) {
	story(t, 5, func(s *stage) {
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
		base, err := s.node(2).ledger.Base(s.node(2).disk.store.Snapshots()[0])
		must(err)
		s.install(s.machine(1), s.machine(2), base)
		s.until("n1 counts", func() bool { return s.node(1).stamped && s.node(1).tip == s.held })

		s.tamper(func(l letter) { l.Reluctant = true }, kind(consensus.KindAck)) // So it keeps the lead.
		told := 0
		s.tamper(func(letter) { told++ }, sentTo(3), func(l letter) bool { return l.Lacking })
		s.block(kind(consensus.KindAppend), sentBy(2))
		s.machine(3).process.fetching = true // Its snapshot takes long.
		s.heal()
		s.elect(1)
		s.until("n3 is sent for a snapshot", func() bool { return told > 0 })
		s.install(s.machine(3), s.machine(2), base)
		told = 0
		s.until("n3 catches up", func() bool { return s.node(3).tip == s.held })
		s.expect(told == 0, "n3 is sent for no other, but is told %d times", told)
	})
}
