package sim

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// stage is a world in which nothing goes wrong but what a script says. Scripts name nodes by number.
// The checker watches as it does in any run, so a script need only expect what is particular to it.
type stage struct {
	*world
	filters []*filter
	// free lets nodes campaign by themselves. Until it is set, only elect and stand start an election.
	free bool
}

// filter takes the messages that match off the wire, and keeps them.
type filter struct {
	match  func(letter) bool
	caught []letter
	lifted bool
}

// story runs a script on n1 and up, with n1 leading and every founder in step. There are ten machines.
func story(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	storyFromGenesis(t, founders, ledByN1(script), changes...)
}

func ledByN1(script func(s *stage)) func(s *stage) {
	return func(s *stage) {
		s.elect(1)
		s.settle()
		script(s)
	}
}

// storyFromGenesis runs a script on founders that have held no election yet.
func storyFromGenesis(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	t.Parallel()
	perform(t, founders, script, changes...)
}

func perform(t *testing.T, founders int, script func(s *stage), changes ...func(*weather)) {
	t.Helper()
	var out io.Writer
	if *trace {
		out = os.Stdout
	}
	s := newStage(founders, rand.New(rand.NewPCG(1, 1)), out, changes...)
	if violation := catch(func() {
		s.found()
		script(s)
	}); violation != nil {
		t.Fatalf("at %v: %v (add -story for the story)", s.now, violation)
	}
}

func newStage(founders int, random *rand.Rand, trace io.Writer, changes ...func(*weather)) *stage {
	calm := weather{plan: []set{1<<founders - 1}, machines: 10, delay: ms / 5, syncDelay: ms / 2, inOrder: true}
	for _, change := range changes {
		change(&calm)
	}
	s := &stage{world: newWorld(calm, random, trace)}
	s.calm, s.intercept = true, s.sift
	return s
}

// oneUnitPerMessage lets a script part entries from their root entry.
func oneUnitPerMessage(w *weather) { w.limits.MessageBytes = 1 }

func (s *stage) sift(l letter) bool {
	for _, f := range s.filters {
		if !f.lifted && f.match(l) {
			f.caught = append(f.caught, l)
			return false
		}
	}
	return s.free || l.Kind != consensus.KindAskPreVote || l.Invited
}

// block takes the messages that pass every test off the wire.
func (s *stage) block(tests ...func(letter) bool) *filter {
	f := &filter{match: func(l letter) bool {
		return !slices.ContainsFunc(tests, func(test func(letter) bool) bool { return !test(l) })
	}}
	s.filters = append(s.filters, f)
	return f
}

// tamper sees, and may change, the messages that pass every test. They go on their way.
func (s *stage) tamper(change func(letter), tests ...func(letter) bool) *filter {
	return s.block(append(tests, func(l letter) bool { change(l); return false })...)
}

// record keeps the messages that pass every test, and lets them go on their way.
func (s *stage) record(tests ...func(letter) bool) *filter {
	var f *filter
	f = s.tamper(func(l letter) { f.caught = append(f.caught, l) }, tests...)
	return f
}

// release ends a filter, and delivers what it has caught.
func (s *stage) release(f *filter) {
	f.lifted = true
	for _, l := range f.caught {
		s.deliver(0, l)
	}
}

func sentBy(numbers ...int) func(letter) bool {
	return func(l letter) bool { return nodes(numbers...).has(l.from) }
}

func sentTo(numbers ...int) func(letter) bool {
	return func(l letter) bool { return nodes(numbers...).has(l.to) }
}

func kind(kinds ...consensus.Kind) func(letter) bool {
	return func(l letter) bool { return slices.Contains(kinds, l.Kind) }
}

func carries(k entry.Kind) func(letter) bool {
	return func(l letter) bool {
		return slices.ContainsFunc(l.Entries, func(e []byte) bool { return entry.KindOf(e) == k })
	}
}

func hasEntries(l letter) bool { return len(l.Entries) > 0 }

func withoutSignatures(l letter) { l.Signatures = nil }

func withoutCertificate(l letter) { l.Certificate = nil }

func (s *stage) machine(n int) *machine { return s.machines[n-1] }

func (s *stage) node(n int) *process { return s.machine(n).process }

// leader returns the number of the running leader with the highest term, or 0.
func (s *stage) leader() (n int) {
	for _, p := range s.leaders() {
		if n == 0 || p.status.Term > s.node(n).status.Term {
			n = p.id + 1
		}
	}
	return n
}

func (s *stage) expect(holds bool, format string, args ...any) {
	if !holds {
		fail("expected", format, args...)
	}
}

func (s *stage) until(what string, done func() bool) {
	s.expect(s.runUntil(patience, done), "%s", what)
}

// settle leaves time for all that needs no election.
func (s *stage) settle() { s.runFor(150 * ms) }

// stand has a node enter the next term as a candidate, with no pre-vote.
func (s *stage) stand(n int) {
	p := s.node(n)
	for term, end := p.status.Term, s.now+patience; ; s.runFor(10 * ms) {
		s.expect(s.now < end, "n%d stands", n)
		if s.provoke(p); p.status.Term > term && p.status.Role == consensus.Candidate {
			return
		}
	}
}

// wins has a node stand, more than once if its term is behind, and tells whether it came to lead.
func (s *stage) wins(n int) bool {
	for range 3 {
		if s.stand(n); s.runUntil(400*ms, func() bool { return s.node(n).status.Leads }) {
			return true
		}
	}
	return false
}

func (s *stage) elect(n int) { s.expect(s.wins(n), "n%d wins an election", n) }

func (s *stage) isolate(numbers ...int) { s.split(nodes(numbers...)) }

// kill ends processes. Nothing unsynced survives, and their peers notice.
func (s *stage) kill(numbers ...int) {
	for _, n := range numbers {
		if p := s.node(n); p != nil {
			p.unwritten = nil
			s.crash(p.machine, true)
		}
	}
}

func (s *stage) restart(numbers ...int) {
	s.kill(numbers...)
	for _, n := range numbers {
		s.start(s.machine(n))
	}
}

// restore restarts a node on another disk.
func (s *stage) restore(n int, disk image) {
	s.kill(n)
	s.machine(n).disk = disk
	s.restart(n)
}

// write hands a new request to a leader.
func (s *stage) write(n int) *entry.Request {
	request := s.newRequest(1)
	_, err := s.propose(s.node(n), request)
	s.expect(err == nil, "n%d takes a write: %v", n, err)
	return request
}

// save writes, and waits for the receipt.
func (s *stage) save(n int) *entry.Request {
	request := s.write(n)
	s.until("a write is saved", func() bool { return s.committedAt(n, request) })
	return request
}

// copiesIn counts a request's first write in a log.
func copiesIn(log *record, request *entry.Request) (count int) {
	write, err := entry.ParseWrite(request.Bodies[0])
	must(err)
	for name := request.Member + " " + write.Ref; log != nil; log = log.parent {
		if log.write == name {
			count++
		}
	}
	return count
}

func (s *stage) holds(n int, request *entry.Request) bool {
	return copiesIn(s.node(n).tip, request) > 0
}

func (s *stage) committedAt(n int, request *entry.Request) bool {
	p := s.node(n)
	return copiesIn(p.tip.prefix(p.status.Commit), request) > 0
}

// decide has the members vote for a target set.
func (s *stage) decide(leader int, target ...int) {
	s.expect(s.vote(s.node(leader), nodes(target...)), "the vote for %v passes", target)
}

func (s *stage) awaitSet(target ...int) {
	s.until("the handover commits", func() bool { return s.held.current == nodes(target...) })
}

// answers begins a linearizable read, and tells whether it is answered within a second.
func (s *stage) answers(n int) bool {
	p := s.node(n)
	s.read(p)
	return s.runUntil(time.Second, func() bool { return len(p.reads) == 0 })
}

// recover ends every fault but leaves dead nodes dead. Then a write must commit, all live voters must
// come to hold one log, and that must hold each of the given requests exactly once.
func (s *stage) recover(saved ...*entry.Request) {
	s.filters, s.free = nil, true
	s.heal()
	last := s.newRequest(1)
	inStep := func() bool {
		behind := s.where(func(m *machine) bool {
			p := m.process
			return p != nil && (p.tip != s.held || p.status.Commit != s.held.size || !p.status.Confirmed)
		})
		return behind&s.held.voters() == 0 && s.held.next == 0 && copiesIn(s.held, last) > 0
	}
	for end := s.now + patience; !s.runUntil(50*ms, inStep); {
		s.expect(s.now < end, "the nodes recover")
		if n := s.leader(); n != 0 {
			s.offer(s.node(n), last) // and again, until it is saved
		}
	}
	for _, request := range saved {
		s.expect(copiesIn(s.held, request) == 1, "a saved write has %d entries", copiesIn(s.held, request))
	}
}

// load offers the leader a write at a steady rate. The result returns the longest time, so far, for
// which no new write has been committed.
func (s *stage) load(gap time.Duration) (longestWait func() time.Duration) {
	var longest time.Duration
	written, writtenAt := s.held.writtenAt, s.now
	var tick func()
	tick = func() {
		if s.held.writtenAt != written {
			written, writtenAt = s.held.writtenAt, s.now
		}
		longest = max(longest, s.now-writtenAt)
		for _, p := range s.leaders() {
			s.offer(p, s.newRequest(1))
		}
		s.after(gap, tick)
	}
	tick()
	return func() time.Duration { return longest }
}

// forge delivers a message that the script has made up.
func (s *stage) forge(from, to int, m replica.Message) { s.deliver(0, letter{from - 1, to - 1, &m}) }

// certificate has the given nodes sign a checkpoint, whatever they hold.
func (s *stage) certificate(checkpoint entry.Checkpoint, signers set) *entry.Certificate {
	certificate := &entry.Certificate{Checkpoint: checkpoint}
	for _, name := range signers.names() {
		signature := s.consortium.Node(name).Key.Sign(checkpoint.Text(s.consortium.Genesis.ID()))
		certificate.Signers = append(certificate.Signers, entry.Signer{Node: name, Signature: signature})
	}
	return certificate
}
