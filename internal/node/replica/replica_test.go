package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

const today entry.Time = 1_800_000_000_000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newReplica(t *testing.T, people *governancetest.Consortium, name string, options ledger.Options) *Replica {
	l := must(ledger.Open(vfs.NewMem(), "ledger", options))
	t.Cleanup(func() { _ = l.Close() })
	return must(Open(Config{
		Name: name, Key: people.Node(name).Key, Genesis: people.Genesis, Start: 1,
		Ledger: l, State: state.NewInMemory(people.Genesis, state.NewMemoryStore()),
	}, Now{Wall: today}))
}

// author writes a log as n1, the leader of term 1 among three voters. It checks no signature.
type author struct {
	*log
	people *governancetest.Consortium
}

func newAuthor(t *testing.T, options ledger.Options) author {
	people := governancetest.New(1, 12, 3)
	return author{newReplica(t, people, "n1", options).log, people}
}

// write appends a write, under its member's signature or under none.
func (a author) write(reference string, signed bool) {
	request := a.people.Request("bank1", today+1000, trade.AppendRecord("key", reference, make([]byte, 64), true))
	size := a.Size()
	unit, _ := a.state.Build(a.state.PrepareRequest(request), today)
	e := unit.Entries[0]
	if !signed {
		e = bytes.Replace(e, request.Signature[:], make([]byte, len(sig.Signature{})), 1)
	}
	a.state.Rollback(size)
	must(a.AppendOwn(e))
}

// seal appends a root entry, and returns a certificate for it by the named nodes.
func (a author) seal(signers ...string) *entry.Certificate {
	before, root, err := a.state.StageRoot(1, "n1", today, a, a.people.NodeKey)
	root.Signature = a.people.Node("n1").Key.Sign(must(root, err).Message(a.people.Genesis.ID(), a.Size()+uint64(len(before))))
	must(a.AppendOwn(append(before, root.Entry())...))
	return a.people.Certify(entry.Checkpoint{Size: a.Size(), Root: a.Root(), Set: a.Roster().Current.Number}, signers...)
}

// voteN2Out has the members vote n4 in and n2 out.
func (a author) voteN2Out() {
	a.people.NewNode("n4", "bank4")
	for _, step := range a.people.Pass(a.Roster(), a.people.ChangeNodes([]string{"n4"}, []string{"n2"})) {
		built, _ := a.state.Build(a.state.PrepareRequest(a.people.Request(step.Member, today+1000, step.Write)), today)
		a.ledger.Append(built.Entries, built.Leaves)
	}
	a.seal()
}

func (a author) transition() {
	must(a.AppendOwn(entry.Transition(entry.NodeSet{Number: 1, Voters: a.Roster().Target.Voters})))
}

func (a author) handOver() {
	joint, roster := a.seal().Checkpoint, a.Roster()
	joint.Joint = true
	must(a.AppendOwn(entry.Handover(entry.Link{
		Position: roster.ChangedAt, Set: *roster.Next,
		Path: must(merkle.ProveInclusion(a, roster.ChangedAt, joint.Size)), Certificate: a.people.Certify(joint, "n1", "n3"),
	})))
}

// message holds the log from a position on.
func (a author) message(from uint64, certificate *entry.Certificate) *Message {
	return &Message{
		Kind: consensus.KindAppend, Term: 1, Size: from, Tree: must(a.RootAt(from)),
		Entries: must(a.ledger.Read(from, a.Size(), 1<<20)), Certificate: certificate,
	}
}

func (a author) send(to *Replica, from uint64, certificate *entry.Certificate) {
	to.Step(Now{Wall: today}, "n1", a.message(from, certificate))
}

// Each log is the genesis, a good write, an election entry and its root entry, a write with no signature at position 4, and a root entry.
func TestNoCertificateMakesAFollowerTakeAnUnsignedWrite(t *testing.T) {
	build := func(t *testing.T, reference string) (a author, early, whole *entry.Certificate) {
		a = newAuthor(t, ledger.Tiny())
		a.write("first", true)
		early = a.seal("n1", "n2")
		a.write(reference, false)
		return a, early, a.seal("n1", "n2")
	}
	a, early, whole := build(t, "second")
	_, _, another := build(t, "other")
	beyond, laterSet := whole.Checkpoint, whole.Checkpoint
	beyond.Size++
	laterSet.Set++
	unsealed := entry.Checkpoint{Size: 5, Root: must(a.RootAt(5))}
	misdirected := &entry.Certificate{Checkpoint: whole.Checkpoint, Signers: another.Signers}
	for name, test := range map[string]struct {
		certificate  *entry.Certificate
		size, commit uint64
	}{
		"a majority's":          {whole, 4, 1},
		"none":                  {nil, 4, 1},
		"one that ends before":  {early, 4, 4},
		"one that ends beyond":  {a.people.Certify(beyond, "n1", "n2"), 4, 1},
		"one at no root entry":  {a.people.Certify(unsealed, "n1", "n2"), 4, 1},
		"another log's":         {another, 4, 1},
		"another log's signers": {misdirected, 4, 1},
		"a minority's":          {a.people.Certify(whole.Checkpoint, "n1"), 4, 1},
		"another set's":         {a.people.Certify(laterSet, "n1", "n2"), 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			follower := newReplica(t, a.people, "n3", ledger.Tiny())
			for range 2 { // the second time, it holds the first entries already
				a.send(follower, 1, test.certificate)
				if got := follower.Status(); got.Size != test.size || got.Commit != test.commit {
					t.Fatalf("the follower holds %d entries and has committed %d, want %d and %d", got.Size, got.Commit, test.size, test.commit)
				}
			}
		})
	}
}

// Each log is a change of nodes that has got so far, then a write with no signature, and a root entry. It
// comes in two messages, and the second may be prepared while the first has yet to be applied.
func TestNoSetOfAChangeOfNodesWaivesSignatures(t *testing.T) {
	steps := []func(author){author.voteN2Out, author.transition, author.handOver}
	sets := []struct {
		number  uint64
		joint   bool
		signers []string
	}{{0, false, []string{"n1", "n2"}}, {0, true, []string{"n1", "n2", "n4"}}, {1, false, []string{"n1", "n4"}}}
	for last := range steps {
		a := newAuthor(t, ledger.Tiny())
		ends := []uint64{}
		for _, step := range steps[:last+1] {
			step(a)
			ends = append(ends, a.Size())
		}
		a.write("forged", false)
		checkpoint := a.seal().Checkpoint
		for signedAs, set := range sets {
			checkpoint.Set, checkpoint.Joint = set.number, set.joint
			for cut, end := range ends {
				for _, early := range []bool{false, true} {
					follower := newReplica(t, a.people, "n3", ledger.Tiny())
					first, second := a.message(1, nil), a.message(end, a.people.Certify(checkpoint, set.signers...))
					if first.Entries = first.Entries[:end-1]; early {
						follower.Prepare(second)
					}
					follower.Step(Now{Wall: today}, "n1", first)
					follower.Step(Now{Wall: today}, "n1", second)
					if size := follower.Status().Size; size != ends[last] {
						t.Errorf("after step %d, cut after step %d, signed as after step %d, prepared early %v: it holds %d entries, want %d", last, cut, signedAs, early, size, ends[last])
					}
				}
			}
		}
	}
}

// The follower's tip is past a transition entry, which the leader's log replaces.
func TestSetsOfATailThatIsDroppedWaiveNothing(t *testing.T) {
	former, a := newAuthor(t, ledger.Tiny()), newAuthor(t, ledger.Tiny())
	former.voteN2Out()
	former.transition()
	a.people.NewNode("n4", "bank4")
	a.write("forged", false)
	joint := a.seal().Checkpoint
	joint.Joint = true
	follower := newReplica(t, a.people, "n3", ledger.Tiny())
	former.send(follower, 1, nil)
	m := a.message(1, a.people.Certify(joint, "n1", "n2", "n4"))
	m.Term++
	if follower.Step(Now{Wall: today}, "n1", m); follower.log.Root() != former.Root() || follower.Status().Commit != 1 {
		t.Fatalf("the follower holds %d entries and has committed %d, want its old tail and only the genesis", follower.Status().Size, follower.Status().Commit)
	}
}

func TestACertificateWaivesNoOtherRule(t *testing.T) {
	a := newAuthor(t, ledger.Tiny())
	a.write("once", true)
	repeat := must(a.ledger.Entry(1))
	root := a.state.NextRoot(1, "n1", today, a).Entry()
	a.ledger.Append([][]byte{repeat, root}, []merkle.Hash{merkle.LeafHash(repeat), merkle.LeafHash(root)})
	certificate := a.people.Certify(entry.Checkpoint{Size: 4, Root: a.Root(), Set: a.Roster().Current.Number}, "n1", "n2")
	follower := newReplica(t, a.people, "n3", ledger.Tiny())
	if a.send(follower, 1, certificate); follower.Status().Size != 2 {
		t.Fatalf("the follower holds %d entries, want the 2 before a reference is used again", follower.Status().Size)
	}
}

func TestEveryFullMessageOfHistoryEndsWithItsCertificate(t *testing.T) {
	const messageBytes = 512 << 10
	a := newAuthor(t, ledger.Options{Inline: true})
	for i := range 8000 {
		if a.write(fmt.Sprint(i), true); i%100 == 99 {
			a.Commit(a.seal("n1", "n2"))
		}
	}
	messages := 0
	for from := uint64(1); from < a.Size(); messages++ {
		loaded := Load(a.ledger, Fetch{From: from, End: a.Size(), MaxBytes: messageBytes})
		from += uint64(len(loaded.Entries))
		if c := loaded.Waypoint; c == nil || c.Size != from || c.Root != loaded.After {
			t.Fatalf("the message that ends at %d carries the certificate %+v: %v", from, c, loaded.Err)
		}
	}
	if messages < 3 || messages > 6 {
		t.Errorf("the history took %d messages, want a few that are at least half full", messages)
	}
}

func TestAFollowerThatCatchesUpWaitsForItsStore(t *testing.T) {
	a := newAuthor(t, ledger.Options{Inline: true})
	follower, now := newReplica(t, a.people, "n2", ledger.Options{Inline: true}), Now{Wall: today}
	follower.log.maxBacklog = 1
	var ends []uint64
	for i := range 4 {
		from := a.Size()
		a.write(fmt.Sprint(i), true)
		a.send(follower, from, a.seal("n1", "n3"))
		ends = append(ends, a.Size())
	}
	for _, end := range ends {
		effects := follower.Ready(now)
		if size := follower.log.Size(); size != end || effects.Sync == nil {
			t.Fatalf("the follower has %d entries, not %d; its sync is %v", size, end, effects.Sync)
		}
		must(0, follower.log.ledger.Write(effects.Sync))
		follower.Synced(now, effects.Sync.Sequence)
	}
}

// History that came from an export has no waypoints.
func TestAFollowerThatNoCertificateReachesAsksForASnapshot(t *testing.T) {
	a, now := newAuthor(t, ledger.Tiny()), Now{Wall: today}
	follower := newReplica(t, a.people, "n2", ledger.Tiny())
	a.send(follower, 0, nil)
	from := a.Size()
	a.write("first", true)
	a.seal()
	a.send(follower, from, nil)
	follower.Step(now, "n1", &Message{Kind: consensus.KindAppend, Term: 1, Commit: a.Size() + 100})
	if follower.Ready(now).NeedSnapshot {
		t.Fatal("it asks for a snapshot while it has room")
	}
	follower.log.maxBacklog = 1
	if need, health := follower.Ready(now).NeedSnapshot, follower.Health(0); !need || health.Congested {
		t.Fatalf("it needs a snapshot: %v; it blames its store: %v", need, health.Congested)
	}
}

// A dishonest leader can leave its heir more changes than fit the backlog. The store cannot take them before they commit.
func TestAnOverfullFollowerLetsAnInheritedTailCome(t *testing.T) {
	a, now := newAuthor(t, ledger.Options{Inline: true}), Now{Wall: today}
	follower := newReplica(t, a.people, "n2", ledger.Options{Inline: true})
	follower.log.maxBacklog = 1
	a.write("first", true)
	a.seal()
	a.send(follower, 1, nil)
	storedIn := func(term uint64) (stored uint64) {
		follower.Step(now, "n1", &Message{Kind: consensus.KindAppend, Term: term, Size: a.Size(), Tree: follower.log.Root()})
		for {
			effects := follower.Ready(now)
			for _, e := range effects.Send {
				stored = max(stored, e.Message.Stored)
			}
			if effects.Sync == nil {
				return stored
			}
			must(0, follower.log.ledger.Write(effects.Sync))
			follower.Synced(now, effects.Sync.Sequence)
		}
	}
	if storedIn(1) == a.Size() {
		t.Error("it does not slow a leader that could commit")
	}
	if stored := storedIn(2); stored != a.Size() {
		t.Errorf("it tells the next leader of %d entries, not %d", stored, a.Size())
	}
}

// Each of these bills could have a row of 15 KB.
func TestNoMessageOfHistoryRewritesVeryManyBills(t *testing.T) {
	a := newAuthor(t, ledger.Options{Inline: true})
	save := func(member string, writes ...entry.Write) {
		built, _ := a.state.Build(a.state.PrepareRequest(a.people.Request(member, today+1000, writes...)), today)
		a.ledger.Append(built.Entries, built.Leaves)
		a.Commit(a.seal("n1", "n2"))
	}
	bank, bills := trade.Party{Member: "bank1"}, make([]trade.BillVersion, trade.MaxBills)
	for i := range bills {
		bills[i].ID = fmt.Sprint("shipper1/", i)
		save("shipper1", trade.IssueBill(bills[i].ID, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: bank}))
	}
	save("bank1", trade.IssueCredit("bank1/C", trade.CreditParties{Beneficiary: bank}, trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: today, Cap: trade.Whole}))
	from := a.Size()
	for i := range 300 {
		for j := range bills {
			bills[j].Version++
		}
		op := [...]entry.Op{trade.OpPresent, trade.OpWithdraw}[i%2]
		save("bank1", trade.Event{Op: op, Document: "bank1/C", Ref: fmt.Sprint(i), Drawing: fmt.Sprint(i / 2), Share: 1, Bills: bills}.Write())
	}
	loaded := Load(a.ledger, Fetch{From: from, End: a.Size(), MaxBytes: 512 << 10})
	recent, _ := a.Recent(from, a.Size(), 512<<10)
	if most := 2 * 120; loaded.Waypoint == nil || len(loaded.Entries) > most || len(recent) > most { // half are root entries
		t.Fatalf("a message has %d entries from the files (%v), and %d from memory", len(loaded.Entries), loaded.Err, len(recent))
	}
}

func TestNoMessageOfHistoryHasVeryManyEntries(t *testing.T) {
	a := newAuthor(t, ledger.Options{Inline: true})
	for i := range 8 {
		var writes []entry.Write
		for j := range entry.MaxWrites {
			writes = append(writes, trade.PutRecord(fmt.Sprint(j), uint64(i), nil, false))
		}
		built, _ := a.state.Build(a.state.PrepareRequest(a.people.Request("bank1", today+1000, writes...)), today)
		a.ledger.Append(built.Entries, built.Leaves)
		a.Commit(a.seal("n1", "n2"))
	}
	loaded := Load(a.ledger, Fetch{From: 1, End: a.Size(), MaxBytes: 512 << 10})
	recent, _ := a.Recent(1, a.Size(), 512<<10)
	if slices.ContainsFunc(loaded.Entries[len(loaded.Entries):cap(loaded.Entries)], func(e []byte) bool { return e != nil }) {
		t.Error("a message keeps entries in memory that it does not carry")
	}
	if most := manyEntries + 2*(entry.MaxWrites+1); loaded.Err != nil || len(loaded.Entries) > most || len(recent) > most {
		t.Fatalf("a message has %d entries from the files (%v), and %d from memory", len(loaded.Entries), loaded.Err, len(recent))
	}
}
