package state

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

const leapLength = 20 * time.Hour

var removal = governance.Action{Members: governance.MemberChange{Remove: []string{"shipper3"}}}

// leap takes ledger time ahead, with the voters' clocks.
func (c *chain) leap(by time.Duration) {
	c.root(false)
	c.setClocks(false, by)
	c.root(false)
}

// revivedCopy lets a request expire in a leap, undoes that, and returns what the request meets once the true time has come near its expiry.
func revivedCopy(t *testing.T, extras entry.Extras, forgeries ...func(*entry.Request)) *rules.Denial {
	c := newChain(t, nil)
	c.leap(leapLength)
	stray := c.requestWith("shipper1", c.now.Add(30*time.Second), extras, issue(1, "bank1"))
	c.leap(leapLength + time.Minute)
	c.pass(governance.Action{ResetTime: true})
	c.setClocks(false, 0)
	c.setClocks(false, leapLength)
	for _, forge := range forgeries {
		forge(stray)
	}
	return c.build(c.PrepareRequest(stray))[0].Denial
}

func TestACopyThatHasExpiredStaysSoAfterAVoteOnTime(t *testing.T) {
	for _, extras := range []entry.Extras{
		{Serial: entry.Serial{Number: 7}}, {Serial: entry.Serial{Number: 7}, Resets: 1},
		{Serial: entry.Serial{Number: 1<<52 + 7}, Clock: startTime.Add(leapLength)},
	} {
		if denial := revivedCopy(t, extras); denial != CutShort {
			t.Errorf("%+v: the copy meets %v", extras, denial)
		}
	}
	if denial := revivedCopy(t, entry.Extras{Serial: entry.Serial{Number: 1<<52 + 7}, Resets: 1}); denial != nil {
		t.Errorf("a request that is numbered after the vote meets %v", denial)
	}
	if denial := revivedCopy(t, entry.Extras{}); denial != errUnnumbered {
		t.Errorf("a request without a number meets %v", denial)
	}
}

func TestNoNodeCanRenumberACopyThatHasExpired(t *testing.T) {
	renumber := func(q *entry.Request) { q.Serial.Number += 1 << 52 }
	for _, extras := range []entry.Extras{{}, {Serial: entry.Serial{Number: 7}}, {Clock: startTime.Add(leapLength), Serial: entry.Serial{Number: 7}}} {
		if revivedCopy(t, extras, renumber) == nil {
			t.Errorf("%+v: the copy is saved under a number that its client never gave it", extras)
		}
		if denial := revivedCopy(t, extras, renumber, func(q *entry.Request) { q.Resets = 1 }); denial == nil || denial.Rule != "bad-signature" {
			t.Errorf("%+v: a forged count meets %v", extras, denial)
		}
	}
}

// afterALeapIsUndone has had a leap of a year.
func afterALeapIsUndone(t *testing.T) *chain {
	c := newChain(t, nil)
	c.leap(365 * 24 * time.Hour)
	c.pass(governance.Action{ResetTime: true})
	c.setClocks(false, 0)
	return c
}

func TestNoFollowerTakesARequestThatHadExpiredBeforeAReset(t *testing.T) {
	c := afterALeapIsUndone(t)
	for resets := range uint64(2) {
		q := c.requestWith("shipper1", c.now.Add(time.Minute), entry.Extras{Resets: resets}, issue(1, "bank1"))
		if err := c.follow(append(new(q.Header(c.now, nil)).Append(nil), q.Bodies[0]...)); (err == nil) != (resets == 1) {
			t.Errorf("an entry that counts %d resets gives %v", resets, err)
		}
	}
}

// A draft has no clock, and gets its number when it is submitted.
func TestADraftNeedsTheCountOfResetsOnlyIfTheLeapHasPassedItsExpiry(t *testing.T) {
	c := afterALeapIsUndone(t)
	submit := func(bill int, life time.Duration, resets uint64) *rules.Denial {
		q := c.requestWith("shipper1", c.now.Add(life), entry.Extras{Resets: resets}, issue(bill, "bank1"))
		q.Serial.Number = 1<<52 + 7
		return c.build(c.PrepareRequest(q))[0].Denial
	}
	if denial := submit(1, time.Hour, 0); denial == nil || !denial.Final || !strings.Contains(denial.Error(), `"resets": 1`) {
		t.Errorf("without the count it meets %v", denial)
	}
	if with, outliving := submit(1, time.Hour, 1), submit(2, 366*24*time.Hour, 0); with != nil || outliving != nil {
		t.Errorf("with the count it meets %v, and if it outlives the leap %v", with, outliving)
	}
}

func TestNoDeadlineRunsFromALeaptDate(t *testing.T) {
	for _, v := range []struct{ voters, signer time.Duration }{{0, 0}, {leapLength, 0}, {0, leapLength}} {
		c := newChain(t, nil)
		c.save("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
		c.leap(leapLength)
		c.setClocks(false, v.voters)
		meets := func(w entry.Write) *rules.Denial {
			return c.build(c.PrepareRequest(c.requestWith("shipper1", never, entry.Extras{Clock: startTime.Add(v.signer)}, w)))[0].Denial
		}
		offer := trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: trade.Party{Member: "bank2"}}, LapseMillis: 5000}
		other, _ := c.people.Propose("shipper1", removal)
		for _, w := range []entry.Write{offer.Write(), other.Write} {
			if denial := meets(w); denial == nil || denial.Rule != rules.RuleClocksDisagree {
				t.Errorf("%+v: op %d meets %v", v, w.Op, denial)
			}
		}
		if reset, _ := c.people.Propose("shipper1", governance.Action{ResetTime: true}); meets(reset.Write) != nil {
			t.Errorf("%+v: the proposal on time is not saved", v)
		}
	}
}

func TestMembersGovernDuringALeapThatNoVoteUndoes(t *testing.T) {
	c := chainOfVersion5(t)
	c.now = c.now.Add(leapLength)
	c.root(false)
	c.pass(governancetest.RaiseVersion)
	c.setClocks(false, 0)
	c.pass(removal)
}

// disputing is a leader that has heard a member's clock, which is a year fast.
type disputing struct{ alone }

func (disputing) High() entry.Time { return startTime.Add(365 * 24 * time.Hour) }

func TestAFastMemberCannotHoldUpTheVotesThatEndItsSay(t *testing.T) {
	for _, action := range []governance.Action{removal, {ResetTime: true}} {
		c := newChain(t, nil)
		c.leap(0)
		for _, step := range c.people.Pass(c.Roster(), action) {
			r := c.PrepareRequest(c.people.Request(step.Member, never, step.Write))
			if _, outcomes := c.BuildFor(disputing{alone(c.now)}, nil, r, c.now); !outcomes[0].IsNew() {
				t.Fatalf("op %d meets %v", step.Write.Op, outcomes[0].Denial)
			}
		}
	}
}

// Dates stand still in a leap, so the date that was guessed for the rules is the write's own.
func TestAnOfferThatWasJudgedAheadWaitsInALeapToo(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
	c.leap(leapLength)
	c.setClocks(false, 0)
	c.now = c.Time() - 1
	c.settle(false)
	offer := trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: trade.Party{Member: "bank2"}}, LapseMillis: 5000}
	if _, outcomes := c.Build(c.PrepareRequest(c.people.Request("shipper1", never, offer.Write())), startTime); outcomes[0].IsNew() {
		t.Error("the offer is saved")
	}
}
