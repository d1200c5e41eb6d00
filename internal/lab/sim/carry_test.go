package sim

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/protocol"
)

// followAcrossAnElection has n1 judge a request that came through n3, and die. A second request follows the first, and n2 judges that.
func (s *stage) followAcrossAnElection() (first, second *call) {
	first = s.call(s.node(3), s.newRequest(1))
	s.settle()
	s.kill(1)
	s.runFor(ms)
	second = s.call(s.node(3), s.newRequest(1)) // it cannot leave yet
	second.After = []protocol.RequestIDs{{protocol.IDOf(&first.requests[0].Signature, nil)}}
	unsigned := s.tamper(withoutSignatures) // so n3 cannot yet tell what has become of the first
	s.elect(2)
	s.runFor(20 * ms)
	unsigned.lifted = true
	s.until("both are answered", func() bool { return first.told != nil && second.told != nil })
	return first, second
}

func TestANewLeaderGoesOnWithAChainOfRequests(t *testing.T) {
	for name, uncommitted := range map[string]bool{"committed": false, "adopted": true} {
		t.Run(name, func(t *testing.T) {
			story(t, 3, func(s *stage) {
				s.tamper(withoutSignatures, sentTo(1), func(letter) bool { return uncommitted })
				_, second := s.followAcrossAnElection()
				s.expectTold(second, toldSaved)
			})
		})
	}
}

func TestANewLeaderCutsAChainShortWhoseHeadItLacks(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(sentBy(1), carries(entry.KindWrite))
		s.forgedVerdicts = true // which lets a sound write be cut short
		_, second := s.followAcrossAnElection()
		e := second.Verdict.Exceptions
		s.expect(len(e) == 1 && e[0].Why == intake.Unreached, "the second request got %+v", second.Verdict)
	})
}
