package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

const cutShort = "not now busy"

func (c *chain) submitUntil(expiry entry.Time, writes ...entry.Write) []Outcome {
	request := c.PrepareRequest(c.people.Request("shipper1", expiry, writes...))
	request.Fences, request.Renews = true, true
	return c.build(request)
}

func TestNoWriteIsSavedBehindANotNowOnAnotherKey(t *testing.T) {
	c := newChain(t, nil)
	c.expect(c.submit("shipper1", issue(1, "bank1"), note(2, "a"), issue(3, "bank1")), "saved 1", "not now not-found", cutShort)
}

func TestEveryNotNowOfARequestIsToldAtOnce(t *testing.T) {
	c := newChain(t, nil)
	before := c.Digest()
	early := func(version uint64) entry.Write { return trade.PutRecord("k", version, nil, false) }
	c.expect(c.submit("shipper1", note(1, "a"), issue(1, "bank1"), note(2, "b"), issue(2, "bank1"), early(5), early(0), early(6)),
		"not now not-found", cutShort, "not now not-found", cutShort, "not now future-version", cutShort, "not now future-version")
	// What an earlier write would make valid is not denied.
	c.expect(c.submit("shipper1", note(9, "c"), issue(1, "bank1"), note(1, "a"), early(0), early(1)), "not now not-found", cutShort, cutShort, cutShort, cutShort)
	if c.Size() != 1 || c.Digest() != before {
		t.Fatal("trying the writes has left a trace")
	}
	c.expect(c.submit("shipper1", issue(1, "bank1"), note(9, "c"), issue(2, "bank1"), note(2, "b"), note(3, "d")),
		"saved 1", "not now not-found", cutShort, cutShort, "not now not-found")
	c.root(false)
	check(t, newChain(t, nil).follow(c.entries[1:]...))
}

// Each transfer is denied for a version that its bill will lack, but today for a bill that does not exist.
func TestNoRuleIsNamedForAStateThatHasNotComeAbout(t *testing.T) {
	writes := []entry.Write{note(99, "a")}
	for i := range 25 {
		writes = append(writes, issue(i, "bank1"), transfer(i, 5, "bank2"))
	}
	c := newChain(t, nil)
	for i, outcome := range c.submit("shipper1", writes...)[1:] {
		if outcome.Denial != CutShort {
			t.Errorf("write %d got %v", i+1, outcome.Denial)
		}
	}
	known.Bug(t, "dependent-denials-take-round-trips", func() error {
		if last := c.submit("shipper1", writes[1:]...)[49]; last.Denial == CutShort {
			return known.Symptom("the second request is cut short too: %w", last.Denial)
		}
		return nil
	})
}

func TestOnlyARequestBehindAFenceWaitsForItsRepeats(t *testing.T) {
	leader, expiry := newChain(t, nil), protocol.PlainExpiry(startTime+100_000)
	add := func(number int) entry.Write { return trade.AppendRecord("k", fmt.Sprint(number), nil, false) }
	leader.expect(leader.submitUntil(expiry, add(0)), "saved 1")
	leader.expect(leader.submitUntil(expiry, add(1), add(0)), "saved 2", "earlier 1")
	leader.expect(leader.submitUntil(protocol.FenceExpiry(expiry), add(3)), "saved 3")
	next := newChain(t, nil)
	check(t, next.follow(leader.entries[1:]...))
	for _, c := range []*chain{leader, next} {
		c.expect(c.submitUntil(expiry, issue(1, "bank1"), add(2), add(3)), cutShort, cutShort, "earlier 3")
		c.expect(c.submitUntil(expiry, add(3), add(4)), "earlier 3", "saved 4")
		c.expect(c.submitUntil(protocol.PlainExpiry(expiry+1000), add(5), add(3)), "saved 5", "earlier 3")
	}
}

func TestAFenceHoldsUpOnlyTheRepeatsOfItsOwnWrites(t *testing.T) {
	effort.Medium(t)
	c, expiry := newChain(t, nil), protocol.PlainExpiry(startTime+100_000)
	add := func(number int) entry.Write { return trade.AppendRecord("k", fmt.Sprint(number), nil, false) }
	c.expect(c.submitUntil(expiry, add(0)), "saved 1")
	c.expect(c.submitUntil(protocol.FenceExpiry(expiry), add(1)), "saved 2")
	c.expect(c.submitUntil(expiry, add(2), add(0)), "saved 3", "earlier 1")
	// A member whose fences hold too many writes to remember is as safe, and only slower.
	many := make([]entry.Write, entry.MaxWrites)
	for first := 10; first < maxFenced+2*len(many); first += len(many) {
		for i := range many {
			many[i] = add(first + i)
		}
		c.submitUntil(protocol.FenceExpiry(expiry), many...)
	}
	if c.expect(c.submitUntil(expiry, add(3), add(1)), cutShort, "earlier 2"); len(c.fences.byMember["shipper1"].byWrite) > maxFenced {
		t.Error("the fences take memory without bound")
	}
}

// Its expiry is any millisecond, so it may end in the digits that the SDK uses.
func TestAStrayCopyOfAClientThatSetsNoFencesSavesNoWriteBehindALaterOne(t *testing.T) {
	c := newChain(t, nil)
	for i := range 100 {
		expiry := startTime.Add(protocol.RequestLifetime) + entry.Time(i)
		submit := func(writes ...entry.Write) {
			c.build(c.PrepareRequest(c.people.Request("shipper1", expiry, writes...)))
		}
		add := func(name string) entry.Write { return trade.AppendRecord("k", fmt.Sprint(name, i), nil, false) }
		submit(add("later"))
		before := len(c.entries)
		if submit(add("earlier"), add("later")); len(c.entries) > before {
			t.Fatalf("with the expiry %d the earlier write is saved last", expiry)
		}
	}
}

func TestAFenceHoldsAfterARestart(t *testing.T) {
	files := vfs.NewMem()
	c, expiry := newChain(t, files), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
	writes := []entry.Write{issue(1, "bank1"), issue(2, "bank1")}
	c.expect(c.submitUntil(protocol.FenceExpiry(expiry), writes[1]), "saved 1")
	c.settle(false)
	check(t, c.Close())
	c = c.resume(must(Open(configOn(files, c.people))))
	defer c.Close()
	if c.Size() != 4 {
		t.Fatalf("the store has %d entries", c.Size())
	}
	c.expect(c.submitUntil(expiry, writes...), cutShort, "earlier 1")
}

func TestAFenceStopsTheEarlierRequestsOnItsSubjects(t *testing.T) {
	files, expiry := vfs.NewMem(), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
	add := func(key, ref string) entry.Write { return trade.AppendRecord(key, ref, nil, false) }
	leader := newChain(t, files)
	leader.expect(leader.submitUntil(protocol.FenceExpiry(expiry), add("k", "later")), "saved 1")
	next := newChain(t, nil)
	check(t, next.follow(leader.entries[1:]...))
	for _, c := range []*chain{leader, next} {
		c.expect(c.submitUntil(expiry, add("other", "a"), add("k", "stray")), "saved 2", cutShort)
		c.expect(c.submitUntil(expiry, add("k", "later")), "earlier 1")
		c.expect(c.submitUntil(protocol.FenceExpiry(expiry), add("k", "b")), "saved 3")
		// A request that lives for an hour is no fence of the SDK's, and must not close its subject for that long.
		c.expect(c.submitUntil(protocol.FenceExpiry(expiry+3_600_000), add("k", "c")), "saved 4")
		c.expect(c.submitUntil(expiry+100, add("k", "d")), "saved 5")
	}
	leader.settle(false)
	check(t, leader.Close())
	leader = leader.resume(must(Open(configOn(files, leader.people))))
	defer leader.Close()
	leader.expect(leader.submitUntil(expiry, add("k", "stray")), cutShort)
}

// A client of release 0.4.0 sets fences, but sends a write that is cut short again with the same expiry.
func TestNoFenceClosesASubjectToAClientThatDoesNotRenew(t *testing.T) {
	files, expiry := vfs.NewMem(), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
	c := newChain(t, files)
	add := func(expiry entry.Time, ref string) []Outcome {
		request := c.PrepareRequest(c.people.Request("shipper1", expiry, trade.AppendRecord("k", ref, nil, false)))
		request.Fences = true
		return c.build(request)
	}
	c.expect(add(protocol.FenceExpiry(expiry), "fence"), "saved 1")
	c.expect(add(expiry, "behind the fence"), "saved 2")
	c.settle(false)
	check(t, c.Close())
	c = c.resume(must(Open(configOn(files, c.people))))
	defer c.Close()
	saved := fmt.Sprint("saved ", c.Size())
	c.expect(add(expiry, "after a restart"), saved)
}
