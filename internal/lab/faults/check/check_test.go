package check

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// doctoring is one way to write a story, and exactly the promises that it breaks.
type doctoring struct {
	name   string
	tell   func(s *story)
	breaks []Promise
}

func try(t *testing.T, doctorings []doctoring) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			s := newStory()
			d.tell(s)
			if report := s.judge(t); !slices.Equal(report.Broken(), d.breaks) {
				t.Errorf("want %v broken, got\n%v", d.breaks, report)
			}
		})
	}
}

func breaks(promises ...Promise) []Promise { return slices.Sorted(slices.Values(promises)) }

func TestWrites(t *testing.T) {
	try(t, []doctoring{
		{"a duplicate gets the first position", func(s *story) {
			again := *s.put(0)
			s.put(0)
			again.Call, again.Return = s.tick(), s.tick()
			s.Writes = append(s.Writes, again)
		}, nil},
		{"a saved write is lost", func(s *story) {
			s.Writes = append(s.Writes, record.Write{ID: 1, Result: record.Saved, Position: 2, Call: s.tick(), Return: s.tick()})
		}, breaks(SavedSurvives)},
		{"a saved write has moved", func(s *story) { s.put(0).Position++ }, breaks(SavedSurvives)},
		{"a saved entry has changed", func(s *story) { s.put(0).Leaf++ }, breaks(SavedSurvives)},
		{"a refused write appears", func(s *story) { s.put(0).Result = record.Refused }, breaks(RefusedAbsent)},
		{"a write was saved before its not now", func(s *story) {
			w := s.put(0)
			w.Result, w.AsOf, w.Contested = record.NotNow, w.Position+1, true
		}, breaks(RefusedAbsent)},
		{"a write is saved after its not now", func(s *story) {
			w := s.put(0)
			w.Result, w.AsOf, w.Contested = record.NotNow, w.Position, true
		}, nil},
		{"a valid write is refused", func(s *story) {
			s.Writes = append(s.Writes, record.Write{ID: 1, Result: record.Refused, Call: s.tick(), Return: s.tick()})
		}, breaks(ValidWritesSaved)},
		{"a valid write is given up", func(s *story) { s.put(0).Result = record.Unknown }, breaks(ValidWritesSaved)},
		{"a duplicate gets a second entry", func(s *story) {
			for range 2 {
				s.save("bank1", trade.AppendRecord("key", "ref", nil, false), 0)
			}
		}, breaks(OneEntry)},
		{"both sides of a race win", func(s *story) {
			s.save("bank1", trade.Transfer("shipper1/A", 1, trade.Party{Member: "bank2"}), 0)
			s.save("bank1", trade.Transfer("shipper1/A", 1, trade.Party{Member: "bank3"}), 0)
		}, breaks(OneEntry)},
		{"neither side of a race wins", func(s *story) { s.loseRace() }, breaks(OneEntry)},
		{"one side of a race wins", func(s *story) { s.save("bank1", s.loseRace(), 0) }, nil},
		{"two gateways each call their copy the first", func(s *story) {
			s.put(0).First = true
			s.Writes = append(s.Writes, s.Writes[0])
		}, breaks(OneEntry)},
		{"a write appears though no copy was in flight", func(s *story) {
			w := s.put(0)
			w.Result, w.AsOf, w.Contested = record.NotNow, never, true
		}, breaks(RefusedAbsent)},
		{"nobody sent a write", func(s *story) { s.put(0); s.Writes = nil }, breaks(OnlySent)},
		{"a write lands behind a receipt", func(s *story) {
			s.put(0).Register = false
			s.put(0)
			s.Writes[0].Call, s.Writes[0].Return = s.tick(), s.tick()
		}, breaks(OneOrder)},
		{"ledger time runs backward", func(s *story) { s.put(0); s.now = s.now.Add(-time.Second); s.commit() }, breaks(TimeAdvances)},
		{"ledger time is carried ahead", func(s *story) {
			seen := s.now
			s.now = s.now.Add(6 * time.Minute)
			s.commit()
			s.Certificates[1].Seen = seen
		}, breaks(TimeNotAhead)},
		{"a read is late", func(s *story) { s.Incidents = []record.Incident{{What: "no read", Late: true}} }, breaks(TwoSeconds)},
		{"a node crashes", func(s *story) { s.Incidents = []record.Incident{{What: "n1 ended"}} }, breaks(Recovers)},
	})
}

func TestRoots(t *testing.T) {
	proof := func(s *story) *record.Proof {
		s.Proofs = []record.Proof{{Entry: s.entries[0], Path: []merkle.Hash{merkle.LeafHash(s.entries[1])}, Size: 2, Root: s.tree.Root()}}
		return &s.Proofs[0]
	}
	try(t, []doctoring{
		{"a sound receipt and copy", func(s *story) { s.Copies = []record.Copy{{Node: "n2", Size: 2, Root: proof(s).Root}} }, nil},
		{"a wrong path", func(s *story) { proof(s).Path[0][0]++ }, breaks(ReceiptsVerify)},
		{"a receipt fails offline", func(s *story) { proof(s).Rejected = "no lineage" }, breaks(ReceiptsVerify)},
		{"a majority certifies a fork", func(s *story) {
			certificate := s.commit()
			*certificate = *s.Certify(entry.Checkpoint{Size: certificate.Size, Root: merkle.Hash{1}}, "n1", "n2", "n3", "n4")
		}, breaks(RootsConsistent)},
		{"a certified tail is dropped", func(s *story) { s.commit(); s.entries = s.entries[:2] }, breaks(RootsConsistent)},
		{"a node's ledger differs", func(s *story) { s.Copies = []record.Copy{{Node: "n2", Size: 1, Root: merkle.Hash{1}}} }, breaks(LedgersAgree)},
		{"two leaders share a term", func(s *story) { s.leader = "n2"; s.commit() }, breaks(OneOrder)},
	})
}

func TestReads(t *testing.T) {
	try(t, []doctoring{
		{"a stale read in another session", func(s *story) {
			first, second := *s.put(0), *s.put(0)
			s.get(second, 1, true)
			s.get(first, 2, false)
		}, nil},
		{"a linearizable read is stale", func(s *story) {
			first := *s.put(0)
			s.put(0)
			s.get(first, 1, true)
		}, breaks(FreshReads, Linearizable)},
		{"a value is not that of its position", func(s *story) {
			first := *s.put(0)
			s.get(*s.put(0), 1, false).Value = first.Value
		}, breaks(ExactReads)},
		{"a session goes back behind its read", func(s *story) {
			first := *s.put(0)
			s.get(*s.put(0), 1, false)
			s.get(first, 1, false)
		}, breaks(SessionsAdvance)},
		{"a session goes back behind its receipt", func(s *story) {
			first := *s.put(0)
			s.put(0).Session = 1
			s.get(first, 1, false)
		}, breaks(SessionsAdvance)},
	})
}

func TestChanges(t *testing.T) {
	retire := func(s *story, yes int) { s.vote(retireThree, yes); s.shrink() }
	resign := func(s *story, signers ...string) {
		certificate := s.commit()
		*certificate = *s.Certify(certificate.Checkpoint, signers...)
	}
	stricter := governance.Action{Rules: governance.Rules{governance.KindNodes: {Count: 8, LapseSeconds: 600}}}
	try(t, []doctoring{
		{"seven votes retire three nodes", func(s *story) { retire(s, 7); s.handOver(); s.put(0) }, nil},
		{"six votes do", func(s *story) { retire(s, 6); s.handOver() }, breaks(ChangesVoted)},
		{"seven do where the rules now ask eight", func(s *story) { s.vote(stricter, 7); retire(s, 7) }, breaks(ChangesVoted)},
		{"seven lower the rule that asks eight", func(s *story) {
			s.vote(stricter, 7)
			s.vote(governance.Action{Rules: governance.DefaultRules()}, 7)
			retire(s, 7)
		}, breaks(ChangesVoted)},
		{"a removed member decides", func(s *story) {
			s.vote(governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}}, 7)
			s.save("insurer3", governance.Vote(s.vote(retireThree, 5), true), 0)
			s.shrink()
		}, breaks(ChangesVoted)},
		{"a lapsed proposal passes", func(s *story) {
			hash := s.vote(retireThree, 6)
			s.vote(governance.Action{Rules: governance.DefaultRules()}, 7)
			s.save("insurer3", governance.Vote(hash, true), 0)
			s.shrink()
		}, breaks(ChangesVoted)},
		{"a member appears without a vote", func(s *story) {
			s.Rosters = []record.Roster{{Size: 2, Members: []string{"bank9"}, Voters: names(s.sets[0]), Rules: governance.DefaultRules()}}
		}, breaks(ChangesVoted)},
		{"three of seven sign", func(s *story) { resign(s, "n1", "n2", "n3") }, breaks(OnlyVotersSign)},
		{"one signs twice", func(s *story) { resign(s, "n1", "n2", "n3", "n3") }, breaks(OnlyVotersSign)},
		{"a signature is forged", func(s *story) { s.commit().Signers[0].Signature[0]++ }, breaks(OnlyVotersSign)},
		{"the old set signs alone", func(s *story) { retire(s, 7); resign(s, "n4", "n5", "n6", "n7") }, breaks(OnlyVotersSign)},
		{"the new set signs alone too early", func(s *story) { retire(s, 7); s.sets = s.sets[1:]; s.commit() }, breaks(OnlyVotersSign)},
		{"a retired node signs", func(s *story) { retire(s, 7); s.handOver(); resign(s, "n1", "n2", "n3", "n7") }, breaks(OnlyVotersSign)},
		{"a retired node leads", func(s *story) { retire(s, 7); s.handOver(); s.term, s.leader = 2, "n7"; s.commit() }, breaks(OnlyVotersSign)},
	})
}

func TestOnlyNewWritesFromAnotherRegionCountAsDistant(t *testing.T) {
	s := newStory()
	s.RoundTrip, s.Regions = 80*time.Millisecond, map[string]uint8{"n1": 1}
	s.put(0).Region = 1
	s.put(160 * time.Millisecond).Region = 2
	s.put(80 * time.Millisecond).Region = 2
	again := s.Writes[2]
	again.Call, again.Return = s.tick(), s.tick()
	s.Writes = append(s.Writes, again)
	if report := s.judge(t); report.Distant != 2 || report.Quick != 1 {
		t.Errorf("want 1 of 2 to be quick, got %d of %d", report.Quick, report.Distant)
	}
}

func TestWaits(t *testing.T) {
	const long = 5 * time.Second
	three, four := []string{"n1", "n2", "n3"}, []string{"n1", "n2", "n3", "n4"}
	try(t, []doctoring{
		{"just inside the bound", func(s *story) { s.put(Bound - 3*time.Millisecond) }, nil},
		{"just outside it", func(s *story) { s.put(Bound) }, breaks(TwoSeconds)},
		{"a minority is down", func(s *story) { s.fail(long, three); s.put(long) }, breaks(TwoSeconds)},
		{"a majority is down", func(s *story) { s.fail(long, four); s.put(long + time.Second) }, nil},
		{"a majority is back for too long", func(s *story) { s.fail(long, four); s.put(2 * long) }, breaks(TwoSeconds)},
		{"a cut leaves no connected majority", func(s *story) { s.fail(long, three, [2]string{"n4", "n5"}); s.put(long) }, nil},
		{"cuts leave one", func(s *story) {
			s.fail(long, three[:2], [2]string{"n3", "n4"}, [2]string{"n5", "n4"})
			s.put(long)
		}, breaks(TwoSeconds)},
		{"the clients cannot reach the leader", func(s *story) { s.strand(long, "n1"); s.put(long) }, breaks(TwoSeconds)},
		{"the backlog of a long outage is slow", func(s *story) { s.pileUp(long, four); s.put(2 * long) }, nil},
		{"a new write waits behind it", func(s *story) { s.pileUp(long, four); s.put(long + time.Second); s.put(long) }, breaks(TwoSeconds)},
		{"writes trickle through a narrow pipe", func(s *story) { s.throttle(long, four); s.put(time.Second); s.put(time.Second); s.put(time.Second) }, nil},
		{"none gets through it", func(s *story) { s.throttle(long, four); s.put(long) }, breaks(TwoSeconds)},
		{"a flooder waits", func(s *story) { s.put(long); s.Writes[len(s.Writes)-1].Flood = true }, nil},
		{"they wait on after they can", func(s *story) { s.strand(long, "n1"); s.put(2 * long) }, breaks(TwoSeconds)},
		{"they cannot reach any follower", func(s *story) { s.strand(long, "n2", "n3", "n4", "n5", "n6", "n7"); s.put(long) }, breaks(TwoSeconds)},
		{"they cannot reach a former leader", func(s *story) {
			s.term, s.leader = 2, "n2"
			s.commit()
			s.strand(long, "n1")
			s.put(long)
		}, breaks(TwoSeconds)},
		{"the new set lacks a majority", func(s *story) { s.vote(retireThree, 7); s.shrink(); s.fail(long, three[:2]); s.put(long) }, nil},
		{"only the retired set lacks one", func(s *story) {
			s.vote(retireThree, 7)
			s.shrink()
			s.handOver()
			s.fail(long, []string{"n4", "n5", "n6", "n7"})
			s.put(long)
		}, breaks(TwoSeconds)},
	})
}
