package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

func underVersion5(t testing.TB, files vfs.FS) *chain {
	return newChainOf(t, files, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 5 }))
}

func (c *chain) submitUntil(expiry entry.Time, writes ...entry.Write) []Outcome {
	request := c.PrepareRequest(c.people.Request("shipper1", expiry, writes...))
	request.Fences = true
	return c.build(request)
}

func TestOnlyARequestBehindAFenceWaitsForItsRepeats(t *testing.T) {
	leader, expiry := underVersion5(t, nil), protocol.PlainExpiry(startTime+100_000)
	add := func(number int) entry.Write { return trade.AppendRecord("k", fmt.Sprint(number), nil, false) }
	leader.expect(leader.submitUntil(expiry, add(0)), "saved 1")
	leader.expect(leader.submitUntil(expiry, add(1), add(0)), "saved 2", "earlier 1")
	leader.expect(leader.submitUntil(protocol.FenceExpiry(expiry), add(3)), "saved 3")
	next := underVersion5(t, nil)
	check(t, next.follow(leader.entries[1:]...))
	for _, c := range []*chain{leader, next} {
		c.expect(c.submitUntil(expiry, issue(1, "bank1"), add(2), add(3)), cutShort, cutShort, "earlier 3")
		c.expect(c.submitUntil(expiry, add(3), add(4)), "earlier 3", "saved 4")
		c.expect(c.submitUntil(protocol.PlainExpiry(expiry+1000), add(5), add(3)), "saved 5", "earlier 3")
	}
}

func TestAFenceHoldsUpOnlyTheRepeatsOfItsOwnWrites(t *testing.T) {
	effort.Medium(t)
	c, expiry := underVersion5(t, nil), protocol.PlainExpiry(startTime+100_000)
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

func TestAFenceHoldsAfterARestart(t *testing.T) {
	files := vfs.NewMem()
	c, expiry := underVersion5(t, files), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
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
	leader := underVersion5(t, files)
	leader.expect(leader.submitUntil(protocol.FenceExpiry(expiry), add("k", "later")), "saved 1")
	next := underVersion5(t, nil)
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

func TestTheVoteForVersion6FreesNoCopyThatAFenceHasHeldBack(t *testing.T) {
	c, expiry := underVersion5(t, nil), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
	add := func(ref string) entry.Write { return trade.AppendRecord("k", ref, nil, false) }
	c.expect(c.submitUntil(protocol.FenceExpiry(expiry), add("later")), "saved 1")
	for _, step := range c.people.Pass(c.Roster(), governance.Action{Code: governance.CodeChange{ApplyVersion: 6}}) {
		c.save(step.Member, step.Write)
	}
	const outdated = "not now " + protocol.RuleOtherFormat
	c.expect(c.submitUntil(expiry, add("stray"), add("later"), add("behind")), outdated, "earlier 1", outdated)
	if c.submit("shipper1", add("of a client that counts on no fences"))[0].Denial != nil {
		t.Error("a plain request is turned away")
	}
}

func TestNoFenceStopsAnotherClientsFreshRequest(t *testing.T) {
	c, fresh := underVersion5(t, nil), protocol.PlainExpiry(startTime.Add(protocol.RequestLifetime))
	c.expect(c.submitUntil(protocol.FenceExpiry(fresh+20_000), trade.AppendRecord("k", "fence", nil, false)), "saved 1")
	known.Bug(t, "fences-under-version-5", func() error {
		if denial := c.submitUntil(fresh, trade.AppendRecord("k", "fresh", nil, false))[0].Denial; denial == CutShort {
			return known.Symptom("it is cut short: %w", denial)
		}
		return nil
	})
}
