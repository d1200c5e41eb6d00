package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/consensus"
	"tidewater.example/tidewater/internal/ledger"
	"tidewater.example/tidewater/internal/state"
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
	root := a.NextRoot(1, "n1", today)
	root.Signature = a.people.Node("n1").Key.Sign(root.Message(a.people.Genesis.ID(), a.Size()))
	must(a.AppendOwn(root.Entry()))
	return a.people.Certify(entry.Checkpoint{Size: a.Size(), Root: a.Root(), Set: a.Roster().Current.Number}, signers...)
}

// replaceN2 has the members vote n4 in and n2 out, and hands over to that set.
func (a author) replaceN2() {
	a.people.NewNode("n4", "bank4")
	for _, step := range a.people.Pass(a.Roster(), a.people.ChangeNodes([]string{"n4"}, []string{"n2"})) {
		a.AppendRequest(a.state.PrepareRequest(a.people.Request(step.Member, today+1000, step.Write)), today)
	}
	a.seal()
	next, position := entry.NodeSet{Number: 1, Voters: a.Roster().Target.Voters}, a.Size()
	must(a.AppendOwn(entry.Transition(next)))
	joint := a.seal().Checkpoint
	joint.Joint = true
	link := entry.Link{Position: position, Set: next, Path: must(a.Prove(position, joint.Size)), Certificate: a.people.Certify(joint, "n1", "n3")}
	must(a.AppendOwn(entry.Handover(link)))
	a.seal()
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

// A write with no signature shows which ones a follower checks. Each log is the genesis, a good write, a
// root entry, that write at position 3, and a root entry.
func TestOnlyACertificateForTheseVeryEntriesWaivesTheirSignatures(t *testing.T) {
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
	misdirected := &entry.Certificate{Checkpoint: whole.Checkpoint, Signers: another.Signers}
	for name, test := range map[string]struct {
		certificate  *entry.Certificate
		size, commit uint64
	}{
		"a majority's":          {whole, 5, 5},
		"none":                  {nil, 3, 1},
		"one that ends before":  {early, 3, 3},
		"one that ends beyond":  {a.people.Certify(beyond, "n1", "n2"), 3, 1},
		"another log's":         {another, 3, 1},
		"another log's signers": {misdirected, 3, 1},
		"a minority's":          {a.people.Certify(whole.Checkpoint, "n1"), 3, 1},
		"another set's":         {a.people.Certify(laterSet, "n1", "n2"), 3, 1},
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

// A message can be prepared while the one before it, which ends a node set, has yet to be applied.
func TestAFormerSetsCertificateWaivesNothing(t *testing.T) {
	a := newAuthor(t, ledger.Tiny())
	follower := newReplica(t, a.people, "n3", ledger.Tiny())
	a.replaceN2()
	change, changed := a.message(1, nil), a.Size()
	a.write("forged", false)
	former := a.seal().Checkpoint
	former.Set = 0
	forged := a.message(changed, a.people.Certify(former, "n1", "n2"))
	follower.Prepare(forged)
	follower.Step(Now{Wall: today}, "n1", change)
	follower.Step(Now{Wall: today}, "n1", forged)
	if size := follower.Status().Size; size != changed {
		t.Fatalf("the follower holds %d entries, want %d", size, changed)
	}
}

func TestACertificateWaivesNoOtherRule(t *testing.T) {
	a := newAuthor(t, ledger.Tiny())
	a.write("once", true)
	repeat := must(a.ledger.Entry(1))
	a.ledger.Append([][]byte{repeat}, []merkle.Hash{merkle.LeafHash(repeat)})
	certificate := a.people.Certify(entry.Checkpoint{Size: 3, Root: a.Root(), Set: a.Roster().Current.Number}, "n1", "n2")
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
