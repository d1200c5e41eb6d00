package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

func transfer(number int, version uint64, to string) entry.Write {
	return trade.Transfer(fmt.Sprintf("shipper1/B%d", number), version, trade.Party{Member: to})
}

func note(number int, ref string) entry.Write {
	return trade.NoteBill(fmt.Sprintf("shipper1/B%d", number), ref, trade.Commitment{2})
}

// expect checks outcomes, given as "saved 3", "earlier 1", "refused RULE" or "not now RULE".
func (c *chain) expect(outcomes []Outcome, want ...string) {
	c.t.Helper()
	var got []string
	for _, o := range outcomes {
		switch {
		case o.Earlier:
			got = append(got, fmt.Sprint("earlier ", o.Position))
		case o.Denial == nil:
			got = append(got, fmt.Sprint("saved ", o.Position))
		case o.Denial.Final:
			got = append(got, "refused "+o.Denial.Rule)
		default:
			got = append(got, "not now "+o.Denial.Rule)
		}
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("the outcomes are %q, want %q", got, want)
	}
}

// reject checks that a follower refuses entries for a reason, and that they leave no trace.
func (c *chain) reject(reason string, entries ...[]byte) {
	c.t.Helper()
	size, digest, now, roster := c.Size(), c.Digest(), c.Time(), c.Roster()
	err := c.follow(entries...)
	if _, invalid := errors.AsType[*EntryError](err); !invalid || !strings.Contains(err.Error(), reason) {
		c.t.Fatalf("got %v, want an invalid entry: %s", err, reason)
	}
	if c.Size() != size || c.Digest() != digest || c.Time() != now || c.Roster() != roster {
		c.t.Fatalf("entries refused with %q left a trace", err)
	}
}

// forge makes the entries that a leader which checks nothing would make of a request.
func (c *chain) forge(r *entry.Request, now entry.Time) [][]byte {
	return slices.Clone(c.makeEntries(c.PrepareRequest(r), make([]Outcome, len(r.Bodies)), now).Entries)
}

func (c *chain) newKey(label string) []governance.NewKey {
	return []governance.NewKey{governancetest.ProveKey(c.people.Genesis.ID(), "shipper1", c.people.NewKey(label))}
}

func (c *chain) pass(action governance.Action) {
	for _, step := range c.people.Pass(c.Roster(), action) {
		c.save(step.Member, step.Write)
	}
}

func TestEachWriteOfARequestHasItsOwnOutcome(t *testing.T) {
	c := newChain(t, nil)
	r := c.people.Request("shipper1", never, issue(1, "bank1"), issue(1, "bank1"), note(1, "a"), note(1, "a"), transfer(2, 1, "bank2"), transfer(1, 1, "bank2"))
	r.Bodies = append(r.Bodies, []byte{1})
	r.Sign(c.people.Genesis.ID(), c.people.Member("shipper1").Writer)
	c.expect(c.build(c.PrepareRequest(r)), "saved 1", "earlier 1", "saved 2", "earlier 2", "not now not-found", "refused not-holder", "refused malformed")
	check(t, newChain(t, nil).follow(c.entries[1:]...))
}

func TestADeniedWriteDoesNotUseItsReference(t *testing.T) {
	c := newChain(t, nil)
	c.expect(c.submit("shipper1", note(2, "a"), note(2, "a")), "not now not-found", "not now not-found")
	c.expect(c.submit("shipper1", issue(1, "bank1"), note(1, "a")), "saved 1", "saved 2")
	c.expect(c.submit("bank1", note(1, "a")), "saved 3")
}

func TestRequestsNeedTheRightKey(t *testing.T) {
	c := newChain(t, nil)
	shipper, id := c.people.Member("shipper1"), c.people.Genesis.ID()
	revoke := governance.ChangeKeys("r", governance.KeyChange{Revoke: []uint32{governance.FirstWriterKey}})
	for _, test := range []struct {
		want, reason string
		write        entry.Write
		edit         func(r *entry.Request)
	}{
		{"refused bad-signature", "not signed", issue(1, "bank1"), func(r *entry.Request) { r.Expiry++ }},
		{"refused bad-signature", "not signed", issue(1, "bank1"), func(r *entry.Request) { r.Sign(entry.ID{1}, shipper.Writer) }},
		{"not now unknown-key", "no key 9", issue(1, "bank1"), func(r *entry.Request) { r.Key = 9 }},
		{"not now unknown-key", "nobody", issue(1, "bank1"), func(r *entry.Request) { r.Member = "nobody" }},
		{"refused wrong-key", "needs a writer key", issue(1, "bank1"), func(r *entry.Request) {
			r.Key = governance.FirstGovernanceKey
			r.Sign(id, shipper.Governance)
		}},
		{"refused wrong-key", "needs the governance key", revoke, func(r *entry.Request) {
			r.Key = governance.FirstWriterKey
			r.Sign(id, shipper.Writer)
		}},
	} {
		r := c.people.Request("shipper1", never, test.write)
		test.edit(r)
		if early := c.PrepareRequest(r).Denial(); (early != nil) != (test.want == "refused bad-signature") {
			t.Fatalf("where %q is due, the denial before ordering is %v", test.want, early)
		}
		c.expect(c.build(c.PrepareRequest(r)), test.want)
		c.reject(test.reason, c.forge(r, c.now)...)
	}
}

func TestDuplicatesOutliveExpiryAndRevocation(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", issue(1, "bank1"), note(1, "a"))
	late := c.people.Request("shipper1", c.now, issue(1, "bank1"), note(1, "a"), issue(2, "bank1"))
	c.expect(c.build(c.PrepareRequest(late)), "earlier 1", "earlier 2", "not now expired")
	c.root(false)
	c.expect(c.build(c.PrepareRequest(late)), "earlier 1", "earlier 2", "refused expired")
	c.reject("expired", c.forge(c.people.Request("shipper1", c.now-1, issue(2, "bank1")), c.now)...)

	early := c.PrepareRequest(c.people.Request("shipper1", never, issue(1, "bank1"), issue(2, "bank1")))
	c.save("shipper1", governance.ChangeKeys("r", governance.KeyChange{Add: c.newKey("next"), Revoke: []uint32{governance.FirstWriterKey}}))
	c.expect(c.build(early), "earlier 1", "refused revoked-key")
	c.reject("revoked", c.forge(c.people.Request("shipper1", never, issue(2, "bank1")), c.now)...)
}

// A key's number may mean another key after a rollback, so a check made ahead must not be taken on trust.
func TestSignatureIsCheckedAgainIfItsKeyChanges(t *testing.T) {
	c := newChain(t, nil)
	add := func(label string) {
		c.save("shipper1", governance.ChangeKeys("r", governance.KeyChange{Add: c.newKey(label)}))
	}
	signedBy := func(label string) *Request {
		r := c.people.Request("shipper1", never, issue(1, "bank1"))
		r.Key++
		r.Sign(c.people.Genesis.ID(), c.people.NewKey(label))
		return c.PrepareRequest(r)
	}
	add("first")
	first, second := signedBy("first"), signedBy("second")
	if second.Denial() != nil {
		t.Fatal("a request is refused for good on the word of an uncommitted key")
	}
	c.Rollback(1)
	c.cut(1)
	add("second")
	c.expect(c.build(first), "refused bad-signature")
	c.expect(c.build(second), "saved 2")
}

func TestFollowerRejectsWhatALeaderMayNotWrite(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", issue(1, "bank1"))
	request := func(writes ...entry.Write) *entry.Request { return c.people.Request("shipper1", never, writes...) }
	var many []entry.Write
	for number := range 3 * followerShare {
		many = append(many, issue(2+number, "bank1"))
	}
	c.reject("do not allow", c.forge(request(append(many, transfer(1, 1, "bank2"))...), c.now)...)
	c.reject("has used this version", c.forge(request(issue(1, "bank1")), c.now)...)
	c.reject("runs backward", c.forge(request(issue(2, "bank1")), c.now-1)...)
	three := c.forge(request(many[:3]...), c.now)
	c.reject("only 2 follow", three[:2]...)
	c.reject("no sealed request", three[1:]...)
	c.reject("not signed", three[0], three[2], three[1])
	c.reject("does not continue", three[0], three[1], c.forge(request(many[:3]...), c.now+1)[2])
	c.reject("only the first", c.entries[0])
	c.reject("unknown kind", []byte{99, 1})
	c.reject("unknown kind", nil)
	check(t, c.follow(three...))

	foreign := c.resume(NewInMemory(c.people.Genesis, NewMemoryStore()))
	foreign.reject("another ledger", entry.Genesis([]byte("{}")))
	foreign.reject("must be the first", three...)
}

func TestRootEntriesAreChecked(t *testing.T) {
	c := newChain(t, nil)
	c.people.NewNode("n9", "bank1")
	c.save("shipper1", issue(1, "bank1"))
	c.reject("term 0", c.rootEntry(func(r *entry.Root) { r.Term = 0 }))
	check(t, c.follow(c.rootUnit(5, "n1", func(*entry.Root) {})...))
	c.reject("cannot follow term 5", c.rootEntry(func(r *entry.Root) { r.Term = 4 }))
	c.reject("two leaders", c.rootEntry(func(r *entry.Root) { r.Leader = "n2" }))
	c.reject("not a voter", c.rootUnit(6, "n9", func(*entry.Root) {})...)
	c.reject("runs backward", c.rootEntry(func(r *entry.Root) { r.Time-- }))
	c.reject("Merkle root", c.rootEntry(func(r *entry.Root) { r.Tree[0]++ }))
	c.reject("state digest", c.rootEntry(func(r *entry.Root) { r.State[0]++ }))
	c.reject("directory", c.rootEntry(func(r *entry.Root) { r.Directory[0]++ }))
	c.reject("not signed", c.entries[3])
	// The signature was good at the position for which it was prepared.
	replayed := must(c.PrepareEntriesAt(3, c.entries[3:], true))[0]
	if err := c.Apply(replayed, c.tree); err == nil || !strings.Contains(err.Error(), "not signed") {
		t.Fatalf("a root entry at another position gives %v", err)
	}
	check(t, c.follow(c.rootUnit(6, "n2", func(*entry.Root) {})...))
	if c.Rollback(4); c.Term() != 5 {
		t.Fatalf("the term after a rollback is %d, want 5", c.Term())
	}
}

// leafNodes serves a tree from its leaves.
type leafNodes []merkle.Hash

func (leaves leafNodes) Node(level int, index uint64) (merkle.Hash, error) {
	return merkle.RootOf(leaves[index<<level : (index+1)<<level]), nil
}

func TestHandoverNeedsProofOfItsTransition(t *testing.T) {
	c := newChain(t, nil)
	c.people.NewNode("n5", "bank5")
	c.pass(c.people.ChangeNodes([]string{"n5"}, []string{"n4"}))
	set, position := *c.Roster().Target, c.Size()
	check(t, c.follow(entry.Transition(set)))
	size := c.root(false)
	joint := entry.Checkpoint{Size: size, Root: c.tree.Root(), Joint: true}
	handover := func(checkpoint entry.Checkpoint, at uint64, signers ...string) []byte {
		path := must(merkle.ProveInclusion(c.leaves(), at, size))
		return entry.Handover(entry.Link{Position: position, Set: set, Path: path, Certificate: c.people.Certify(checkpoint, signers...)})
	}
	c.reject("certificate", handover(joint, position, "n1", "n2", "n4"))
	c.reject("certificate", handover(joint, position, "n1", "n2", "n5"))
	c.reject("does not cover", handover(joint, position-1, "n1", "n2", "n3"))
	c.reject("not one of this transition", handover(entry.Checkpoint{Size: size, Root: joint.Root}, position, "n1", "n2", "n3"))
	good := handover(joint, position, "n1", "n2", "n3")
	check(t, c.follow(good))
	c.reject("under way", good)
	c.reject("not a voter", c.rootUnit(2, "n4", func(*entry.Root) {})...)
	if c.Rollback(position); c.Roster().Next != nil || !c.Roster().Current.Has("n4") {
		t.Fatal("a rollback does not restore the node set")
	}
}

func TestNewerApplyVersionStopsTheNode(t *testing.T) {
	c := newChain(t, nil)
	const newer = governance.MaxApplyVersion + 1
	c.pass(governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "newer", Apply: newer}}}})
	c.pass(governance.Action{Code: governance.CodeChange{Drop: []string{governancetest.Code}, ApplyVersion: newer}})
	if err := c.follow(c.rootEntry(func(*entry.Root) {})); !errors.Is(err, ErrStopped) || !errors.Is(<-c.Failed(), ErrStopped) {
		t.Fatalf("got %v, want a stop", err)
	}
}

// FuzzApply checks that no bytes make apply panic or leave a trace, even when their signature is trusted.
func FuzzApply(f *testing.F) {
	c := newChain(f, nil)
	random := rand.New(rand.NewPCG(1, 0))
	for range 12 {
		c.buildToEnd(c.PrepareRequest(c.randomRequest(random)))
	}
	c.settle(false)
	for _, e := range [][]byte{c.rootEntry(func(*entry.Root) {}), entry.Transition(c.Roster().Current), c.forge(c.people.Request("shipper1", never, issue(99, "bank1")), c.now)[0]} {
		f.Add(e)
	}
	size, digest := c.Size(), c.Digest()
	f.Fuzz(func(t *testing.T, e []byte) {
		if units, err := c.PrepareEntries([][]byte{bytes.Clone(e)}, false); err == nil && c.Apply(units[0], c.tree) == nil {
			c.Rollback(size)
		}
		if c.Size() != size || c.Digest() != digest {
			t.Fatal("the entry left a trace")
		}
	})
}

func TestACopyOfARequestSavesNoWriteBehindALaterOneOnItsKey(t *testing.T) {
	for _, later := range []entry.Write{issue(1, "bank1"), trade.AppendRecord("k", "second", nil, false)} {
		c, denial, earlier := newChain(t, nil), "not now not-found", note(1, "a")
		if later.Ref != "" {
			event := trade.Event{Op: trade.OpPutRecord, Document: "k", Version: 1}
			denial, earlier = "not now "+trade.RuleFutureVersion, event.Write()
		}
		c.expect(c.submit("shipper1", earlier, later, issue(2, "bank1")), denial, "not now busy", "not now busy")
		c.expect(c.submit("shipper1", later), "saved 1")
		c.expect(c.submit("shipper1", issue(2, "bank1"), earlier, issue(3, "bank1"), later), "saved 2", "not now busy", "not now busy", "earlier 1")
		c.expect(c.submit("shipper1", earlier, issue(3, "bank1"), issue(2, "bank1")), "saved 3", "saved 4", "earlier 2")
		check(t, newChain(t, nil).follow(c.entries[1:]...))
	}
}
