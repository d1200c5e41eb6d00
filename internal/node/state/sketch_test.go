package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

// market draws requests that mostly fit a chain's tip. It has few documents, and the lowest numbers are the busiest.
type market struct {
	*rand.Rand
	c    *chain
	sent []*entry.Request
	refs int
}

func (k *market) row(key []byte) []byte {
	defer k.c.txn.discard()
	return bytes.Clone(k.c.txn.Get(key))
}

func (k *market) ref() string { k.refs++; return fmt.Sprint(k.refs) }

func (k *market) hot(count int) int { return k.IntN(1 + k.IntN(count)) }

func (k *market) bill() trade.Bill {
	id := fmt.Sprint("shipper1/B", k.hot(60))
	b, _ := trade.DecodeBill(id, k.row(trade.BillKey(id)))
	return b
}

func (k *market) billWrite() (member string, w entry.Write) {
	b, to := k.bill(), trade.Party{Member: [...]string{"shipper1", "shipper1", "bank1", "shipper2"}[k.IntN(4)]}
	switch choice := k.IntN(8); {
	case b.Version == 0:
		return "shipper1", trade.IssueBill(b.ID, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: to, Endorsee: trade.Party{Member: "bank3"}})
	case choice == 0:
		return "bank1", trade.Certify(b.ID, k.ref(), b.Claim())
	case choice < 3:
		return "shipper1", trade.NoteBill(b.ID, k.ref(), trade.Commitment{2})
	}
	return b.Holder.Member, trade.Transfer(b.ID, b.Version, to)
}

// creditWrite makes credits that expire within a few requests, so that the time matters.
func (k *market) creditWrite() (member string, w entry.Write) {
	id, number := fmt.Sprint("bank1/C", len(k.sent)/60+k.hot(3)), fmt.Sprint("D", k.IntN(6))
	credit, _ := trade.DecodeCredit(id, k.row(trade.CreditKey(id)))
	d, _ := trade.DecodeDrawing(id, number, k.row(trade.DrawingKey(id, number)))
	switch {
	case credit.Version == 0:
		terms := trade.CreditTerms{Expiry: k.c.now + entry.Time(k.IntN(60)), Cap: trade.Whole}
		return "bank1", trade.IssueCredit(id, trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, terms)
	case k.IntN(12) == 0:
		return "bank1", trade.Close(id, credit.Version)
	case d.State == 0:
		p := trade.Presentation{Drawing: number, Share: trade.Whole / 4}
		for range 4 {
			b := k.bill()
			if named := (trade.BillVersion{ID: b.ID, Version: b.Version}); b.Holder.Member == "shipper1" && b.Credit == "" && !slices.Contains(p.Bills, named) {
				p.Bills = append(p.Bills, named)
			}
		}
		return "shipper1", trade.Present(id, k.ref(), p)
	case k.IntN(2) == 0:
		return "shipper1", trade.Withdraw(id, k.ref(), number, d.Bills)
	}
	return "bank1", trade.Honour(id, k.ref(), number, d.Bills)
}

func (k *market) write() (member string, w entry.Write) {
	switch choice := k.IntN(10); {
	case choice == 0:
		return "shipper2", trade.AppendRecord(fmt.Sprint("key", k.hot(4)), k.ref(), make([]byte, k.hot(900)), true)
	case choice < 4:
		return k.creditWrite()
	}
	return k.billWrite()
}

func (k *market) request() *entry.Request {
	if len(k.sent) > 0 && k.IntN(10) == 0 {
		return k.sent[len(k.sent)-1-k.hot(len(k.sent))]
	}
	member, first := k.write()
	writes := []entry.Write{first}
	for range k.hot(12) {
		if by, w := k.write(); by == member || k.IntN(8) == 0 {
			writes = append(writes, w)
		}
	}
	k.sent = append(k.sent, k.c.people.Request(member, never, writes...))
	return k.sent[len(k.sent)-1]
}

// unsketched returns a request for which the rules will run in order, on rows that are read in order.
func (c *chain) unsketched(request *entry.Request) *Request {
	r := c.PrepareRequest(request)
	r.signed.space.roster, r.signed.space.rows.rows = nil, nil
	return r
}

// TestSketchesGiveTheResultOfOneGoroutine lets sketches wait through other writes, repeats, votes, expiries, rollbacks and
// the store's progress, under each version of apply.
func TestSketchesGiveTheResultOfOneGoroutine(t *testing.T) {
	effort.Medium(t)
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		for _, version := range []int{0, 2, 3, governance.MaxApplyVersion} {
			people := func() *governancetest.Consortium {
				return governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = version })
			}
			c, serial := newChainOf(t, vfs.NewMem(), people()), newChainOf(t, nil, people())
			serial.concerns.kept = 100
			raceSketches(c, &market{Rand: random, c: serial})
			if version >= 3 {
				c.checkConcerned()
				serial.checkConcerned()
			}
			if !slices.EqualFunc(c.entries, serial.entries, bytes.Equal) {
				t.Fatal("the entries, or the digests in them, differ")
			}
			if c.judgedInOrder > serial.judgedInOrder*2/3 || c.judgedInOrder < serial.judgedInOrder/10 {
				t.Errorf("%d of %d writes were judged in order, so one of the two ways was hardly tested", c.judgedInOrder, serial.judgedInOrder)
			}
			followAhead(newChainOf(t, vfs.NewMem(), people()), serial.entries)
		}
	})
}

func raceSketches(c *chain, k *market) {
	both := func(do func(c *chain)) { do(c); do(k.c) }
	var waiting []*Request
	var ends []uint64 // since the last vote or commit
	for step := range 700 {
		switch choice := k.IntN(24); {
		case step == 500:
			both(func(c *chain) {
				c.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"shipper2"}}})
			})
			ends = nil
		case choice == 0:
			both(func(c *chain) { c.settle(false) })
			ends = nil
		case choice == 1:
			both(func(c *chain) { c.root(false) })
		case choice == 2 && len(ends) > 0:
			size := ends[k.IntN(len(ends))]
			both(func(c *chain) { c.Rollback(size); c.cut(size) })
			ends = through(ends, size)
		case len(waiting) < 4:
			waiting = append(waiting, c.PrepareRequests([]*entry.Request{k.request(), k.request(), k.request()})...)
		default:
			next := k.hot(len(waiting))
			got, want := c.build(waiting[next]), k.c.build(k.c.unsketched(&waiting[next].Request))
			if !reflect.DeepEqual(got, want) || c.Digest() != k.c.Digest() {
				c.t.Fatalf("at size %d the state differs, or the outcomes: %+v, and in order %+v", c.Size(), got, want)
			}
			waiting, ends = slices.Delete(waiting, next, next+1), append(ends, c.Size())
		}
	}
	both(func(c *chain) { c.settle(false) })
}

// followAhead applies entries while another goroutine prepares the next ones. Each root entry checks the state.
func followAhead(c *chain, entries [][]byte) {
	prepared := make(chan []*Unit, 3)
	go func() {
		defer close(prepared)
		for at := 1; at < len(entries); at += entry.UnitLength(entries[at]) {
			prepared <- must(c.PrepareEntries(entries[at:][:entry.UnitLength(entries[at])], false))
		}
	}()
	var err error
	for units := range prepared {
		if err = cmp.Or(err, c.Apply(units[0], c.tree)); err != nil {
			continue
		}
		if c.record(units[0]); units[0].Root != nil {
			err = c.Advance()
			c.trailer.due.Raise()
		}
	}
	check(c.t, err)
}

func TestRowsOfDifferentMomentsDoNotStopTheNode(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", issue(1, "shipper1"))
	unlocked := (&market{c: c}).row(trade.BillKey("shipper1/B1"))
	c.save("bank1", trade.IssueCredit("bank1/C", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, trade.CreditTerms{Expiry: never, Cap: trade.Whole}))
	c.save("shipper1", trade.Present("bank1/C", "a", trade.Presentation{Drawing: "D", Share: trade.Whole, Bills: []trade.BillVersion{{ID: "shipper1/B1", Version: 1}}}))

	r := c.PrepareRequest(c.people.Request("bank1", never, trade.Honour("bank1/C", "b", "D", []trade.BillVersion{{ID: "shipper1/B1", Version: 2}})))
	w, honour := r.signed.space, &r.signed.writes[0]
	own := ownRows{all: &w.rows, rows: w.rowsOf(honour)}
	w.rows.keep(own.find(trade.BillKey("shipper1/B1")), unlocked)
	honour.sketched = false
	if w.sketchAll(); honour.sketched {
		t.Fatal("the rules have taken a drawing whose bill is not locked")
	}
	if o := c.build(r)[0]; !o.IsNew() {
		t.Fatalf("the honour gave %+v", o)
	}
}

func TestADenialThatIsWordedAheadIsChargedFor(t *testing.T) {
	c := newChain(t, nil)
	c.save("shipper1", issue(1, "bank1"))
	byHolder := c.PrepareRequest(c.people.Request("bank1", never, transfer(1, 1, "bank3")))
	byStranger := c.PrepareRequest(c.people.Request("bank2", never, transfer(1, 1, "bank3")))
	if byStranger.FetchWork() <= byHolder.FetchWork() {
		t.Fatalf("a denied write counts as %v, and an allowed one as %v", byStranger.FetchWork(), byHolder.FetchWork())
	}
}
