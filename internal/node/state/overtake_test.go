package state

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

const cutShort = "not now busy"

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
