package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

var strayExpiry = startTime.Add(protocol.RequestLifetime)

func serial(client byte, number uint64) entry.Extras {
	return entry.Extras{Serial: entry.Serial{Client: entry.ClientID{client}, Number: number}}
}

func guard(client byte, number uint64) entry.Extras {
	x := serial(client, number)
	x.GuardUntil = strayExpiry
	return x
}

func appendTo(key, ref string) entry.Write { return trade.AppendRecord(key, ref, nil, false) }

// send is a request of the SDK.
func (c *chain) send(extras entry.Extras, writes ...entry.Write) []Outcome {
	request := c.PrepareRequest(c.requestWith("shipper1", strayExpiry, extras, writes...))
	request.Fences = true
	return c.build(request)
}

func TestAGuardStopsItsClientsEarlierRequestsUnderEveryLeader(t *testing.T) {
	files := vfs.NewMem()
	leader := newChain(t, files)
	leader.expect(leader.send(guard(1, 5), appendTo("k", "later")), "saved 1")
	leader.settle(false)
	next := newChain(t, nil)
	check(t, next.follow(leader.entries[1:]...))
	check(t, leader.Close())
	restarted := leader.resume(must(Open(configOn(files, leader.people))))
	defer restarted.Close()
	for _, c := range []*chain{next, restarted} {
		c.expect(c.send(serial(1, 4), appendTo("k", "stray"), appendTo("other", "a")), cutShort, cutShort)
		c.expect(c.send(guard(1, 4), appendTo("k", "stray")), cutShort)
		c.expect(c.send(serial(1, 4), appendTo("other", "a"), appendTo("k", "later")), cutShort, "earlier 1")
		c.expect(c.send(serial(1, 4), appendTo("k", "later"), appendTo("other", "a")), "earlier 1", "saved 4")
		c.expect(c.send(serial(1, 5), appendTo("k", "of the same request")), "saved 5")
		c.expect(c.send(serial(1, 6), appendTo("k", "fresh")), "saved 6")
	}
}

func TestAGuardMarksEveryRowThatItsWriteNames(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", issue(1, "shipper1"))
	c.save("bank1", trade.IssueCredit("bank1/LC", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, trade.CreditTerms{Expiry: never, Cap: trade.Whole}))
	present := trade.Present("bank1/LC", "d", trade.Presentation{Drawing: "1", Share: 1, Bills: []trade.BillVersion{{ID: note(1, "").Document, Version: 1}}})
	c.expect(c.send(guard(1, 5), note(1, "later")), "saved 3")
	c.expect(c.send(serial(1, 4), present), cutShort)
	c.expect(c.send(guard(1, 7), present), "saved 4")
	c.expect(c.send(serial(1, 6), note(1, "stray")), cutShort)
}

func TestNoGuardStopsAnotherClientOrKey(t *testing.T) {
	c := newChain(t, nil)
	for client := range byte(100) {
		highest := guard(client, 1<<64-1)
		if highest.GuardUntil = never; !c.send(highest, appendTo("k", fmt.Sprint(client)))[0].IsNew() {
			t.Fatalf("the guard of client %d is turned away", client)
		}
	}
	c.expect(c.send(serial(200, 1), appendTo("k", "another client")), "saved 101")
	c.expect(c.submit("shipper1", appendTo("k", "no serial")), "saved 102")
	second := c.people.NewKey("second")
	c.save("shipper1", governance.AddKey(governancetest.ProveKey(c.id, "shipper1", second)))
	q := c.requestWith("shipper1", strayExpiry, guard(0, 1), appendTo("k", "the same id under another key"))
	q.Key = governance.FirstWriterKey + 1
	q.Sign(c.id, second)
	c.expect(c.build(c.PrepareRequest(q)), "saved 104")
	c.expect(c.send(serial(0, 1), governance.RevokeKey(governance.FirstWriterKey)), "saved 105")
}

func TestAGuardThatIsRolledBackLeavesNoMark(t *testing.T) {
	c := newChain(t, nil)
	before := c.Digest()
	c.expect(c.send(guard(1, 5), appendTo("k", "later")), "saved 1")
	c.expect(c.send(serial(1, 4), appendTo("k", "earlier")), cutShort)
	c.Rollback(1)
	if c.cut(1); c.Digest() != before {
		t.Fatal("the guard has left a row")
	}
	c.expect(c.send(serial(1, 4), appendTo("k", "earlier")), "saved 1")
}

func TestALeaderFindsTheGuardsThatItAppliedAsAFollower(t *testing.T) {
	former, other := newChain(t, nil), newChain(t, nil)
	former.expect(former.send(serial(1, 3), appendTo("k", "first")), "saved 1")
	check(t, other.follow(former.entries[1]))
	other.now = former.now
	other.expect(other.send(guard(1, 5), appendTo("k", "later")), "saved 2")
	check(t, former.follow(other.entries[2]))
	former.expect(former.send(serial(1, 4), appendTo("k", "stray")), cutShort)
}

func TestOnlyGuardsAddRowsAndAClientAddsOneForEachSubject(t *testing.T) {
	// Older ledgers keep a second sum, for the rows from before version 4.
	c := newChainOf(t, nil, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 3 }))
	for _, step := range c.people.Pass(c.Roster(), governance.Action{Code: governance.CodeChange{ApplyVersion: 6}}) {
		c.save(step.Member, step.Write)
	}
	for i := range uint64(50) {
		c.send(serial(1, 2*i+1), appendTo(fmt.Sprint("plain", i), fmt.Sprint("p", i)))
		c.send(guard(1, 2*i+2), appendTo("a", fmt.Sprint("a", i)), appendTo("b", fmt.Sprint("b", i)))
	}
	c.Commit(c.root(false))
	view := c.View()
	defer view.Release()
	if rows := must(view.Scan([]byte{rules.GuardPrefix}, nil, 100)); len(rows) != 3 {
		t.Errorf("there are %d rows, and not two marks and a horizon", len(rows))
	}
	check(t, newChainOf(t, nil, c.people).follow(c.entries[1:]...))
}
