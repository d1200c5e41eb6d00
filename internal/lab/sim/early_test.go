package sim

import (
	"testing"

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
	story(t, 5, func(s *stage) {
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
