package rivals

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/trade"
)

var sealedRounds = flag.Int("sealed.rounds", 1, "how often the sealed trades meet each fault; more than 1 strikes followers too")

// Each text that is to stay hidden begins with planted.
const planted = "PLANTED"

// A sale is the record of one sealed trade: what its clients sent, and what they got back.
type sale struct {
	bill     string
	seller   trade.Party
	contests [][]*call // of each, exactly one call must be saved
	again    *call     // asks a second credit to pay for the bill
	// The bill as its buyer and a rival read it, once it had been sold.
	bought, spied *client.Bill
	byNumber      error // the rival's answer when it guessed the number
}

// A call is an action with its final answer, and the words in which its texts must come back.
type call struct {
	client *client.Client
	action client.Action
	typed  string
	done   *client.Done
	denial *client.Error
}

// market is a rig whose members seal. Each has two clients, of which the second has a book of its own.
type market struct {
	*rig
	links *proxy.Network
	desks map[string][2]*client.Client
}

func newMarket(t *testing.T) *market {
	m := &market{rig: newRig(t), links: proxy.New(1), desks: map[string][2]*client.Client{}}
	t.Cleanup(m.links.Close)
	must(0, m.Down())
	for _, name := range m.Nodes() {
		m.links.Place(name, m.Address(name))
		dial := map[string]string{}
		for _, peer := range m.Nodes() {
			dial[peer] = must(m.links.Link(name, peer))
		}
		must(0, nodedir.EditSettings(m.NodeDir(name), func(s *nodedir.Settings) { s.Dial = dial }))
	}
	must(0, m.Up(m.ctx))
	for _, member := range []string{"shipper1", "bank1", "bank2", "bank3", "bank4", "bank5"} {
		_, _, err := m.as(member).Seal(m.ctx, client.SealingChange{})
		must(0, err)
		m.desks[member] = [2]*client.Client{m.as(member), m.newcomer(member)}
	}
	return m
}

// newcomer returns a client that has a member's seeds, and has seen none of its documents.
func (m *market) newcomer(member string) *client.Client {
	c := must(client.Open(m.Profile(member), client.Options{Ephemeral: true}))
	m.Cleanup(func() { _ = c.Close() })
	return c
}

// isFinal tells whether an answer came from the ledger's state or the client's checks, and not from a fault.
func (m *market) isFinal(err error) bool {
	e, failed := errors.AsType[*client.Error](err)
	return !failed || e.Result == client.Refused || e.Result == client.WrongCall || e.Result == client.NotNow && e.Position > 0 || m.ctx.Err() != nil
}

func (m *market) send(c *call) {
	for action := c.action; ; time.Sleep(10 * time.Millisecond) {
		var err error
		c.done, err = c.client.Do(m.ctx, action)
		if c.denial, _ = errors.AsType[*client.Error](err); m.isFinal(err) {
			return
		}
		failure, _ := errors.AsType[*client.ActionError](err)
		action = failure.Again
	}
}

func (m *market) read(c *client.Client, id string) (*client.Bill, error) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if bill, err := c.Bill(m.ctx, client.Read{}, id); m.isFinal(err) {
			return bill, err
		}
	}
}

// race sends calls at once, and returns the index of one that was saved, or -1.
func (m *market) race(s *sale, count int, nth func(i int) *call) int {
	var all sync.WaitGroup
	calls := make([]*call, count)
	for i := range calls {
		calls[i] = nth(i)
		all.Go(func() { m.send(calls[i]) })
	}
	all.Wait()
	s.contests = append(s.contests, calls)
	return slices.IndexFunc(calls, func(c *call) bool { return c.done != nil })
}

// sell takes a bill from its issue, through a payment, to a buyer. It stops at a contest that nobody wins.
func (m *market) sell(n int) *sale {
	text := func(what string, i int) string { return fmt.Sprint(planted, "-", what, n, "-", i) }
	file := func(i int) *document.Document { return must(document.Parse([]byte(text("FILE", i)))) }
	s, banks := &sale{bill: "shipper1/" + text("B", 0), seller: trade.Party{Member: "bank2", Customer: text("Seller", 0)}}, []string{"bank1", "bank4"}
	credit := func(i int) string { return banks[i] + "/" + text("C", i) }
	present := func(i int, version uint64) *call {
		drawing := text("D", int(version))
		e := trade.Event{Op: trade.OpPresent, Document: credit(i), Ref: drawing, Drawing: drawing, Share: trade.Whole, Bills: []trade.BillVersion{{ID: s.bill, Version: version}}}
		return &call{client: m.desks["bank2"][i], action: client.Action{Event: e}, typed: fmt.Sprintf("present drawing %s of credit %s for 100%%, with bill %s", drawing, credit(i), s.bill)}
	}
	transfer := func(c *client.Client, version uint64, to trade.Party) *call {
		return &call{client: c, action: at(version, trade.Event{Op: trade.OpTransfer, Document: s.bill, Holder: to}), typed: fmt.Sprintf("transfer bill %s to %v", s.bill, to)}
	}

	if m.race(s, 2, func(i int) *call {
		action := client.NewBill{File: file(i), Number: text("B", 0), Holder: s.seller, Blank: true}.Action()
		action.HasVersion = n%2 == 0
		return &call{client: m.desks["shipper1"][i], action: action, typed: fmt.Sprintf("issue bill %s to %v: to order, blank", s.bill, s.seller)}
	}) < 0 {
		return s
	}
	for bank := range banks {
		if m.race(s, 2, func(i int) *call {
			e := trade.Event{Op: trade.OpIssueCredit, Document: text("C", bank), CreditParties: trade.CreditParties{Beneficiary: s.seller}, Expiry: trade.MaxExpiry}
			typed := fmt.Sprintf("issue credit %s in favour of %v, with a cap of 100%% and expiry %v", credit(bank), s.seller, trade.MaxExpiry)
			return &call{client: m.desks[banks[bank]][i], action: client.Action{Event: e, File: file(i)}, typed: typed}
		}) < 0 {
			return s
		}
	}
	payer := m.race(s, 2, func(i int) *call { return present(i, 1) })
	if payer < 0 || m.race(s, 2, func(i int) *call {
		e := trade.Event{Op: trade.OpHonour, Document: credit(payer), Ref: text("H", i), Drawing: text("D", 1)}
		return &call{client: m.desks[banks[payer]][i], action: client.Action{Event: e}, typed: fmt.Sprintf("honour drawing %s of credit %s, with bill %s", e.Drawing, e.Document, s.bill)}
	}) < 0 || m.race(s, 1, func(int) *call { return transfer(m.desks[banks[payer]][n%2], 3, s.seller) }) < 0 {
		return s
	}
	s.again = present(1-payer, 4)
	m.send(s.again)
	if m.race(s, 2, func(i int) *call {
		return transfer(m.desks["bank2"][i], 4, trade.Party{Member: "bank3", Customer: text("Buyer", i)})
	}) < 0 {
		return s
	}
	if s.bought, _ = m.read(m.desks["bank3"][n%2], s.bill); s.bought != nil {
		s.spied, _ = m.read(m.desks["bank5"][0], s.bought.SealedID)
		_, s.byNumber = m.read(m.desks["bank5"][0], s.bill)
	}
	return s
}

// faults each strike a node, and return what ends that.
func (m *market) faults() []func(node string) (end func()) {
	return []func(string) func(){
		func(node string) func() { must(0, m.Kill(node)); return func() { must(0, m.Start(node)) } },
		func(node string) func() { must(0, m.Pause(node)); return func() { must(0, m.Resume(node)) } },
		func(node string) func() { // Clients still reach it.
			var lifts []func()
			for _, peer := range m.Nodes() {
				lifts = append(lifts, m.links.Impose(node, peer, proxy.Condition{Cut: true}), m.links.Impose(peer, node, proxy.Condition{Cut: true}))
			}
			return func() {
				for _, lift := range lifts {
					lift()
				}
			}
		},
	}
}

// Sealed trades go on while the leader is killed, paused and cut off. Each fault lasts until whole trades have been made under it.
func TestSealedTradesUnderFaults(t *testing.T) {
	const traders = 16
	m := newMarket(t)
	var (
		all          sync.WaitGroup
		begun, ended atomic.Int64
		closing      atomic.Bool
		records      [traders][]*sale
	)
	for i := range records {
		all.Go(func() {
			for ; !closing.Load() && m.ctx.Err() == nil; ended.Add(1) {
				records[i] = append(records[i], m.sell(int(begun.Add(1))))
			}
		})
	}
	stop := func() { closing.Store(true); all.Wait() }
	defer stop()
	awaitTrades := func(count int64) {
		for goal := ended.Load() + count; ended.Load() < goal && m.ctx.Err() == nil; {
			time.Sleep(5 * time.Millisecond)
		}
	}
	for round := range *sealedRounds {
		for _, strike := range m.faults() {
			awaitTrades(traders)
			victim := must(m.as("auditor1").AwaitLeader(m.ctx))
			if round%2 == 1 {
				victim = m.Nodes()[m.random.IntN(len(m.Nodes()))]
			}
			end := strike(victim)
			awaitTrades(2 * traders)
			end()
		}
	}
	if stop(); m.ctx.Err() != nil {
		t.Fatal("the trades did not end in time")
	}
	sales := slices.Concat(records[:]...)
	t.Logf("%d sales", len(sales))
	m.checkSales(sales)
	m.checkDisks()
	m.audit()
}
