package safety

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

const gap = 20 * time.Hour

// clientAhead is a member's client whose clock is so far ahead of this machine's.
func (r *rig) clientAhead(member string, skew time.Duration) *client.Client {
	r.t.Helper()
	profile, err := client.LoadProfile(r.Profile(member))
	r.check(err)
	c, err := client.New(profile, r.Genesis, client.Options{Ephemeral: true, Clock: func() time.Time { return time.Now().Add(skew) }})
	r.check(err)
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *rig) restartAhead(machines map[string]*machine, skew time.Duration) map[string]*machine {
	for _, m := range machines {
		m.stop()
	}
	return r.runMachinesAhead(skew)
}

// offerForAnHour has shipper1 offer a new bill to bank2.
func (r *rig) offerForAnHour() (bill string) {
	holder, bill := r.client("shipper1"), "shipper1/B"
	defer holder.Close()
	_, err := holder.Write(r.within(time.Minute), trade.IssueBill(bill, 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
	r.check(err)
	_, err = holder.Offer(r.within(time.Minute), bill, trade.OfferTerms{To: trade.Party{Member: "bank2"}}, client.LapsingAfter(time.Hour))
	r.check(err)
	return bill
}

func (r *rig) expectTake(c *client.Client, bill string, result client.Result, rule string) {
	r.t.Helper()
	take := trade.Event{Op: trade.OpTake, Document: bill, Version: 2, Holder: trade.Party{Member: "bank2"}}
	_, err := c.Write(r.within(time.Minute), take.Write())
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Result != result || e.Rule != rule {
		r.t.Fatalf("the take ends with %#v, and should be %v by the rule %s", err, result, rule)
	}
}

func (r *rig) expectBill(c *client.Client, id string, lapsed, disagree bool) {
	r.t.Helper()
	bill, err := c.Bill(r.within(time.Minute), linearizable, id)
	if r.check(err); bill.Lapsed != lapsed || bill.ClocksDisagree != disagree {
		r.t.Fatalf("the offer has lapsed: %t; the clocks disagree: %t", bill.Lapsed, bill.ClocksDisagree)
	}
}

func TestTwoRightMembersKeepAnOfferOpenAgainstAllOtherClocks(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	bill, witnesses := r.offerForAnHour(), []*client.Client{r.clientAhead("bank4", 0), r.clientAhead("bank5", 0)}
	machines = r.restartAhead(machines, gap)
	for _, c := range witnesses {
		r.save(c, c.Profile().Name, "ordinary writes go on")
	}
	fast := r.clientAhead("bank2", gap)
	r.expectTake(fast, bill, client.NotNow, rules.RuleClocksDisagree)
	r.expectBill(fast, bill, false, true)
	r.awaitCause("n1", "clock-held")
	r.check(fast.Close())
	r.restartAhead(machines, 0)
	buyer := r.clientAhead("bank2", 0)
	r.expectBill(buyer, bill, false, false)
	taken, err := buyer.Take(r.within(time.Minute), bill)
	if r.check(err); taken.Time > entry.TimeOf(time.Now().Add(time.Second)) {
		t.Errorf("the take is dated %v", taken.Time)
	}
}

func TestAnOfferLapsesInAnOutageAndAVoteUndoesThatIfThereWasNone(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	bill := r.offerForAnHour()
	machines = r.restartAhead(machines, gap)
	slow := r.clientAhead("bank2", 0)
	r.expectTake(slow, bill, client.NotNow, rules.RuleClocksDisagree)
	r.check(slow.Close())
	other := r.clientAhead("bank1", gap)
	r.expectBill(other, bill, true, false)
	r.check(other.Close())
	late := r.clientAhead("bank2", gap)
	r.expectTake(late, bill, client.NotNow, trade.RuleLapsed) // no refusal, since it is saved below
	if _, err := late.Take(r.within(time.Minute), bill); err == nil || client.ResultOf(err) != client.NotNow {
		t.Errorf("the late take gives %v", err)
	}
	r.check(late.Close())

	r.restartAhead(machines, 0)
	buyer := r.clientAhead("bank2", 0)
	r.expectTake(buyer, bill, client.NotNow, rules.RuleClocksDisagree)
	r.expectBill(buyer, bill, true, true)
	id, _, err := buyer.Propose(r.within(time.Minute), "reset", governance.Motion{Action: governance.Action{ResetTime: true}})
	r.check(err)
	for _, member := range r.Genesis.Roster().Members {
		p, err := buyer.Proposal(r.within(time.Minute), linearizable, id)
		if r.check(err); p.State != governance.Open {
			break
		}
		_, err = r.clientAhead(member.Name, 0).Vote(r.within(time.Minute), id, true)
		r.check(err)
	}
	for ctx := r.within(time.Minute); ; time.Sleep(10 * time.Millisecond) { // until the next clock entry
		values, err := buyer.Get(ctx, linearizable)
		if r.check(err); values.Time <= entry.TimeOf(time.Now()) {
			break
		}
	}
	_, err = buyer.Take(r.within(time.Minute), bill)
	r.check(err)
	r.save(r.clientAhead("bank3", 0), "after", "a new client learns of the reset")
	r.proposeByDraftAfterAReset(buyer)
}

func (r *rig) proposeByDraftAfterAReset(online *client.Client) {
	profile := online.Profile()
	offline, err := client.New(profile, r.Genesis, client.Options{Ephemeral: true, Offline: true})
	r.check(err)
	defer offline.Close()
	_, _, err = offline.Propose(r.within(time.Minute), "drafted", governance.Motion{Action: governance.Action{ResetTime: true}})
	unsigned, drafted := errors.AsType[*client.Unsigned](err)
	if !drafted || unsigned.Draft.Resets != 1 {
		r.t.Fatalf("got %+v, %v", unsigned, err)
	}
	r.check(unsigned.Draft.Sign(r.Genesis.ID(), profile.Name, profile.GovernanceKey, entry.TimeOf(time.Now())))
	_, err = online.SubmitDraft(r.within(time.Minute), unsigned.Draft)
	r.check(err)
}

// The ledger was off for the gap. Its voters then fall back to before that, and the buyer's clock is as slow.
func TestTwoRightMembersKeepAnOfferFromReopening(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	bill, witnesses := r.offerForAnHour(), []*client.Client{r.clientAhead("bank4", gap), r.clientAhead("bank5", gap)}
	for _, skew := range []time.Duration{gap, 0} {
		machines = r.restartAhead(machines, skew)
		for _, c := range witnesses {
			r.save(c, c.Profile().Name+skew.String(), "ordinary writes go on")
		}
	}
	slow := r.clientAhead("bank2", 0)
	r.expectTake(slow, bill, client.NotNow, rules.RuleClocksDisagree)
	r.expectBill(r.clientAhead("bank1", 0), bill, false, true)
}
