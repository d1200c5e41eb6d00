package state

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// readings returns those of the first voters, whose clocks are so far past the start.
func (c *chain) readings(held bool, skews ...time.Duration) *entry.Clocks {
	var clocks []entry.Time
	for _, skew := range skews {
		clocks = append(clocks, startTime.Add(skew))
	}
	return c.people.ReadClocks(c.Term(), c.Size(), held, clocks...)
}

// setClocks appends a clock entry in which all four voters agree.
func (c *chain) setClocks(held bool, skew time.Duration) {
	check(c.t, c.follow(c.readings(held, skew, skew, skew, skew).Entry()))
	c.now = startTime.Add(skew)
}

func TestAClockEntryNeedsAMajoritysNewSignedReadings(t *testing.T) {
	c := newChain(t, nil)
	c.root(false)
	old := c.readings(false, 0, 0, 0)
	check(t, c.follow(old.Entry()))
	c.reject("not taken between", old.Entry())
	c.reject("not taken between", c.people.ReadClocks(c.Term(), c.Size()+1, false, startTime, startTime, startTime).Entry())
	c.reject("not signed", c.people.ReadClocks(c.Term()+1, c.Size(), false, startTime, startTime, startTime).Entry())
	c.reject("lacks the readings", c.readings(false, 0, 0).Entry())
	for reason, edit := range map[string]func(r []entry.Reading){
		"not signed": func(r []entry.Reading) { r[1].Clock++ }, "not a voter": func(r []entry.Reading) { r[2].Node = "n9" },
		"repeated": func(r []entry.Reading) { r[1] = r[0] },
	} {
		e := c.readings(false, 0, 0, 0)
		edit(e.Readings)
		c.reject(reason, e.Entry())
	}
	earlier := newChainOf(t, nil, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 5 }))
	earlier.root(false)
	earlier.reject("needs version 6", earlier.readings(false, 0, 0, 0).Entry())
}

func TestDatesKeepToTheClocksInTheLog(t *testing.T) {
	c := newChain(t, nil)
	c.root(false)
	check(t, c.follow(c.readings(true, 0, time.Hour, 2*time.Hour, 99*time.Hour).Entry()))
	low, write := startTime.Add(time.Hour), c.people.Request("shipper1", never, issue(1, "bank1"))
	c.reject("allow only", c.forge(write, low-1)...)
	c.reject("allow only", c.forge(write, low.Add(governance.DateSlack)+1)...)
	c.now = low.Add(governance.DateSlack) + 1
	c.reject("allow only", c.rootEntry(func(*entry.Root) {}))
	if check(t, c.follow(c.forge(write, low)...)); c.Time() != startTime || c.Clocks().High != startTime.Add(2*time.Hour) {
		t.Errorf("during a hold ledger time is %v, and the clocks are %+v", c.Time(), c.Clocks())
	}
	c.setClocks(false, time.Second)
	if c.save("shipper1", issue(2, "bank1")); c.Time() != c.now || c.LatestDate() < low {
		t.Errorf("once the clocks are set back, ledger time is %v, and the latest date %v", c.Time(), c.LatestDate())
	}
}

func TestADeadlineIsDecidedOnlyWhereTheClocksAgree(t *testing.T) {
	const hour, none = time.Hour, -time.Duration(startTime) * time.Millisecond
	for name, v := range map[string]struct {
		held              bool
		low, high, signer time.Duration
		rule              string
	}{
		"all are before it":                {false, 0, 0, 0, ""},
		"all are past it":                  {false, 2 * hour, 2 * hour, 2 * hour, trade.RuleLapsed},
		"a request without a clock":        {false, 2 * hour, 2 * hour, none, trade.RuleLapsed},
		"it passed on the request's way":   {false, hour + time.Second, hour + time.Second, hour - time.Second, trade.RuleLapsed},
		"the signer is a second ahead":     {false, hour, hour, hour + time.Second, ""},
		"only the signer is past it":       {false, 0, 0, 2 * hour, rules.RuleClocksDisagree},
		"only the signer is before it":     {false, 2 * hour, 2 * hour, 0, rules.RuleClocksDisagree},
		"half of the voters are past it":   {false, 0, 2 * hour, 0, rules.RuleClocksDisagree},
		"only ledger time is before it":    {true, 2 * hour, 2 * hour, 2 * hour, rules.RuleClocksDisagree},
		"only the voters are past it, too": {true, 2 * hour, 2 * hour, 0, rules.RuleClocksDisagree},
	} {
		t.Run(name, func(t *testing.T) {
			c, buyer := newChain(t, nil), trade.Party{Member: "bank2"}
			c.save("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}),
				trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: buyer}, LapseMillis: uint64(hour.Milliseconds())}.Write())
			c.root(false)
			check(t, c.follow(c.readings(v.held, v.low, v.low, v.high, v.high).Entry()))
			c.now = max(c.Time(), startTime.Add(v.low))
			take := c.requestWith("bank2", never, entry.Extras{Clock: startTime.Add(v.signer)}, trade.Event{Op: trade.OpTake, Document: "shipper1/B", Version: 2, Holder: buyer}.Write())
			if v.rule != "" {
				c.reject("do not allow", c.forge(take, c.now)...)
			}
			denial := c.build(c.PrepareRequest(take))[0].Denial
			if (denial == nil) != (v.rule == "") || denial != nil && (denial.Rule != v.rule || denial.Final) {
				t.Errorf("the take meets %+v, and should meet %q", denial, v.rule)
			}
		})
	}
}

func TestNoDeadlineRunsFromADateThatOnlyTheVotersBearOut(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
	c.root(false)
	c.setClocks(true, time.Hour)
	proposal, _ := c.people.Propose("shipper1", governance.Action{ResetTime: true})
	offer := trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: trade.Party{Member: "bank2"}}, LapseMillis: 1000}
	for _, w := range []entry.Write{offer.Write(), proposal.Write} {
		for _, clock := range []entry.Time{startTime, c.now} {
			denial := c.build(c.PrepareRequest(c.requestWith("shipper1", never, entry.Extras{Clock: clock}, w)))[0].Denial
			if (denial == nil) != (clock != startTime) || denial != nil && denial.Rule != rules.RuleClocksDisagree {
				t.Errorf("op %d, signed at %v, meets %+v", w.Op, clock, denial)
			}
		}
	}
}

func TestOnlyAVoteTakesLedgerTimeBack(t *testing.T) {
	fs := vfs.NewMem()
	c := newChain(t, fs)
	c.root(false)
	c.setClocks(false, time.Hour)
	c.root(false)
	leapt := c.Time()
	if c.setClocks(false, 0); c.Time() != leapt {
		t.Fatalf("without a vote ledger time goes to %v", c.Time())
	}
	c.pass(governance.Action{ResetTime: true})
	if c.setClocks(false, 0); c.Time() != startTime || c.LatestDate() < leapt {
		t.Fatalf("after the vote ledger time is %v, and the latest date %v", c.Time(), c.LatestDate())
	}
	c.setClocks(false, time.Hour)
	c.settle(false)
	before := *c.Clocks()
	check(t, c.Close())
	c = c.resume(must(Open(configOn(fs, c.people))))
	defer c.Close()
	if *c.Clocks() != before {
		t.Errorf("the clocks were %+v, and are %+v after a restart", before, c.Clocks())
	}
	if c.setClocks(false, 0); c.Time() != leapt {
		t.Errorf("one vote has served twice: ledger time is %v", c.Time())
	}
}

// Such a deadline would pass early, once the voters' clocks are set.
func TestNoDeadlineRunsFromADateThatTheSignerHasPassed(t *testing.T) {
	const none = -time.Duration(startTime) * time.Millisecond
	for _, v := range []struct {
		high, signer time.Duration
		saved        bool
	}{{0, time.Minute, false}, {0, 400 * time.Hour, false}, {time.Hour, none, false}, {0, 20 * time.Second, true}, {time.Hour, 0, true}, {0, none, true}} {
		c := newChain(t, nil)
		c.save("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
		c.root(false)
		check(t, c.follow(c.readings(false, 0, 0, v.high, v.high).Entry()))
		proposal, _ := c.people.Propose("shipper1", governance.Action{ResetTime: true})
		offer := trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: trade.Party{Member: "bank2"}}, LapseMillis: 1000}
		for _, w := range []entry.Write{offer.Write(), proposal.Write} {
			denial := c.build(c.PrepareRequest(c.requestWith("shipper1", never, entry.Extras{Clock: startTime.Add(v.signer)}, w)))[0].Denial
			if (denial == nil) != v.saved || denial != nil && denial.Rule != rules.RuleClocksDisagree {
				t.Errorf("%+v: op %d meets %+v", v, w.Op, denial)
			}
		}
	}
}
