package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// wrongSignatures are a node's, for the next few sizes.
func wrongSignatures(term, after uint64, name string) replica.Message {
	m := replica.Message{Kind: consensus.KindSignatures, Term: term}
	for size := after + 1; size < after+5; size++ {
		m.Signatures = append(m.Signatures, consensus.Signed{Size: size, Signer: entry.Signer{Node: name}})
	}
	return m
}

func TestSignaturesThatComeBeforeTheirEntriesAreCheckedToo(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		s.save(1)
		s.runFor(100 * ms)
		s.isolate(1, 2)
		before := s.node(2).status
		for _, name := range []string{"n3", "n4"} {
			s.forge(1, 2, wrongSignatures(before.Term, before.Size, name))
		}
		s.runFor(ms)
		s.write(1)
		s.runFor(100 * ms)
		after := s.node(2).status
		s.expect(after.Size > before.Size && after.Commit == before.Commit, "n2 holds %d entries, and has committed %d", after.Size, after.Commit)
	})
}

// n1 takes a signature and loses the lead in one burst of messages, so it has no turn to pass that on. Then it loses the
// entries too, and leads again.
func TestSignatureThatALeaderHadYetToPassOnEndsWithItsTerm(t *testing.T) {
	storyAtBothVersions(t, 5, func(s *stage) {
		place(s, []int{0, 0, 1, 1, 1}, func(int, int) time.Duration { return 20 * ms })
		s.runFor(11 * time.Second) // until the links are known to be long
		s.block(sentBy(1, 2), sentTo(3, 4, 5))
		news := s.block(sentBy(3, 4, 5), sentTo(1, 2))
		acks := s.block(sentBy(2), sentTo(1), func(l letter) bool { return len(l.Signatures) > 0 })
		var lost *entry.Request
		for range 20 { // so that its checkpoint stays above the commit of the next terms
			lost = s.write(1)
		}
		s.runFor(50 * ms)
		s.expect(len(acks.caught) > 0, "n2 has signed")
		ack, old := acks.caught[len(acks.caught)-1], s.node(1)
		s.elect(3)
		s.runFor(10 * ms)
		first := slices.IndexFunc(news.caught, func(l letter) bool { return l.Kind == consensus.KindAppend && l.to == old.id })
		s.expect(first >= 0 && old.status.Leads, "n3 leads, and n1 does not know")
		s.input(old, func(now replica.Now) {
			old.Step(now, "n2", ack.Message)
			old.Step(now, "n3", news.caught[first].Message)
		})
		s.expect(!old.status.Leads, "n1 has lost the lead")
		s.filters = nil
		s.until("n1 loses its entries", func() bool { return !s.holds(1, lost) })
		s.runFor(time.Second)

		passed := s.record(sentBy(1), kind(consensus.KindSignatures), func(l letter) bool { return l.Origin == "" })
		s.elect(1)
		saved := s.save(1)
		s.expect(len(passed.caught) > 0, "n1 passes signatures on")
		for _, l := range passed.caught {
			stale := slices.ContainsFunc(l.Signatures, func(signed consensus.Signed) bool { return slices.Contains(ack.Signatures, signed) })
			s.expect(!stale, "n1 has passed on a signature of term %d in term %d", ack.Term, l.Term)
		}
		s.recover(saved)
	})
}
