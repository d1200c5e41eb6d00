package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// buildAsANodeDoes takes requests through a batch, and then overwrites their bytes.
func (c *chain) buildAsANodeDoes(requests ...*entry.Request) (outcomes []Outcome) {
	batch, raw := NewBatch(), make([][]byte, len(requests))
	for i, r := range requests {
		raw[i] = r.Append(nil)
		if batch.Parse(raw[i:i+1], len(r.Bodies)+1) || batch.Parse([][]byte{raw[i], raw[i][1:]}, 2*len(r.Bodies)) || !batch.Parse(raw[i:i+1], len(r.Bodies)) {
			c.t.Fatal("the batch took a wrong count or a malformed request, or refused a sound one")
		}
	}
	for _, r := range c.PrepareBatch(batch) {
		outcomes = append(outcomes, c.build(r)...)
	}
	batch.Release()
	for _, b := range raw {
		clear(b)
	}
	return outcomes
}

func TestReusedBatchesMakeTheSameEntriesAndOutcomes(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		c, plain := newChain(t, vfs.NewMem()), newChain(t, nil)
		var got, want []Outcome
		for range 30 {
			requests := make([]*entry.Request, 1+random.IntN(5))
			for i := range requests {
				if requests[i] = c.randomRequest(random); random.IntN(8) == 0 {
					requests[i].Signature[0]++
				}
				want = append(want, plain.build(plain.PrepareRequest(requests[i]))...)
			}
			got = append(got, c.buildAsANodeDoes(requests...)...)
			c.settle(false)
			plain.settle(false)
		}
		if !slices.EqualFunc(c.entries, plain.entries, bytes.Equal) || !slices.EqualFunc(got, want, func(a, b Outcome) bool {
			if a.Denial != nil && b.Denial != nil && *a.Denial == *b.Denial {
				a.Denial = b.Denial
			}
			return a == b
		}) {
			t.Fatal("the entries or the outcomes differ")
		}
		c.checkAgainstTwin()
	})
}

func TestTheRosterKeepsNoBytesThatAreUsedAgain(t *testing.T) {
	c := newChain(t, nil)
	if o := c.buildAsANodeDoes(c.people.Request("shipper1", never, governance.AddKey(c.newKey("second")[0]))); !o[0].IsNew() {
		t.Fatalf("the key was not added: %+v", o[0].Denial)
	}
	for number := range 200 {
		c.save("shipper1", issue(number, "bank1"))
		c.settle(false)
	}
	v := c.View()
	defer v.Release()
	if !bytes.Equal(c.Roster().Encode(), must(v.Get(governance.RosterKey))) {
		t.Fatal("the roster is no longer its row")
	}
}

func TestABatchThatOutwaitsTheLogReadsItsRowsAgain(t *testing.T) {
	c := newChain(t, nil)
	stale := c.PrepareRequest(c.people.Request("shipper1", never, issue(0, "bank2")))
	for number := 0; stale.signed.space.rows.since >= c.log.floor() || number < 200; number++ {
		c.save("shipper1", issue(number, "bank1"))
		c.settle(false)
	}
	before := c.txn.misses
	if o := c.build(stale)[0]; !o.Earlier || c.txn.misses > before {
		t.Fatalf("a second issue gave %+v, after %d single reads", o, c.txn.misses-before)
	}
}

func TestTheLogStopsGrowingUnderLoadAndUnderDenials(t *testing.T) {
	c := newChain(t, nil)
	held := func() int { return len(c.log.chunks.Load().chunks) + len(c.log.spare) }
	most := 0
	for number := range 600 {
		c.save("shipper1", issue(number, "bank1"))
		if c.settle(false); number < 200 {
			most = max(most, held())
		} else if held() > most {
			t.Fatalf("the log has grown from %d chunks to %d", most, held())
		}
	}
	end := c.log.end
	for range 100 {
		c.submit("bank2", note(1, "not a party"), transfer(2, 1, "bank2"))
	}
	if c.log.end != end {
		t.Fatal("denied writes take room in the log")
	}
}

func TestRowsLargerThanAChunkAreAppliedAndUndone(t *testing.T) {
	c := newChain(t, nil)
	for i := range 12 {
		size := c.Size()
		c.save("bank1", trade.AppendRecord("large", string(rune('a'+i)), bytes.Repeat([]byte{byte(i)}, 1+i%3*20_000), true))
		if i%4 == 1 {
			c.Rollback(size)
			c.cut(size)
		}
		c.Commit(c.root(false))
		c.checkAgainstTwin()
		c.Durable(size)
	}
}

func TestAUnitCanBeAppliedAgainAfterARollback(t *testing.T) {
	c, follower := newChain(t, nil), newChain(t, nil)
	c.save("shipper1", issue(1, "bank1"), issue(2, "bank1"))
	unit := must(follower.PrepareEntries(c.entries[1:], true))[0]
	for range 2 {
		check(t, follower.Apply(unit, nil))
		if follower.Digest() != c.Digest() {
			t.Fatal("the digests differ")
		}
		follower.Rollback(1)
	}
}
