package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// story writes a ledger and its record by hand, as a correct network would unless a test steps in.
type story struct {
	*governancetest.Consortium
	record.Record
	entries [][]byte
	tree    record.Tree
	now     record.Instant
	term    uint64
	leader  string
	sets    []entry.NodeSet // two during a transition
	begunAt uint64
	count   int
}

func newStory() *story {
	s := &story{Consortium: governancetest.New(1, 12, 7), tree: record.NewTree(), now: record.Instant(1e18), term: 1, leader: "n1"}
	s.sets = []entry.NodeSet{s.Genesis.FirstSet()}
	s.append(s.Genesis.Entry())
	s.commit()
	return s
}

func (s *story) tick() record.Instant {
	s.now = s.now.Add(time.Millisecond)
	return s.now
}

func (s *story) time() entry.Time { return entry.Time(s.now / 1e6) }

func (s *story) append(data []byte) uint64 {
	s.entries = append(s.entries, data)
	s.tree.Append(data)
	return s.tree.Size() - 1
}

// commit appends a root entry, and has the first majority of each set sign it.
func (s *story) commit() *entry.Certificate {
	root := entry.Root{Term: s.term, Leader: s.leader, Time: s.time(), Tree: s.tree.Root()}
	root.Signature = s.Node(s.leader).Key.Sign(root.Message(s.Genesis.ID(), s.tree.Size()))
	s.append(root.Entry())
	var signers []string
	for _, set := range s.sets {
		signers = append(signers, names(set)[:set.Majority()]...)
	}
	slices.Sort(signers)
	checkpoint := entry.Checkpoint{Size: s.tree.Size(), Root: s.tree.Root(), Set: s.sets[0].Number, Joint: len(s.sets) == 2}
	s.Certificates = append(s.Certificates, record.Certificate{Seen: s.tick(), Certificate: *s.Certify(checkpoint, slices.Compact(signers)...)})
	return &s.Certificates[len(s.Certificates)-1].Certificate
}

// save appends and commits a write that takes the given time, and returns its record for doctoring.
func (s *story) save(member string, write entry.Write, wait time.Duration) *record.Write {
	w := record.Write{ID: record.Identify(member, write.Body()), Key: record.FingerprintOf(write.Document), Call: s.tick(), Result: record.Saved}
	s.now = s.now.Add(wait)
	data := write.Append((&entry.Header{Time: s.time(), Member: member}).Append(nil))
	w.Position, w.Leaf = s.append(data), record.FingerprintOf(string(data))
	s.commit()
	w.Return = s.tick()
	s.Writes = append(s.Writes, w)
	return &s.Writes[len(s.Writes)-1]
}

// put sets the one register to a new value.
func (s *story) put(wait time.Duration) *record.Write {
	s.count++
	value := fmt.Sprint(s.count)
	w := s.save("bank1", trade.AppendRecord("register", value, []byte(value), true), wait)
	w.Value, w.Register = record.FingerprintOf(value), true
	return w
}

// get reads the register as it was just after a put.
func (s *story) get(after record.Write, session int, linearizable bool) *record.Read {
	s.Reads = append(s.Reads, record.Read{
		Session: session, Key: after.Key, Value: after.Value, Size: after.Position + 2, Linearizable: linearizable, Call: s.tick(), Return: s.tick(),
	})
	return &s.Reads[len(s.Reads)-1]
}

// vote proposes an action, and has that many members vote for it.
func (s *story) vote(action governance.Action, yes int) merkle.Hash {
	step, hash := s.Propose("bank1", action)
	s.save(step.Member, step.Write, 0)
	for _, member := range s.Members[:yes] {
		s.save(member.Name, governance.Vote(hash, true), 0)
	}
	return hash
}

// retireThree is the action that leaves n1 to n4, which shrink then carries out.
var retireThree = governance.Action{Nodes: governance.NodeChange{Retire: []string{"n5", "n6", "n7"}}}

func (s *story) shrink() {
	next := entry.NodeSet{Number: 1, Voters: s.sets[0].Voters[:4]}
	s.begunAt, s.sets = s.append(entry.Transition(next)), append(s.sets, next)
}

func (s *story) handOver() {
	s.append(entry.Handover(entry.Link{Position: s.begunAt, Set: s.sets[1], Certificate: s.commit()}))
	s.sets = s.sets[1:]
	s.commit()
}

// fail records a fault that begins now.
func (s *story) fail(length time.Duration, down []string, cut ...[2]string) {
	s.Faults = append(s.Faults, record.Fault{Kind: "test", From: s.now, To: s.now.Add(length), Down: down, Cut: cut})
}

// strand cuts the clients off from some nodes, from now on.
func (s *story) strand(length time.Duration, nodes ...string) {
	s.Faults = append(s.Faults, record.Fault{Kind: "test", From: s.now, To: s.now.Add(length), Nodes: nodes})
}

// pileUp records an outage that begins now, and whose backlog may take its time.
func (s *story) pileUp(length time.Duration, down []string) {
	s.Faults = append(s.Faults, record.Fault{Kind: "test", From: s.now, To: s.now.Add(10 * length), Backlog: true})
	s.fail(length, down)
}

// throttle records that some nodes are, from now on, behind a pipe that is too narrow for the load.
func (s *story) throttle(length time.Duration, behind []string) {
	s.Faults = append(s.Faults, record.Fault{Kind: "test", From: s.now, To: s.now.Add(length), Down: behind, Backlog: true, Trickle: true})
}

// loseRace records that one side of a race was refused, and returns the other side.
func (s *story) loseRace() entry.Write {
	rival := trade.Transfer("shipper1/A", 1, trade.Party{Member: "bank2"})
	s.Writes = append(s.Writes, record.Write{ID: 1, Contested: true, Race: record.Claim("bank1", rival), Result: record.Refused, Call: s.tick(), Return: s.tick()})
	return rival
}

func (s *story) judge(t *testing.T) *Report {
	t.Helper()
	report, err := Run(&s.Record, func(yield func([]byte, error) bool) {
		for _, data := range s.entries {
			if !yield(data, nil) {
				return
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return report
}
