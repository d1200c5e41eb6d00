package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

func party(text string) trade.Party { return must(trade.ParseParty(text)) }

// searching returns a client that keeps its book in the member's profile.
func (r *rig) searching(name string) *client.Client {
	return r.openAs(r.profile(name), client.Options{})
}

func (r *rig) issueTo(carrier *client.Client, number, holder string) *client.Done {
	return must(carrier.IssueBill(r.t.Context(), client.NewBill{File: file(number), Number: number, Blank: true, Holder: party(holder)}))
}

// expect requires that a search finds these ids with these states, as ID=STATE.
func (r *rig) expect(c *client.Client, query client.SearchQuery, want ...string) *client.SearchPage {
	r.t.Helper()
	page, err := c.Search(r.t.Context(), client.Read{}, query)
	r.check(err)
	var got []string
	for _, m := range page.Items {
		got = append(got, m.ID+"="+m.State)
	}
	if !slices.Equal(got, want) || query.Limit == 0 && page.Total != len(want) {
		r.t.Fatalf("%+v finds %v of %d, and not %v", query, got, page.Total, want)
	}
	return page
}

// playTrade leaves bank1 with three bills and a credit. The bill that it is paid for has a past that its feed lacks.
func (r *rig) playTrade() {
	ctx, carrier, bank1, bank2, bank5 := r.t.Context(), r.open("shipper1"), r.open("bank1"), r.open("bank2"), r.open("bank5")
	r.issueTo(carrier, "A-100", "bank1:acme")
	r.issueTo(carrier, "A-200", "bank1:acme")
	r.issueTo(carrier, "B-100", "bank5:acme")
	r.issueTo(carrier, "C-300", "bank5")
	must(bank1.Transfer(ctx, "shipper1/A-200", party("bank2")))
	must(bank2.Pledge(ctx, "shipper1/A-200"))
	must(bank5.Endorse(ctx, "shipper1/B-100", trade.Endorsement{Endorsee: party("bank5:acme")}))
	must(bank5.NoteBill(ctx, "shipper1/B-100", file("survey")))
	must(bank5.Transfer(ctx, "shipper1/B-100", party("bank1:zenith")))
	must(bank1.NoteBill(ctx, "shipper1/B-100", file("second survey")))
	terms := client.Terms{File: file("credit"), Expiry: entry.TimeOf(time.Now().Add(24 * time.Hour)), Cap: trade.Whole}
	must(bank2.IssueCredit(ctx, "LC-100", trade.CreditParties{Beneficiary: party("bank1:zenith")}, terms))
	must(bank1.Present(ctx, "bank2/LC-100", client.Presentation{Drawing: "D1", Share: trade.Whole / 2, Bills: []string{"shipper1/B-100"}}))
	must(bank2.Honour(ctx, "bank2/LC-100", "D1"))
	must(bank2.Transfer(ctx, "shipper1/B-100", party("bank5")))
}

func TestSearchFiltersAndCounts(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	r.playTrade()
	bank1 := r.searching("bank1")
	lc, b, gone, a := "bank2/LC-100=open", "shipper1/B-100=elsewhere", "shipper1/A-200=elsewhere", "shipper1/A-100=active"
	all := r.expect(bank1, client.SearchQuery{}, lc, b, gone, a)
	r.expect(bank1, client.SearchQuery{Customer: "acme"}, gone, a)
	r.expect(bank1, client.SearchQuery{Customer: "bank5:acme"}, b)
	r.expect(bank1, client.SearchQuery{Customer: " zenith", Kind: trade.KindCredit}, lc)
	r.expect(bank1, client.SearchQuery{Customer: "zen"})
	r.expect(bank1, client.SearchQuery{Number: "-100"}, lc, b, a)
	r.expect(bank1, client.SearchQuery{Number: "per1"})
	r.expect(bank1, client.SearchQuery{Number: "shipper1/a"}, gone, a)
	r.expect(bank1, client.SearchQuery{Number: "%"})
	r.expect(bank1, client.SearchQuery{Since: all.Items[0].Entered + 1})
	r.expect(bank1, client.SearchQuery{Until: all.Items[3].Entered - 1})
	r.expect(bank1, client.SearchQuery{Since: all.Items[3].Entered, Until: all.Items[0].Entered}, lc, b, gone, a)
	active := r.expect(bank1, client.SearchQuery{State: "active"}, a)
	if want := []client.StateCount{{State: "active", Count: 1}, {State: "open", Count: 1}, {State: "elsewhere", Count: 2}}; !slices.Equal(active.Counts, want) {
		t.Errorf("the counts are %v", active.Counts)
	}
	first := r.expect(bank1, client.SearchQuery{Limit: 2}, lc, b)
	r.issueTo(r.open("shipper1"), "NEW", "bank1:acme")
	if last := r.expect(bank1, client.SearchQuery{Limit: 2, After: first.Next}, gone, a); last.Next != "" || last.Total != 5 || last.Position <= first.Position {
		t.Errorf("the last page is %+v", last)
	}
	r.expect(r.searching("auditor1"), client.SearchQuery{Customer: "bank5:acme"}, "shipper1/B-100=active")
	for _, bad := range []client.SearchQuery{{State: "lost"}, {After: "x"}, {Number: "Ä"}, {Customer: "a b"}, {Customer: "bank1:"}, {Since: 2, Until: 1}, {Kind: trade.KindRecord}} {
		if _, err := bank1.Search(t.Context(), client.Read{}, bad); client.ResultOf(err) != client.WrongCall {
			t.Errorf("%+v gives %v", bad, err)
		}
	}

	// A successor's book gains what its leaver had, also from before the vote.
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}, Succeed: []governance.Succession{{Leaver: "bank5", Successor: "bank1"}}}})
	r.expect(bank1, client.SearchQuery{Number: "C-"}, lc, "shipper1/C-300=active")
	r.expect(bank1, client.SearchQuery{Customer: "acme", Number: "B"}, "shipper1/B-100=active")
}

func TestABookThatIsSpoiltGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	r.playTrade()
	bank1, folder := r.searching("bank1"), filepath.Join(r.Profile("bank1"), "book")
	want := must(bank1.Search(t.Context(), client.Read{}, client.SearchQuery{Customer: "zenith"})).Items
	path := must(filepath.Glob(filepath.Join(folder, "*.sqlite")))[0]
	sound := must(os.ReadFile(path))
	check := func(how string) {
		t.Helper()
		if page, err := bank1.Search(t.Context(), client.Read{}, client.SearchQuery{Customer: "zenith"}); err != nil || !reflect.DeepEqual(page.Items, want) {
			t.Fatalf("once %s, the book gives %+v: %v", how, page, err)
		}
	}
	for end := 4096; end <= len(sound); end += 4096 { // SQLite fills each page from its end.
		spoilt := slices.Clone(sound)
		spoilt[end-12] ^= 1
		r.check(os.WriteFile(path, spoilt, 0o600))
		check(fmt.Sprint("a bit is flipped before ", end))
	}
	for how, content := range map[string][]byte{"emptied": nil, "cut": sound[:len(sound)/2], "overwritten": []byte("text"), "put back": sound} {
		r.check(os.WriteFile(path, content, 0o600))
		check(how)
	}
	r.check(os.RemoveAll(folder))
	check("deleted")
	if info := must(os.Stat(path)); info.Mode().Perm()&0o077 != 0 {
		t.Errorf("the book's mode is %v", info.Mode())
	}
	r.check(os.RemoveAll(folder))
	r.check(os.WriteFile(folder, nil, 0o600))
	check("its folder cannot be made")
}

func TestClientsShareOneBookWhileBillsAreIssued(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	carrier := r.open("shipper1")
	var group sync.WaitGroup
	for i := range 4 {
		bank1, customer := r.searching("bank1"), fmt.Sprint("c", i)
		group.Go(func() {
			for n := 1; n <= 20; n++ {
				r.issueTo(carrier, fmt.Sprint(customer, "-", n), "bank1:"+customer)
				if page, err := bank1.Search(t.Context(), client.Read{}, client.SearchQuery{Customer: customer}); err != nil || page.Total != n {
					t.Errorf("after %d bills for %s, a search gives %+v: %v", n, customer, page, err)
				}
			}
		})
	}
	group.Wait()
}

// statesOf reads a member's feed in pages of some entries, each with a new client if it is cold.
func (r *rig) statesOf(member string, limit int, cold bool) (events []client.Event) {
	c := r.open(member)
	last := must(c.Get(r.t.Context(), client.Read{})).Position
	for from := uint64(0); from <= last; {
		span := must(c.Entries(r.t.Context(), client.Query{From: from, Member: member, Limit: limit, States: true}))
		for event, err := range span.Events() {
			r.check(err)
			events = append(events, event)
		}
		if from = span.Next; cold && len(span.Entries) > 0 {
			c = r.open(member)
		}
	}
	return events
}

func TestEachEventOfAFeedSaysWhatStateItLeft(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	r.playTrade()
	events := r.statesOf("bank1", 0, false)
	var got []string
	for _, e := range events {
		text := e.Name
		for _, s := range e.After {
			switch {
			case s.Later:
				t.Errorf("position %d has a later state", e.Position)
			case s.Bill != nil:
				text += fmt.Sprintf(" | %s v%d %v>%v %s", s.Bill.ID, s.Bill.Version, s.Bill.Holder, s.Bill.Endorsee, s.Bill.Drawing)
			case s.Credit != nil:
				text += fmt.Sprintf(" | %s %v %d", s.Credit.ID, s.Credit.State, 100*s.Credit.Drawn/trade.Whole)
			default:
				text += fmt.Sprintf(" | %s %v", s.Drawing.Number, s.Drawing.State)
			}
		}
		got = append(got, text)
	}
	want := []string{
		"issue | shipper1/A-100 v1 bank1:acme> ",
		"issue | shipper1/A-200 v1 bank1:acme> ",
		"transfer | shipper1/A-200 v2 bank2> ",
		"transfer | shipper1/B-100 v3 bank1:zenith>bank5:acme ",
		"note | shipper1/B-100 v3 bank1:zenith>bank5:acme ",
		"issue | bank2/LC-100 open 0",
		"present | bank2/LC-100 open 0 | D1 presented | shipper1/B-100 v4 bank1:zenith>bank5:acme D1",
		"honour | bank2/LC-100 open 50 | D1 honoured | shipper1/B-100 v5 bank2>bank5:acme ",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the feed says\n%q, and not\n%q", got, want)
	}
	var decoded []client.Event
	if err := json.Unmarshal(must(json.Marshal(events)), &decoded); err != nil || !reflect.DeepEqual(decoded[7].After, events[7].After) {
		t.Errorf("a program reads the events' JSON as %+v: %v", decoded, err)
	}
	// Neither the size of pages, nor what the client remembers, may show. The carrier sees only some of the credit's events.
	for _, member := range []string{"bank1", "shipper1"} {
		whole := string(must(json.Marshal(r.statesOf(member, 0, false))))
		for _, cold := range []bool{false, true} {
			if paged := string(must(json.Marshal(r.statesOf(member, 1, cold)))); paged != whole {
				t.Errorf("%s reads %s event by event (cold: %v), and %s in one page", member, paged, cold, whole)
			}
		}
	}
}
